import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Reading } from "./audience_metrics";
import { layOutSite, POLE_SPACING } from "./map_layout";
import type { PathDiagnosis } from "./path_panel";
import { layOutLabels, PoleLabel } from "./pole_label";
import { METRIC_NAMES, readPoleMetric, type MetricName } from "./pole_metrics";
import { PoleSearch } from "./pole_search";
import { getPoleState, Legend, StateSymbol, type PoleState } from "./pole_states";
import { getCurrentReport, getPoleName, type Pole, type Position, type Site } from "./site";
import { useViewport } from "./use_viewport";

const HIGH_LOSS_PERCENT = 55;
/** In pixels for each map unit. Below it, readings would be under 11 px, so poles are shaded dots. */
const MIN_GAUGE_SCALE = 0.7;
const MIN_LABEL_SCALE = 0.45;
const CAPTION_FONT_PIXELS = 13;
const MAX_SCALE = 1.4;

export interface SelectionProps {
  site: Site;
  selectedId?: string;
  onSelect: (id: string) => void;
}

function Links({ nodes, positions }: { nodes: Pole[]; positions: Map<string, Position> }) {
  const silentIds = new Set(nodes.filter((node) => node.is_silent).map(({ id }) => id));
  const paths = { link: "", "link lossy": "" };
  for (const node of nodes) {
    for (const { neighbor, loss_percent } of getCurrentReport(node)?.links ?? []) {
      const [from, to] = [positions.get(node.id), positions.get(neighbor)];
      if (!from || !to || silentIds.has(neighbor)) continue;
      paths[loss_percent < HIGH_LOSS_PERCENT ? "link" : "link lossy"] +=
        `M${from.x} ${from.y}L${to.x} ${to.y}`;
    }
  }
  return (
    <>
      {Object.entries(paths).map(([className, path]) => (
        <path class={className} d={path} />
      ))}
    </>
  );
}

/** The path of the traced feed. Its limiting hop is dashed, and a limiting node has a ring. */
function TracedPath({
  diagnosis,
  positions,
}: {
  diagnosis: PathDiagnosis;
  positions: Map<string, Position>;
}) {
  const formatPoints = (ids: (string | null)[]) =>
    ids
      .flatMap((id) => positions.get(id ?? "") ?? [])
      .map(({ x, y }) => `${x},${y}`)
      .join(" ");
  const node = diagnosis.receiver ? undefined : positions.get(diagnosis.sender ?? "");
  return (
    <>
      <polyline class="traced" points={formatPoints(diagnosis.path.map(({ id }) => id))} />
      {diagnosis.receiver && (
        <polyline
          class="traced limiting"
          points={formatPoints([diagnosis.sender, diagnosis.receiver])}
        />
      )}
      {node && <circle class="traced limiting" cx={node.x} cy={node.y} r="42" />}
    </>
  );
}

interface PoleMarkerProps {
  state: PoleState;
  reading: Reading | null;
  isOverview: boolean;
}

function PoleMarker({ state, reading, isOverview }: PoleMarkerProps) {
  if (isOverview || !reading) {
    return (
      <g opacity={reading && state === "healthy" ? 0.3 + 0.7 * reading.ratio : 1}>
        <StateSymbol state={state} transform={`scale(${isOverview ? 4 : 2.8})`} />
      </g>
    );
  }
  return (
    <>
      <circle class="disc" r="25" />
      <circle class="gauge" r="25" pathLength="1" stroke-dasharray={`${reading.ratio} 1`} />
      <text class="reading" y="5.5">
        {reading.shortText.replace("100%", "100")}
      </text>
      {state !== "healthy" && (
        <StateSymbol state={state} transform="translate(28 -22) scale(1.4)" />
      )}
    </>
  );
}

export function ValleyMap({
  site,
  selectedId,
  onSelect,
  diagnosis,
}: SelectionProps & { diagnosis?: PathDiagnosis }) {
  const [metric, setMetric] = useState<MetricName>("Good sessions");
  // Each zoom is a new object, so a search centres its result even if the scale stays the same.
  const [zoom, setZoom] = useState({ scale: 0 });
  const setChosenScale = (scale: number) => setZoom({ scale });
  const { viewportRef, size } = useViewport();
  const { positions, unplacedOrigin, bounds } = useMemo(
    () => layOutSite(site.poles, site.cameras),
    [site],
  );
  const fittedScale = Math.min(size.width / bounds.width, size.height / bounds.height, MAX_SCALE);
  const scale = Math.max(fittedScale, zoom.scale);
  const isOverview = scale < MIN_GAUGE_SCALE;
  const hasLabels = scale >= MIN_LABEL_SCALE;
  const width = Math.max(size.width, scale * bounds.width);
  const height = Math.max(size.height, scale * bounds.height);
  const labels = useMemo(() => {
    const markers = [...site.poles, ...site.cameras].flatMap((node) => {
      const position = positions.get(node.id);
      const isCamera = site.cameras.includes(node);
      return position && hasLabels
        ? { id: node.id, name: getPoleName(node), position, isCamera }
        : [];
    });
    markers.sort((left, right) => Number(right.id === selectedId) - Number(left.id === selectedId));
    return layOutLabels(markers, scale, isOverview ? 34 : 26);
  }, [site, scale, selectedId]);

  // Scrolls to the selected node after a zoom, and when a node that is out of view is selected.
  const previousZoom = useRef(zoom);
  useLayoutEffect(() => {
    const alignment = previousZoom.current === zoom ? "nearest" : "center";
    previousZoom.current = zoom;
    viewportRef.current
      ?.querySelector("[aria-pressed=true]")
      ?.scrollIntoView({ block: alignment, inline: alignment });
  }, [selectedId, zoom]);

  const zoomToNode = (id: string) => {
    onSelect(id);
    setChosenScale(Math.max(scale, MIN_GAUGE_SCALE));
  };
  const renderNode = (node: Pole, isCamera: boolean) => {
    const position = positions.get(node.id);
    if (!position) return null;
    const state = getPoleState(site, node);
    const report = getCurrentReport(node);
    const label = labels.get(node.id);
    return (
      <g
        key={node.id}
        class={`pole ${state}`}
        transform={`translate(${position.x} ${position.y})`}
        role="button"
        tabindex={0}
        aria-label={getPoleName(node)}
        aria-pressed={node.id === selectedId}
        onClick={() => onSelect(node.id)}
        onFocus={() => onSelect(node.id)}
      >
        <title>{getPoleName(node)}</title>
        <circle class="selection" r={hasLabels ? 33 : POLE_SPACING / 2} />
        {isCamera ? (
          <path
            class="camera-icon"
            d="M-20-13h27v9l13-8v24l-13-8v9h-27z"
            transform={`scale(${hasLabels ? 1 : 2})`}
          />
        ) : (
          <PoleMarker
            state={state}
            reading={report && readPoleMetric(metric, report)}
            isOverview={isOverview}
          />
        )}
        {label && <PoleLabel {...label} isLocal={node.is_local} />}
      </g>
    );
  };
  return (
    <section class="panel map">
      <div class="toolbar">
        <PoleSearch site={site} metric={metric} onSelect={zoomToNode} />
        <select
          class="button metric"
          aria-label="Reading"
          value={metric}
          onChange={(event) => setMetric(event.currentTarget.value as MetricName)}
        >
          {METRIC_NAMES.map((name) => (
            <option>{name}</option>
          ))}
        </select>
        <button
          class="button"
          aria-label="Zoom out"
          disabled={scale === fittedScale}
          onClick={() => setChosenScale(scale > MIN_GAUGE_SCALE ? MIN_GAUGE_SCALE : 0)}
        >
          −
        </button>
        <button
          class="button"
          aria-label="Zoom in"
          disabled={scale === MAX_SCALE}
          onClick={() => setChosenScale(isOverview ? MIN_GAUGE_SCALE : MAX_SCALE)}
        >
          +
        </button>
      </div>
      <div class="map-viewport" ref={viewportRef}>
        <svg
          viewBox={`${bounds.x} ${bounds.y} ${bounds.width} ${bounds.height}`}
          width={Math.floor(width)}
          height={Math.floor(height)}
        >
          <Links nodes={[...site.poles, ...site.cameras]} positions={positions} />
          {diagnosis && <TracedPath diagnosis={diagnosis} positions={positions} />}
          {site.poles.map((pole) => renderNode(pole, false))}
          {site.cameras.map((camera) => renderNode(camera, true))}
          {unplacedOrigin && (
            <text class="caption" {...unplacedOrigin} font-size={CAPTION_FONT_PIXELS / scale}>
              Position unknown:
            </text>
          )}
        </svg>
      </div>
      <Legend site={site} />
    </section>
  );
}
