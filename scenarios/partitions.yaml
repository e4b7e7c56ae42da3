version: 1
name: partitions
description: >-
  Owners that are cut off and not dead: one-way cuts, a paused majority that wakes,
  flapping and loss. A router must never obey two owners, and no index may go backward.
duration: 120s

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
  routers: {access: 30, hosting: 12, transit: 12}
  routers_per_site: 2

population:
  identities: 3000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 300, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 6000}
    - {kind: cold, group: handhelds, rate: 15, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 300, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin: {write_rate: 10, read_rate: 20, linearizable_read_rate: 10}

faults:
  - at: 5s
    action: cut
    target: {role: controller, pick: leader}
    one_way: true
    for: 10s
    narration: The leader hears everyone, and nobody hears it.
  - at: 22s
    action: pause
    target: {role: controller, regions: [east]}
    for: 15s
    narration: The majority freezes, and later wakes believing that it owns its circuits.
  - at: 28s
    action: kill
    target: {role: transit, pick: busiest}
    for: 5s
    narration: A transit router restarts meanwhile.
  - at: 45s
    action: cut
    target: {role: controller, regions: [east]}
    peer: {role: router}
    for: 12s
    narration: The majority keeps quorum and loses every router.
  - at: 50s
    action: power_off
    target: {role: transit, pick: busiest}
    for: 15s
    narration: Its circuits need new paths from a new owner.
  - at: 70s
    action: flap
    target: {role: controller, regions: [east]}
    period: 4s
    for: 16s
    narration: The majority's network flaps.
  - at: 92s
    action: degrade
    target: {role: controller, regions: [east]}
    loss: 0.1
    delay: 100ms
    for: 12s
    narration: The majority is slow and lossy, but not silent.

windows:
  - {name: one_way, from: 5s, until: 22s}
  - {name: paused, from: 22s, until: 45s}
  - {name: no_routers, from: 45s, until: 70s}
  - {name: flapping, from: 70s, until: 92s}
  - {name: lossy, from: 92s, until: 110s}

require: [P1, P2, P3, P5, F2]
