// The messages of /channel. docs/reference/page-channel.md defines them.
import type { CatalogPage, ResolvedStream } from "../common/api";

/** The first byte of a binary message from the pole. */
export const [INIT_SEGMENT_TYPE, SEGMENT_PART_TYPE, COPY_MESSAGE_TYPE] = [0, 1, 2];

export interface Subscription {
  name: string;
  revision?: number;
  segment_count?: number;
  is_live: boolean;
  has_played_live?: true;
  max_layers: number;
  received_layers: number;
  accepts_sound_only?: true;
  is_sound_only?: true;
  prefers_sound_only?: true;
  accepts_thinned: true;
  accepts_fallback: true;
  has_played_parts?: true;
  copies?: { id: string; first: number; layers: string };
}

export interface CatalogMessage {
  type: "catalog";
  tag: string;
  stages: CatalogPage;
  replays: CatalogPage;
  /** Changes with the line-up and the logo. Absent if the site has no line-up. */
  lineup?: string;
}

export interface Announcement {
  id: string;
  text: string;
}

export interface Offer {
  id: string;
  feed: string;
  name: string;
  title: string;
  duration: number;
  /** A data URL. */
  picture?: string;
}

export interface StreamMessage {
  type: "stream";
  request: number;
  stream: ResolvedStream;
  is_sound_only: boolean;
}

export interface SegmentMessage {
  type: "segment";
  request: number;
  number: number;
  layers: number;
  /** 0 if the page is to play its stored copy. */
  size: number;
  live_ms: number;
  is_jump: boolean;
  hold_ms: number;
  /** Absent if the pole runs an older release, as are the next two keys. */
  max_delay_ms?: number;
  offset_ms?: number;
  rate?: number;
  /** The first quarter and the end of a slice. Absent for a whole segment. */
  quarters?: [number, number];
  /** This last slice ends with the manifest, so the slices together are a copy of the segment. */
  has_manifest?: true;
  is_radio_idle?: true;
  /** The feed is published 3 s or more after its capture. */
  is_late?: true;
  /** The page keeps this base layer, and plays it only if the segment does not follow in time. */
  is_fallback?: true;
  /** The segment has every second picture of the base layer, and must not be stored. */
  is_thinned?: true;
}

export interface EndMessage {
  type: "end";
  request: number;
  segment_count: number;
  /** The version that has ended. Absent if the pole runs an older release, as is the next key. */
  name?: string;
  is_length_estimated?: boolean;
}

export type PlaybackMessage =
  | StreamMessage
  | SegmentMessage
  | EndMessage
  | { type: "error"; request: number; code: string; name?: string };

export type PoleMessage =
  | PlaybackMessage
  | CatalogMessage
  | { type: "announcements"; announcements: Announcement[] }
  | { type: "pole"; name: string }
  | { type: "offer"; offer?: Offer }
  | { type: "pong" | "receipt" };
