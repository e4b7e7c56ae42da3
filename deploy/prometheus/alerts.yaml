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
          summary: No controller is ready. Logins fail. Open circuits continue, and new ones open from cached tickets for at most 20 minutes.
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
      - alert: HoldfastNetworkOutage
        # One controller that hears no router may be the one that is cut off.
        expr: min(holdfast_network_outage) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No router is online, or no two routers have a path. holdfast cluster status names the fault.
      - alert: HoldfastRouterUnreachable
        expr: max by (router, region) (holdfast_router_reachable) == 0 unless on () min(holdfast_network_outage) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Router {{ $labels.router }} is offline or cut off. holdfast get devices --router {{ $labels.router }} lists its devices.
      - alert: HoldfastRouterDuplicate
        expr: max by (router) (holdfast_router_duplicate) == 1
        labels: {severity: warning}
        annotations:
          summary: A second process uses the key of router {{ $labels.router }}. Enroll each router separately.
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
      - alert: HoldfastAccessLogIncomplete
        expr: increase(holdfast_access_log_dropped_events_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The access log of controller {{ $labels.instance }} has lost events. holdfast audit --type dropped --no-follow says why.
      - alert: HoldfastProviderKeyUnknown
        expr: sum by (provider) (increase(holdfast_oidc_unknown_key_refusals_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Staff of OIDC provider {{ $labels.provider }} present tokens with an unknown key. Run holdfast oidc sync.
