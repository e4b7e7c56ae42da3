version: 1
name: old-disk
description: >-
  A bare majority acknowledges writes. One of its members returns with an old disk while
  the other two are down. If it voted with the two that missed the writes, they would be lost.
duration: 45s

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
    - {kind: warm, group: stations, rate: 90, lifetimes: [{share: 1, mean: 10s}], initial_circuits: 900}
    - {kind: cold, group: handhelds, rate: 6, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 100, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin: {write_rate: 10, read_rate: 20, linearizable_read_rate: 10}

faults:
  - {at: 3s, action: backup}
  - at: 5s
    action: kill
    target: {names: [c4, c5]}
    for: 10s
    narration: Central and west stop. Only east holds the next writes.
  - at: 13s
    action: power_off
    target: {names: [c1, c2]}
    for: 15s
    narration: Two of the three that hold them lose power.
  - at: 13s
    action: kill
    target: {names: [c3]}
    for: 2s
    disk: backup
    narration: The third returns with the disk that it had at 3 s. It must not complete a majority.

keeps_endpoints: true
require: [P1, P2, P5]
