version: 1
name: default-limits
description: >-
  The outage of short-limits.yaml at the real limits of 10 minutes each.
duration: 25m

topology:
  regions:
    - {name: east, controllers: 3, site_share: 0.6}
    - {name: central, controllers: 1, site_share: 0.2}
    - {name: west, controllers: 1, site_share: 0.2}
  leader_region: east
  local_round_trip: 3ms
  round_trips:
    - {between: [east, central], time: 30ms}
    - {between: [central, west], time: 40ms}
    - {between: [east, west], time: 70ms}
  routers: {access: 12, hosting: 12, transit: 12}
  routers_per_site: 1

population:
  identities: 600
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 30, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 600}
    - {kind: cold, group: handhelds, rate: 2, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 60, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin: {write_rate: 1, read_rate: 2, linearizable_read_rate: 1}
  revocations:
    - {at: 40s, delete: identity}
    - {at: 45s, delete: policy}

faults:
  - at: 30s
    action: cut
    target: {role: controller, regions: [central, west]}
    peer: {role: controller, regions: [east]}
    narration: Central and west lose the majority, which is about to revoke access.
  - at: 1m
    action: power_off
    target: {role: controller, regions: [east]}
    narration: The majority dies. Only controllers that missed the revocations are left.
  - at: 4m
    action: kill
    target: {names: [c4]}
    for: 1s
    narration: A survivor restarts. That must not renew its lease.
  - at: 7m
    action: power_off
    target: {names: [c5]}
    for: 1s
    narration: The other survivor reboots, with its wall clock an hour behind.
  - {at: 7m, action: step_clock, target: {names: [c5]}, offset: -1h}
  - {at: 23m, action: heal}
  - at: 23m
    action: start
    narration: The majority returns. Revoked circuits must close.

windows:
  - {name: logins_allowed, from: 30s, until: 10m30s}
  - {name: logins_stopped, from: 10m30s, until: 20m30s}
  - {name: dials_stopped, from: 20m30s, until: 23m}
  - {name: after_return, from: 23m, until: 25m}

keeps_endpoints: true
require: [P1, P2, P3, P4, P5]
