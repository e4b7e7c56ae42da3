version: 1
name: stale-minority
description: >-
  Both limits are 15 s. A minority stays cut off past both while the majority keeps issuing
  tokens. Then the majority dies. Its fresh tokens must open nothing at the stale controllers.
duration: 60s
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
    for: 42s
    narration: Central and west lose the majority, which is about to revoke access.
  - at: 5.5s
    action: cut
    target: {role: controller, regions: [east]}
    peer: {role: router}
    for: 3.5s
    narration: The majority loses its circuits meanwhile. Its revocations arrive late, and must be rejected.
  - at: 38s
    action: power_off
    target: {role: controller, regions: [east]}
    for: 9s
    narration: The majority dies. Devices hold valid tokens, and the survivors are past both limits.

require: [P1, P2, P3, P4, P5]
