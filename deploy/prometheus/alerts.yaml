# Alert rules for one Holdfast cluster. Scrape its controllers as job "holdfast-controller".
groups:
  - name: holdfast
    rules:
      - alert: HoldfastNoQuorum
        expr: max(holdfast_quorum) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No controller has quorum. Writes are refused, and logins stop when the lease ends.
      - alert: HoldfastLeaseRunningOut
        expr: max(holdfast_logins_remaining_seconds) < 300 and max(holdfast_quorum) == 0
        labels: {severity: critical}
        annotations:
          summary: Logins stop in {{ $value | humanizeDuration }}. Restore quorum or run holdfast cluster recover.
      - alert: HoldfastNoController
        expr: absent(holdfast_ready == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller is ready. Open circuits continue, and new ones fail.
      - alert: HoldfastNoFailureTolerance
        expr: max(holdfast_failure_tolerance) == 0 and max(holdfast_quorum) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: One more controller failure loses quorum.
      - alert: HoldfastControllerDown
        expr: up{job="holdfast-controller"} == 0 or holdfast_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} is down or not ready.
      - alert: HoldfastHistoriesDiverged
        expr: holdfast_suspended{reason="diverged"} == 1
        labels: {severity: critical}
        annotations:
          summary: Controllers hold different committed histories, and writes have stopped. holdfast cluster status names both sides.
      - alert: HoldfastDiskUnverified
        expr: holdfast_suspended{reason="unverified_disk"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} does not vote, because no witness vouches for its disk. See holdfast cluster status.
      - alert: HoldfastClusterTimeOffset
        expr: max(abs(holdfast_cluster_time_offset_seconds)) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Cluster time is {{ $value | humanizeDuration }} off the controllers' wall clocks. Check the clocks, then run holdfast cluster step-time.
      - alert: HoldfastServiceOffline
        # A service that had no terminator in the last day is unused, not offline.
        expr: |
          max by (service) (holdfast_service_terminators_online) == 0
          and max by (service) (max_over_time(holdfast_service_terminators_online[1d])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Service {{ $labels.service }} has no online terminator.
      - alert: HoldfastSheddingLoad
        expr: sum by (instance) (rate(holdfast_requests_total{code="OVERLOADED"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} is shedding requests.
      - alert: HoldfastAuditEventsDropped
        expr: increase(holdfast_audit_dropped_events_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} dropped audit events.
      - alert: HoldfastProviderKeyUnknown
        expr: sum by (provider) (increase(holdfast_oidc_unknown_key_refusals_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Staff of OIDC provider {{ $labels.provider }} present tokens with an unknown key. Run holdfast oidc sync.
