version: 1
name: recover-and-return
description: >-
  Two survivors are recovered by force, and then the three old members come back as a
  majority of the old cluster. They must stop, and no router may follow them.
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
  - {at: 4s, action: power_off, target: {role: controller, regions: [east]}, narration: The majority dies.}
  - at: 12s
    action: recover
    target: {role: controller, regions: [central, west]}
    narration: The operator forces a recovery with central and west.
  - {at: 25s, action: start, narration: The old members return with their disks.}

windows:
  - {name: without_quorum, from: 4s, until: 12s}
  - {name: after_recovery, from: 12s, until: 45s}

require: [P1, P2, P3, P5]
