#pragma once

#include "base/time.hpp"
#include "content/stream.hpp"

namespace ridgecast::gateway {

/// The constants of the playout to browsers, the same on every site. journal/page-channel.md has
/// the measurements.
struct Tuning {
  /// A page is sent at most this much ahead of its position.
  Duration max_buffered_time = 8s;
  /// A page underestimates its delay by the transit time of its fastest header, so the limit in a
  /// header is lower by this much.
  Duration max_origin_error = 50ms;
  /// How often a subscription that makes no progress is retried, and checked for a new version.
  Duration retry_period = 500ms;
  /// The timeout of a query of the directory or for a live edge, if no caller repeats it.
  Duration query_timeout = 4s;
  /// A page that is watching gets a changed catalogue at most this often.
  Duration catalog_period = 15s;
  /// On a busy radio, an announcement waits this long for a page's next segment or ping, whose
  /// wake-up it can share. It is a little more than the time between two segments.
  Duration max_announcement_wait = 2200ms;

  // A short live delay. journal/adaptive-delay.md has the measurements.

  /// Below this load, a page may ping early.
  double idle_load = 0.3;
  /// Below this load, a page whose next segment waits for enhancement layers gets the base layer
  /// ahead, `fallback_lead` before its buffer falls to what a change of pole takes.
  double fallback_load = 0.4;
  Duration fallback_lead = 100ms;
  /// A page whose least delay is below this starts at the live edge, if its pole has nothing older.
  Duration max_edge_start_delay = 4600ms;
  /// How much later a further layer would arrive. A delay without it would prevent every upgrade.
  Duration next_layer_time = 250ms;

  // One page's messages.

  /// Far more than a viewer who drags the seek bar causes.
  Duration message_interval = 100ms;
  unsigned message_burst_count = 100;
  /// Any other message answers a page as well, and the kernel delays its acknowledgement for
  /// longer.
  Duration pong_delay = 30ms;

  // Fetches from the mesh.

  /// The segments that are fetched ahead of a request, so that their enhancement layers arrive in
  /// time.
  SegmentNumber prefetch_count = 2;
  /// How long a stock player, which reports no buffer, waits for the enhancement layers of a
  /// prefetched segment.
  Duration default_enhancement_timeout = 1s;
  /// How long a fetched segment stays available to the other players of its stream.
  Duration retention_period = 10s;
  /// A feed's live edge is forgotten after this long without a player.
  Duration idle_feed_timeout = 30s;
  /// The live position stops this long after the newest segment, so that the players of a camera
  /// that has stopped do not skip past its last segment.
  Duration max_edge_age = 4s;
  /// All gateways take a live thumbnail from a multiple of this number, so that caches share it.
  SegmentNumber thumbnail_interval = 15;
  /// All pages share one query of the directory in each such period.
  Duration catalog_check_period = 1s;
  /// Longer than a change of route takes, since each change is sent to every open page.
  Duration silent_feed_timeout = 8s;
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::gateway
