groups:
  - name: ridgecast
    rules:
      - alert: RidgecastUnreachable
        expr: up{job="ridgecast"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The scraped pole does not answer, so no other alert can fire.

      - alert: RidgecastGoodSessionsLow
        expr: ridgecast_site_good_sessions / (ridgecast_site_sessions >= 100) < 0.99
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sessions are good; the target is 99%."

      - alert: RidgecastStageDegraded
        expr: ridgecast_stage_good_sessions / (ridgecast_stage_sessions >= 20) < 0.9
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sessions of {{ $labels.stage }} are good."

      - alert: RidgecastViewersRefused
        expr: ridgecast_site_refused_sessions / (ridgecast_site_sessions >= 100) > 0.01
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Full poles have refused {{ $value | humanizePercentage }} of the sessions."

      # Each alert of the valley map, with the map's severity.
      - alert: RidgecastNodeFault
        expr: ridgecast_node_alert{severity="critical"}
        annotations:
          summary: "{{ $labels.node }}: {{ $labels.cause }}"

      - alert: RidgecastNodeWarning
        expr: ridgecast_node_alert{severity="warning"}
        for: 2m
        annotations:
          summary: "{{ $labels.node }}: {{ $labels.cause }}"

      - alert: RidgecastReportsMissing
        expr: ridgecast_site_poles{state="unknown"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} poles have no current report, so their viewers are not counted."
