# Alert rules for one Holdfast cluster. Scrape its controllers as job "holdfast-controller".
groups:
  - name: holdfast
    rules:
      # If a target has a label such as service or region, Prometheus renames the metric's own label to exported_NAME.
      # So every rule that reads a metric's label first restores it with label_replace.
      - record: holdfast:router_reachable
        expr: |
          label_replace(
            label_replace(holdfast_router_reachable, "router", "$1", "exported_router", "(.+)"),
            "region", "$1", "exported_region", "(.+)")
      # A controller that is behind still exports the objects that were deleted since. Quorum outranks
      # the index, which may be higher on a controller that a forced recovery has left out.
      - record: holdfast:controller_behind
        expr: holdfast_quorum * 1e15 + holdfast_log_index < scalar(max(holdfast_quorum * 1e15 + holdfast_log_index))
      - record: holdfast:router_deleted
        expr: group by (router) (holdfast:router_reachable) unless on (router) (holdfast:router_reachable unless on (instance) holdfast:controller_behind)
      - alert: HoldfastNoQuorum
        expr: max(holdfast_quorum) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No controller has quorum. Writes are refused. `holdfast cluster status` shows whether and when logins stop.
      - alert: HoldfastLeaseRunningOut
        expr: max(holdfast_logins_remaining_seconds) < 300 and max(holdfast_quorum) == 0
        labels: {severity: critical}
        annotations:
          summary: Logins stop in {{ $value | humanizeDuration }}. Restore quorum or follow the runbook for a lost region.
      - alert: HoldfastRoutersWithoutQuorum
        # A device gets only the leases of the controllers that its router reaches.
        expr: |
          count(
            max by (router) (holdfast:router_reachable) == 1
            unless max by (router) (holdfast:router_reachable and on (instance) holdfast_quorum == 1) == 1
            unless on (router) holdfast:router_deleted
          ) and max(holdfast_quorum) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Routers reach only controllers without quorum ({{ $value }} of them), so their logins stop when that lease ends. `holdfast cluster status` names them.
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
      - alert: HoldfastControllerWithoutQuorum
        expr: holdfast_quorum == 0 and on () max(holdfast_quorum) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} has no quorum although others have, so it stops serving when its lease ends. See `holdfast cluster status`.
      - alert: HoldfastDiskStalled
        expr: holdfast_disk_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk of controller {{ $labels.instance }} is full or stalled, so it stores no write.
      - alert: HoldfastHistoriesDiverged
        expr: holdfast_suspended{reason="diverged"} == 1 or holdfast_suspended{exported_reason="diverged"} == 1
        labels: {severity: critical}
        annotations:
          summary: Controllers hold different committed histories, and writes have stopped. `holdfast cluster status` names both sides.
      - alert: HoldfastDiskUnverified
        expr: holdfast_suspended{reason="unverified_disk"} == 1 or holdfast_suspended{exported_reason="unverified_disk"} == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: >-
            Controller {{ $labels.instance }} does not vote, because too few controllers can verify its disk. Start the others.
            If they cannot return and its data directory was not restored from a copy, run on its host:
            holdfast cluster trust-disk --data-dir
            {{ with printf "holdfast_suspended_data_directory{instance='%s'}" $labels.instance | query }}{{ . | first | label "data_directory" }}{{ else }}DIR{{ end }}
      - alert: HoldfastClusterTimeOffset
        expr: max(abs(holdfast_cluster_time_offset_seconds)) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Cluster time is {{ $value | humanizeDuration }} off the controllers' wall clocks. Check the clocks, then run `holdfast cluster step-time`.
      - alert: HoldfastNetworkOutage
        # One controller that hears no router may be the one that is cut off.
        expr: min(holdfast_network_outage) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No router is online, or no two routers have a path. `holdfast cluster status` names the fault.
      - alert: HoldfastRouterUnreachable
        expr: |
          max by (router, region) (holdfast:router_reachable) == 0
          unless on (router) holdfast:router_reachable == 1
          unless on (router) holdfast:router_deleted
          unless on () min(holdfast_network_outage) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Router {{ $labels.router }} is offline or cut off. `holdfast get devices --router "{{$labels.router}}"` lists its devices.
      - alert: HoldfastRouterDuplicate
        expr: max by (router) (label_replace(holdfast_router_duplicate, "router", "$1", "exported_router", "(.+)")) == 1
        labels: {severity: warning}
        annotations:
          summary: A second process uses the key of router {{ $labels.router }}. Enroll each router separately.
      - alert: HoldfastRouterIncompatible
        expr: max by (router) (label_replace(holdfast_router_incompatible, "router", "$1", "exported_router", "(.+)")) == 1
        labels: {severity: warning}
        annotations:
          summary: Router {{ $labels.router }} has an incompatible version. Install the controllers' release on it.
      - alert: HoldfastRouterOverloaded
        # A router's own endpoint has the same metrics, without the label router.
        expr: |
          max by (router) (label_replace(holdfast_router_cpu_percent{router!=""}, "router", "$1", "exported_router", "(.+)")) >= 80
          or max by (router) (label_replace(holdfast_router_queue_delay_ms{router!=""}, "router", "$1", "exported_router", "(.+)")) >= 50
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Router {{ $labels.router }} is short of CPU, and cannot take another router's devices. Add a router or processors.
      - alert: HoldfastNodeAvoided
        # A node that recovers and relapses is absent in between.
        expr: |
          max by (kind, name, reason) (label_replace(label_replace(
            label_replace(max_over_time(holdfast_avoided_delay_ms[2m]), "kind", "$1", "exported_kind", "(.+)"),
            "name", "$1", "exported_name", "(.+)"), "reason", "$1", "exported_reason", "(.+)"))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: New connections avoid the {{ $labels.kind }} {{ $labels.name }} because of {{ $labels.reason }}. `holdfast cluster status` says what to check.
      - alert: HoldfastCertificateExpiring
        # Only the controller that renewed a router's certificate may know of the new one.
        expr: |
          max by (kind, name) (label_replace(
            label_replace(holdfast_certificate_remaining_seconds, "kind", "$1", "exported_kind", "(.+)"),
            "name", "$1", "exported_name", "(.+)")) < 30 * 86400
          unless on (kind, name) label_replace(label_replace(holdfast:router_deleted, "name", "$1", "router", "(.*)"), "kind", "router", "", "")
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.kind }} certificate of {{ $labels.name }} ends in {{ $value | humanizeDuration }}, and has not been renewed.
      - alert: HoldfastIdentityCertificatesExpiring
        expr: min(holdfast_identity_certificates_expiring) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The certificates of {{ $value }} identities end within 30 days. They renew when they connect, and `holdfast get devices` shows when each was last seen.
      - alert: HoldfastServiceOffline
        # A service that had no host in the last day is unused, not offline.
        expr: |
          max by (service) (label_replace(holdfast_service_reachable, "service", "$1", "exported_service", "(.+)")) == 0
          and max by (service) (label_replace(max_over_time(holdfast_service_reachable[1d]), "service", "$1", "exported_service", "(.+)")) > 0
          and on (service) label_replace(
            holdfast_service_reachable unless on (instance) holdfast:controller_behind,
            "service", "$1", "exported_service", "(.+)")
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Service {{ $labels.service }} has no host that other sites can reach.
      - alert: HoldfastSheddingLoad
        expr: sum by (instance) (rate(holdfast_requests_total{code="OVERLOADED"}[5m]) or rate(holdfast_requests_total{exported_code="OVERLOADED"}[5m])) > 1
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
          summary: The access log of controller {{ $labels.instance }} has lost events. `holdfast audit --type dropped --no-follow` says why.
      - alert: HoldfastProviderKeyUnknown
        expr: sum by (provider) (label_replace(increase(holdfast_oidc_unknown_key_refusals_total[10m]), "provider", "$1", "exported_provider", "(.+)")) > 0
        labels: {severity: critical}
        annotations:
          summary: Staff of OIDC provider {{ $labels.provider }} present tokens with an unknown key. Run `holdfast oidc sync "{{$labels.provider}}"`.
