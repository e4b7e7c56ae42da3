version: 1
name: short-limits
description: >-
  Both limits are 15 s. A minority misses two revocations and outlives the majority.
  Logins must stop after one limit and dials after both, while open streams keep
  flowing.
duration: 70s
limits: {session_ttl: 15s, max_isolation: 15s}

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
    - {kind: warm, group: stations, rate: 60, lifetimes: [{share: 1, mean: 10s}], initial_circuits: 600}
    - {kind: cold, group: handhelds, rate: 4, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 60, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin: {write_rate: 10, read_rate: 20, linearizable_read_rate: 10}
  revocations:
    - {at: 6s, delete: identity}
    - {at: 7s, delete: policy}

faults:
  - at: 5s
    action: cut
    target: {role: controller, regions: [central, west]}
    peer: {role: controller, regions: [east]}
    narration: Central and west lose the majority, which is about to revoke access.
  - at: 9s
    action: power_off
    target: {role: controller, regions: [east]}
    narration: The majority dies. Only controllers that missed the revocations are left.
  - at: 12s
    action: kill
    target: {names: [c4]}
    for: 1s
    narration: A survivor restarts. That must not renew its lease.
  - at: 15s
    action: power_off
    target: {names: [c5]}
    for: 1s
    narration: The other survivor reboots, with its wall clock an hour behind.
  - {at: 15s, action: step_clock, target: {names: [c5]}, offset: -1h}
  - {at: 50s, action: heal}
  - at: 50s
    action: start
    narration: The majority returns. Revoked circuits must close.

windows:
  - {name: logins_allowed, from: 5s, until: 20s}
  - {name: logins_stopped, from: 20s, until: 35s}
  - {name: dials_stopped, from: 35s, until: 50s}
  - {name: after_return, from: 50s, until: 70s}

keeps_endpoints: true
require: [P1, P2, P3, P4, P5]
