import type { Pole, Position } from "./site";

/** In map units, the median distance from a pole to its nearest neighbour. */
export const POLE_SPACING = 100;
const MIN_ROW_LENGTH = 6;
/** In map units, the offsets at which a camera is tried, nearest first. */
const CAMERA_OFFSETS = Array.from({ length: 25 * 25 }, (_, index) => ({
  x: 10 * (index % 25) - 120,
  y: 10 * Math.floor(index / 25) - 120,
})).sort((left, right) => Math.hypot(left.x, left.y) - Math.hypot(right.x, right.y));

/** In map units. */
export type Box = [left: number, top: number, right: number, bottom: number];

/** Relative to the node's position. At any zoom, a pole's name lies within NAME_BOX. */
export const MARKER_BOX: Box = [-24, -24, 24, 24];
export const CAMERA_BOX: Box = [-21, -14, 21, 14];
const NAME_BOX: Box = [-POLE_SPACING / 2, 24, POLE_SPACING / 2, POLE_SPACING - 24];
const CAMERA_NAME_BOX: Box = [-POLE_SPACING / 2, 14, POLE_SPACING / 2, 64];

export function translateBox([left, top, right, bottom]: Box, { x, y }: Position): Box {
  return [left + x, top + y, right + x, bottom + y];
}

export function overlapsAny([left, top, right, bottom]: Box, others: Box[]): boolean {
  return others.some((box) => left < box[2] && box[0] < right && top < box[3] && box[1] < bottom);
}

export interface MapLayout {
  positions: Map<string, Position>;
  /** The top left corner of the rows of nodes that have no known position, if there are any. */
  unplacedOrigin?: Position;
  bounds: Position & { width: number; height: number };
}

function findMedianSpacing(points: Position[]): number {
  const nearestDistances = points.map((from) =>
    Math.min(...points.map((to) => Math.hypot(from.x - to.x, from.y - to.y) || Infinity)),
  );
  const median = nearestDistances.sort((left, right) => left - right)[points.length >> 1];
  return median && Number.isFinite(median) ? median : POLE_SPACING;
}

function findBounds(points: Position[]) {
  const xs = points.length > 0 ? points.map(({ x }) => x) : [0];
  const ys = points.length > 0 ? points.map(({ y }) => y) : [0];
  return {
    left: Math.min(...xs),
    right: Math.max(...xs),
    top: Math.min(...ys),
    bottom: Math.max(...ys),
  };
}

/**
 * Returns the position nearest to `center` at which a camera's icon covers no marker, and
 * if possible no name, and at which its own name has room.
 */
function findFreePosition(center: Position, occupied: Position[]): Position {
  const nearby = occupied.filter(
    ({ x, y }) => Math.hypot(x - center.x, y - center.y) < 3 * POLE_SPACING,
  );
  const markers = nearby.map((position) => translateBox(MARKER_BOX, position));
  const names = nearby.map((position) => translateBox(NAME_BOX, position));
  const candidates = CAMERA_OFFSETS.map(({ x, y }) => ({ x: x + center.x, y: y + center.y }));
  const costs = candidates.map((position): number => {
    const icon = translateBox(CAMERA_BOX, position);
    if (overlapsAny(icon, markers)) return 3;
    if (overlapsAny(icon, names)) return 2;
    const name = translateBox(CAMERA_NAME_BOX, position);
    return overlapsAny(name, markers) || overlapsAny(name, names) ? 1 : 0;
  });
  return candidates[costs.indexOf(Math.min(...costs))]!;
}

/** Puts each node at its position, north up, and those with no known position in rows below. */
export function layOutSite(poles: Pole[], cameras: Pole[]): MapLayout {
  const surveyed = poles.flatMap(({ id, position }) => (position ? { id, ...position } : []));
  const scale = POLE_SPACING / findMedianSpacing(surveyed);
  const toMapUnits = ({ x, y }: Position) => ({ x: x * scale, y: -y * scale });
  const positions = new Map(surveyed.map((pole) => [pole.id, toMapUnits(pole)]));
  for (const { id, position } of cameras)
    if (position)
      positions.set(id, findFreePosition(toMapUnits(position), [...positions.values()]));

  const site = findBounds([...positions.values()]);
  const rowLength = Math.max(MIN_ROW_LENGTH, Math.ceil(Math.sqrt(poles.length)));
  const unplacedNodes = [...poles, ...cameras].filter(
    ({ id, is_silent, report }) => !positions.has(id) && (is_silent || report),
  );
  unplacedNodes.forEach(({ id }, index) =>
    positions.set(id, {
      x: site.left + POLE_SPACING * (index % rowLength),
      y: site.bottom + POLE_SPACING * (1.7 + Math.floor(index / rowLength)),
    }),
  );
  const unplacedOrigin = unplacedNodes[0] && {
    x: site.left - POLE_SPACING / 2,
    y: site.bottom + 1.1 * POLE_SPACING,
  };

  const { left, right, top, bottom } = findBounds([...positions.values()]);
  const margin = 0.7 * POLE_SPACING;
  const width = right - left + 2 * margin;
  const height = bottom - top + 2 * margin;
  return {
    positions,
    unplacedOrigin,
    bounds: { x: left - margin, y: top - margin, width, height },
  };
}
