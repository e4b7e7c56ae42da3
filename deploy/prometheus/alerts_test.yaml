# Run with: promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: quorum is lost at minute 2, and a service goes offline
    interval: 1m
    input_series:
      - {series: 'holdfast_quorum{instance="c4"}', values: 1 1 0x10}
      - {series: 'holdfast_logins_remaining_seconds{instance="c4"}', values: 597 597 597-60x9}
      - {series: 'holdfast_service_reachable{instance="c4", service="wms"}', values: 1 1 0x10}
      - {series: 'holdfast_service_reachable{instance="c4", service="unused"}', values: 0x12}
    alert_rule_test:
      - {eval_time: 1m, alertname: HoldfastNoQuorum}
      - eval_time: 3m
        alertname: HoldfastNoQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller has quorum. Writes are refused. `holdfast cluster status` shows whether and when logins stop."}
      - {eval_time: 6m, alertname: HoldfastLeaseRunningOut}
      - eval_time: 7m
        alertname: HoldfastLeaseRunningOut
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Logins stop in 4m 57s. Restore quorum or follow the runbook for a lost region.}
      - eval_time: 4m
        alertname: HoldfastServiceOffline
        exp_alerts:
          - exp_labels: {severity: critical, service: wms}
            exp_annotations: {summary: Service wms has no host that other sites can reach.}
  - name: an OIDC provider rotates its key at minute 3
    interval: 1m
    input_series:
      - {series: 'holdfast_oidc_unknown_key_refusals_total{instance="c4", provider="corp"}', values: 0 0 0 4 9}
    alert_rule_test:
      - {eval_time: 2m, alertname: HoldfastProviderKeyUnknown}
      - eval_time: 3m
        alertname: HoldfastProviderKeyUnknown
        exp_alerts:
          - exp_labels: {severity: critical, provider: corp}
            exp_annotations: {summary: Staff of OIDC provider corp present tokens with an unknown key. Run `holdfast oidc sync "corp"`.}
  - name: one controller is cut off, a site fails at minute 2, and all transit routers at minute 6
    interval: 1m
    input_series:
      - {series: 'holdfast_network_outage{instance="c1"}', values: 1x9}
      - {series: 'holdfast_network_outage{instance="c4"}', values: 0x5 1x3}
      - {series: 'holdfast_router_reachable{instance="c1", router="edge-1", region="east"}', values: 0x9}
      - {series: 'holdfast_router_reachable{instance="c4", router="edge-1", region="east"}', values: 1 1 0x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HoldfastRouterUnreachable}
      - {eval_time: 5m, alertname: HoldfastNetworkOutage}
      - eval_time: 4m
        alertname: HoldfastRouterUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, router: edge-1, region: east}
            exp_annotations: {summary: Router edge-1 is offline or cut off. `holdfast get devices --router "edge-1"` lists its devices.}
      - {eval_time: 8m, alertname: HoldfastRouterUnreachable}
      - eval_time: 8m
        alertname: HoldfastNetworkOutage
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No router is online, or no two routers have a path. `holdfast cluster status` names the fault."}
  - name: one host stays slow, and another recovers
    interval: 1m
    input_series:
      - {series: 'holdfast_avoided_delay_ms{instance="c1", kind="host", name="slow", reason="late_answers"}', values: 150x10}
      - {series: 'holdfast_avoided_delay_ms{instance="c2", kind="host", name="slow", reason="late_answers"}', values: 140x10}
      - {series: 'holdfast_avoided_delay_ms{instance="c1", kind="host", name="recovered", reason="late_answers"}', values: 150 150 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: HoldfastNodeAvoided}
      - eval_time: 6m
        alertname: HoldfastNodeAvoided
        exp_alerts:
          - exp_labels: {severity: warning, kind: host, name: slow, reason: late_answers}
            exp_annotations: {summary: New connections avoid the host slow because of late_answers. `holdfast cluster status` says what to check.}
  - name: routers are busy, late or incompatible, and certificates near their end
    interval: 1m
    input_series:
      - {series: 'holdfast_router_cpu_percent{instance="c1", router="busy"}', values: 85x70}
      - {series: 'holdfast_router_cpu_percent{instance="c1", router="idle"}', values: 79x70}
      - {series: 'holdfast_router_cpu_percent{instance="busy"}', values: 85x70}
      - {series: 'holdfast_router_queue_delay_ms{instance="c1", router="late"}', values: 60x70}
      - {series: 'holdfast_router_incompatible{instance="c1", router="old"}', values: 1x70}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c1", kind="router", name="renewed"}', values: 86400x70}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c2", kind="router", name="renewed"}', values: 30000000x70}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c1", kind="router", name="spare"}', values: 86400x70}
      - {series: 'holdfast_identity_certificates_expiring{instance="c1"}', values: 3x70}
    alert_rule_test:
      - {eval_time: 4m, alertname: HoldfastRouterOverloaded}
      - eval_time: 6m
        alertname: HoldfastRouterOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, router: busy}
            exp_annotations: {summary: "Router busy is short of CPU, and cannot take another router's devices. Add a router or processors."}
          - exp_labels: {severity: warning, router: late}
            exp_annotations: {summary: "Router late is short of CPU, and cannot take another router's devices. Add a router or processors."}
      - eval_time: 1m
        alertname: HoldfastRouterIncompatible
        exp_alerts:
          - exp_labels: {severity: warning, router: old}
            exp_annotations: {summary: Router old has an incompatible version. Install the controllers' release on it.}
      - eval_time: 1m
        alertname: HoldfastCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, kind: router, name: spare}
            exp_annotations: {summary: "The router certificate of spare ends in 1d 0h 0m 0s, and has not been renewed."}
      - eval_time: 61m
        alertname: HoldfastIdentityCertificatesExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The certificates of 3 identities end within 30 days. They renew when they connect, and `holdfast get devices` shows when each was last seen."}
  - name: c4 loses quorum at minute 1, and the majority loses edge-1 at minute 3 and edge-2 at minute 6
    interval: 1m
    input_series:
      - {series: 'holdfast_quorum{instance="c1"}', values: 1x9}
      - {series: 'holdfast_quorum{instance="c4"}', values: 1 0x8}
      - {series: 'holdfast_router_reachable{instance="c1", router="edge-1"}', values: 1x2 0x6}
      - {series: 'holdfast_router_reachable{instance="c1", router="edge-2"}', values: 1x5 0x3}
      - {series: 'holdfast_router_reachable{instance="c1", router="dead"}', values: 0x9}
      - {series: 'holdfast_router_reachable{instance="c4", router="edge-1"}', values: 1x9}
      - {series: 'holdfast_router_reachable{instance="c4", router="edge-2"}', values: 1x9}
      - {series: 'holdfast_router_reachable{instance="c4", router="dead"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 2m, alertname: HoldfastRoutersWithoutQuorum}
      - eval_time: 5m
        alertname: HoldfastRoutersWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Routers reach only controllers without quorum (1 of them), so their logins stop when that lease ends. `holdfast cluster status` names them."}
      - eval_time: 8m
        alertname: HoldfastRoutersWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Routers reach only controllers without quorum (2 of them), so their logins stop when that lease ends. `holdfast cluster status` names them."}
  - name: c5 is cut off and misses deletions, and c1 loses quorum too at minute 5
    interval: 1m
    input_series:
      - {series: 'holdfast_quorum{instance="c1"}', values: 1x4 0x4}
      - {series: 'holdfast_quorum{instance="c5"}', values: 0x9}
      - {series: 'holdfast_log_index{instance="c1"}', values: 12x9}
      - {series: 'holdfast_log_index{instance="c5"}', values: 10x9}
      - {series: 'holdfast_service_reachable{instance="c1", service="wms"}', values: 1 0x8}
      - {series: 'holdfast_service_reachable{instance="c5", service="wms"}', values: 1 0x8}
      - {series: 'holdfast_service_reachable{instance="c5", service="deleted"}', values: 1 0x8}
      - {series: 'holdfast_router_reachable{instance="c1", router="dead", region="east"}', values: 0x9}
      - {series: 'holdfast_router_reachable{instance="c5", router="dead", region="east"}', values: 0x9}
      - {series: 'holdfast_router_reachable{instance="c5", router="deleted", region="east"}', values: 0x9}
      - {series: 'holdfast_router_reachable{instance="c5", router="deleted-running", region="east"}', values: 1x9}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c5", kind="router", name="deleted"}', values: 86400x9}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c5", kind="router", name="dead"}', values: 86400x9}
    alert_rule_test:
      - eval_time: 4m
        alertname: HoldfastServiceOffline
        exp_alerts: &offline_services
          - exp_labels: {severity: critical, service: wms}
            exp_annotations: {summary: Service wms has no host that other sites can reach.}
      - {eval_time: 8m, alertname: HoldfastServiceOffline, exp_alerts: *offline_services}
      - eval_time: 4m
        alertname: HoldfastRouterUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, router: dead, region: east}
            exp_annotations: {summary: Router dead is offline or cut off. `holdfast get devices --router "dead"` lists its devices.}
      - {eval_time: 4m, alertname: HoldfastRoutersWithoutQuorum}
      - eval_time: 4m
        alertname: HoldfastCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, kind: router, name: dead}
            exp_annotations: {summary: "The router certificate of dead ends in 1d 0h 0m 0s, and has not been renewed."}
  - name: the disk of c4 is full and c5 is cut off from minute 2, and quorum is lost at minute 6
    interval: 1m
    input_series:
      - {series: 'holdfast_disk_stalled{instance="c4"}', values: 0 0 1x7}
      - {series: 'holdfast_quorum{instance="c1"}', values: 1x5 0x3}
      - {series: 'holdfast_quorum{instance="c5"}', values: 1 1 0x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: HoldfastDiskStalled}
      - eval_time: 4m
        alertname: HoldfastDiskStalled
        exp_alerts:
          - exp_labels: {severity: warning, instance: c4}
            exp_annotations: {summary: "The disk of controller c4 is full or stalled, so it stores no write."}
      - eval_time: 4m
        alertname: HoldfastControllerWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: warning, instance: c5}
            exp_annotations: {summary: "Controller c5 has no quorum although others have, so it stops serving when its lease ends. See `holdfast cluster status`."}
      - {eval_time: 8m, alertname: HoldfastControllerWithoutQuorum}
  - name: a restarted controller cannot verify its disk
    interval: 1m
    input_series:
      - {series: 'holdfast_suspended{instance="c1", reason="unverified_disk"}', values: 1x3}
      - {series: 'holdfast_suspended_data_directory{instance="c1", data_directory="/srv/c1/data"}', values: 1x3}
    alert_rule_test:
      - eval_time: 2m
        alertname: HoldfastDiskUnverified
        exp_alerts:
          - exp_labels: {severity: warning, instance: c1, reason: unverified_disk}
            exp_annotations:
              summary: >-
                Controller c1 does not vote, because too few controllers can verify its disk. Start the others.
                If they cannot return and its data directory was not restored from a copy, run on its host:
                holdfast cluster trust-disk --data-dir /srv/c1/data
  - name: the targets have labels that collide with those of the metrics
    interval: 1m
    input_series:
      - {series: 'holdfast_service_reachable{instance="c1", service="holdfast", exported_service="wms"}', values: 1 0x5}
      - {series: 'holdfast_service_reachable{instance="c1", service="holdfast", exported_service="erp"}', values: 1x6}
      - {series: 'holdfast_router_reachable{instance="c1", region="east", exported_region="west", router="a", exported_router="edge-1"}', values: 0x6}
      - {series: 'holdfast_router_reachable{instance="c4", region="central", exported_region="west", router="b", exported_router="edge-1"}', values: 0x6}
      # Only one controller misses these two. The second has no region.
      - {series: 'holdfast_router_reachable{instance="c1", region="east", exported_region="west", router="a", exported_router="edge-2"}', values: 0x6}
      - {series: 'holdfast_router_reachable{instance="c4", region="central", exported_region="west", router="b", exported_router="edge-2"}', values: 1x6}
      - {series: 'holdfast_router_reachable{instance="c1", region="east", router="a", exported_router="edge-3"}', values: 0x6}
      - {series: 'holdfast_router_reachable{instance="c4", region="central", router="b", exported_router="edge-3"}', values: 1x6}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c1", kind="vm", exported_kind="router", name="vm-1", exported_name="edge-1"}', values: 86400x6}
      - {series: 'holdfast_certificate_remaining_seconds{instance="c1", kind="vm", exported_kind="root", name="vm-1", exported_name="c1"}', values: 99999999x6}
      - {series: 'holdfast_oidc_unknown_key_refusals_total{instance="c1", provider="aws", exported_provider="corp"}', values: 0+1x6}
    alert_rule_test:
      - eval_time: 4m
        alertname: HoldfastServiceOffline
        exp_alerts:
          - exp_labels: {severity: critical, service: wms}
            exp_annotations: {summary: Service wms has no host that other sites can reach.}
      - eval_time: 4m
        alertname: HoldfastRouterUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, router: edge-1, region: west}
            exp_annotations: {summary: Router edge-1 is offline or cut off. `holdfast get devices --router "edge-1"` lists its devices.}
      - eval_time: 4m
        alertname: HoldfastCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, kind: router, name: edge-1}
            exp_annotations: {summary: "The router certificate of edge-1 ends in 1d 0h 0m 0s, and has not been renewed."}
      - eval_time: 4m
        alertname: HoldfastProviderKeyUnknown
        exp_alerts:
          - exp_labels: {severity: critical, provider: corp}
            exp_annotations: {summary: Staff of OIDC provider corp present tokens with an unknown key. Run `holdfast oidc sync "corp"`.}
