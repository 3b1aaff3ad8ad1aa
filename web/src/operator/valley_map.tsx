import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { layOutSite, POLE_SPACING } from "./map_layout";
import { METRIC_NAMES, POLE_METRICS, type MetricName } from "./pole_metrics";
import { getCurrentReport, getPoleName, type Pole, type Position, type Site } from "./site";

const HIGH_LOSS_PERCENT = 55;
/** In pixels for each map unit. Below it, readings would be under 11 px, so poles are shaded dots. */
const MIN_GAUGE_SCALE = 0.7;
const MIN_LABEL_SCALE = 0.45;
const LABEL_FONT_PIXELS = 11;
const MAX_SCALE = 1.4;
const MAX_LABEL_LENGTH = 12;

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

function PoleMarker({ pole, metric, isDot }: { pole: Pole; metric: MetricName; isDot: boolean }) {
  const report = getCurrentReport(pole);
  const reading = report && POLE_METRICS[metric](report);
  if (isDot)
    return <circle class="dot" r="30" fill-opacity={0.25 + 0.75 * (reading?.ratio ?? 0.3)} />;
  return (
    <>
      <circle class="disc" r="25" />
      <circle class="gauge" r="25" pathLength="1" stroke-dasharray={`${reading?.ratio ?? 1} 1`} />
      <text class="reading" y="5.5">
        {reading?.shortText ?? (pole.is_silent && !pole.is_cut_off ? "×" : "?")}
      </text>
    </>
  );
}

function getSeverity(site: Site, node: Pole): string {
  if (node.is_cut_off) return "unknown";
  const alert = site.alerts.find(({ pole }) => pole === node.id);
  if (alert) return alert.is_critical ? "critical" : "warning";
  return getCurrentReport(node) ? "healthy" : "unknown";
}

function shortenLabel(label: string): string {
  const characters = [...label];
  if (characters.length <= MAX_LABEL_LENGTH) return label;
  const halfLength = MAX_LABEL_LENGTH / 2 - 1;
  return [...characters.slice(0, halfLength), "…", ...characters.slice(-halfLength)].join("");
}

function useViewport() {
  const viewportRef = useRef<HTMLDivElement>(null);
  const [size, setSize] = useState({ width: 1, height: 1 });
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => setSize(entry!.contentRect));
    observer.observe(viewportRef.current!);
    return () => observer.disconnect();
  }, []);
  return { viewportRef, size };
}

export function ValleyMap({ site, selectedId, onSelect }: SelectionProps) {
  const [metric, setMetric] = useState<MetricName>("Airtime");
  const [chosenScale, setChosenScale] = useState(0);
  const { viewportRef, size } = useViewport();
  const { positions, bounds } = useMemo(() => layOutSite(site.poles, site.cameras), [site]);
  const fittedScale = Math.min(size.width / bounds.width, size.height / bounds.height, MAX_SCALE);
  const scale = Math.max(fittedScale, chosenScale);
  const isOverview = scale < MIN_GAUGE_SCALE;
  const hasLabels = scale >= MIN_LABEL_SCALE;
  const width = Math.max(size.width, scale * bounds.width);
  const height = Math.max(size.height, scale * bounds.height);

  // Scrolls to the selected node after a zoom, and when a node that is out of view is selected.
  const previousScale = useRef(chosenScale);
  useLayoutEffect(() => {
    const alignment = previousScale.current === chosenScale ? "nearest" : "center";
    previousScale.current = chosenScale;
    viewportRef.current
      ?.querySelector("[aria-pressed=true]")
      ?.scrollIntoView({ block: alignment, inline: alignment });
  }, [selectedId, chosenScale]);

  const renderNode = (node: Pole, isCamera: boolean) => {
    const position = positions.get(node.id);
    if (!position) return null;
    return (
      <g
        key={node.id}
        class={`pole ${getSeverity(site, node)}`}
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
          <PoleMarker pole={node} metric={metric} isDot={isOverview} />
        )}
        {hasLabels && (
          <text
            class="name"
            font-size={Math.max(LABEL_FONT_PIXELS, LABEL_FONT_PIXELS / scale)}
            y={isCamera ? 29 : 47}
            text-decoration={node.is_local ? "underline" : "none"}
          >
            {shortenLabel(getPoleName(node))}
          </text>
        )}
      </g>
    );
  };
  return (
    <section class="panel map">
      <div class="toolbar">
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
          disabled={scale === fittedScale}
          onClick={() => setChosenScale(scale > MIN_GAUGE_SCALE ? MIN_GAUGE_SCALE : 0)}
        >
          Zoom out
        </button>
        <button
          class="button"
          disabled={scale === MAX_SCALE}
          onClick={() => setChosenScale(isOverview ? MIN_GAUGE_SCALE : MAX_SCALE)}
        >
          Zoom in
        </button>
      </div>
      <div class="map-viewport" ref={viewportRef}>
        <svg
          viewBox={`${bounds.x} ${bounds.y} ${bounds.width} ${bounds.height}`}
          width={Math.floor(width)}
          height={Math.floor(height)}
        >
          <Links nodes={[...site.poles, ...site.cameras]} positions={positions} />
          {site.poles.map((pole) => renderNode(pole, false))}
          {site.cameras.map((camera) => renderNode(camera, true))}
        </svg>
      </div>
    </section>
  );
}
