version: 1
name: stalled-survivor
description: >-
  Every device logs in again at one controller whose peers are dead and whose disk has
  stalled. A login must need neither.
duration: 40s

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
  - at: 4s
    action: power_off
    target: {names: [c1, c2, c3, c4]}
    narration: Four controllers die silently.
  - at: 4s
    action: slow_disk
    target: {names: [c5]}
    delay: 20s
    narration: Each sync of the survivor takes 20 s.
  - {at: 8s, action: reauthenticate, over: 10s}
  - {at: 22s, action: repair_disk}
  - {at: 28s, action: start}

windows:
  - {name: one_survivor, from: 4s, until: 28s}

keeps_endpoints: true
require: [P1, P2, P3, P5, F1, F2]
