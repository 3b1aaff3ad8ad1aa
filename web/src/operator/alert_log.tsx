import { useState } from "preact/hooks";
import { formatDuration } from "../common/format";
import { usePolling } from "../common/use_polling";
import { formatError } from "../crew/crew_client";
import { fetchOperatorJson } from "./site";

const REFRESH_INTERVAL_MS = 10_000;

interface AlertHistory {
  /** The pole's clock, in Unix seconds. */
  date: number;
  alerts: {
    pole: string;
    label: string;
    is_critical: boolean;
    message: string;
    first_seen_at: number;
    last_seen_at: number;
  }[];
}

function PastAlerts({ token }: { token: string }) {
  const { value, error } = usePolling(
    () => fetchOperatorJson<AlertHistory>(token, "alerts"),
    REFRESH_INTERVAL_MS,
    [],
  );
  if (!value) return <p class="secondary">{error ? formatError(error) : ""}</p>;
  // A pole's clock can be wrong, so only its differences are used.
  const formatTime = (seconds: number) =>
    new Date(Date.now() - 1000 * (value.date - seconds)).toLocaleString([], {
      weekday: "short",
      hour: "2-digit",
      minute: "2-digit",
    });
  return (
    <>
      {value.alerts.length === 0 && <p class="secondary">This pole has seen none.</p>}
      {value.alerts.map((alert) => (
        <p class={`past-alert ${alert.is_critical ? "critical" : "warning"}`}>
          <span class="secondary">
            {formatTime(alert.first_seen_at)}, for{" "}
            {formatDuration(alert.last_seen_at - alert.first_seen_at)}
          </span>{" "}
          <strong>{alert.label || alert.pole.slice(0, 8)}</strong> {alert.message}
        </p>
      ))}
    </>
  );
}

/** It downloads the log only while it is open. */
export function AlertLog({ token }: { token: string }) {
  const [isOpen, setIsOpen] = useState(false);
  return (
    <details class="alert-log" onToggle={(event) => setIsOpen(event.currentTarget.open)}>
      <summary>Log of alerts</summary>
      {isOpen && <PastAlerts token={token} />}
    </details>
  );
}
