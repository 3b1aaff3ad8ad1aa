import { getCurrentReport, isAsleep, type Pole, type Site } from "./site";

const BATTERY_PATH = "M-10-6h17v3h3v6h-3v3h-17z";
const CROSS_PATH = "M-4.5-4.5l9 9m0-9l-9 9";

function createCirclePath(radius: number): string {
  return `M0 ${-radius}a${radius} ${radius} 0 1 0 .01 0z`;
}

/** Each state has its own shape, so none depends on colour. A shape fits a square of 20 units. */
export const POLE_STATES = {
  healthy: { label: "Working", shape: createCirclePath(7), mark: "" },
  warning: { label: "Has an alert", shape: "M0-10l10 18h-20z", mark: "M0-3v5m0 1.5v2.2" },
  "low-battery": { label: "Battery low", shape: BATTERY_PATH, mark: "M-6.5-3.5v7" },
  flat: { label: "Battery flat", shape: BATTERY_PATH, mark: "M-5-3.5l7 7m0-7l-7 7" },
  dead: { label: "Dead", shape: "M-8.5-8.5h17v17h-17z", mark: CROSS_PATH },
  "cut-off": { label: "Cut off", shape: "M0-9l9 9-9 9-9-9z", mark: "" },
  asleep: { label: "Asleep", shape: "M2-8a8 8 0 1 0 6 11a7.5 7.5 0 0 1-6-11z", mark: "" },
  unknown: { label: "No report yet", shape: createCirclePath(4), mark: "" },
};
export type PoleState = keyof typeof POLE_STATES;

export function getPoleState(site: Site, node: Pole): PoleState {
  if (isAsleep(node)) return "asleep";
  if (node.is_cut_off) return "cut-off";
  const alerts = site.alerts.filter(({ pole }) => pole === node.id);
  if (node.is_dead) return alerts.some(({ cause }) => cause === "flat_battery") ? "flat" : "dead";
  if (alerts.some(({ cause }) => cause === "battery")) return "low-battery";
  if (alerts.length > 0) return "warning";
  return getCurrentReport(node) ? "healthy" : "unknown";
}

export function StateSymbol({ state, transform }: { state: PoleState; transform?: string }) {
  const { shape, mark } = POLE_STATES[state];
  return (
    <g class={`symbol ${state}`} transform={transform}>
      <path class="shape" d={shape} />
      {mark && <path class="mark" d={mark} />}
    </g>
  );
}

export function StateIcon({ state }: { state: PoleState }) {
  return (
    <svg class="state-icon" viewBox="-11 -11 22 22" aria-hidden="true">
      <StateSymbol state={state} />
    </svg>
  );
}

export function Legend({ site }: { site: Site }) {
  const states = site.poles.map((pole) => getPoleState(site, pole));
  return (
    <ul class="legend secondary" aria-label="Legend">
      {(Object.keys(POLE_STATES) as PoleState[]).map((state) => (
        <li>
          <StateIcon state={state} />
          {POLE_STATES[state].label} ({states.filter((other) => other === state).length})
        </li>
      ))}
      <li>
        <svg class="state-icon" viewBox="0 0 10 10" aria-hidden="true">
          <path class="link lossy" d="M0 5h10" />
        </svg>
        Lossy link
      </li>
    </ul>
  );
}
