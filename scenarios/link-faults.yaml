version: 1
name: link-faults
description: >-
  The load ramps up while transit routers fail without dying: a pause, a one-way cut,
  flapping, loss, and a cut between two regions. Streams must move and lose nothing.
duration: 90s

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
  routers_per_site: 1

population:
  identities: 2000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services:
    - {name: warehouse, count: 4, hosts_per_service: 3}
    - {name: payroll, count: 4, regions: [west]}
    - {name: app, count: 40}
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - kind: warm
      group: stations
      rate: 50
      ramp: [{at: 20s, rate: 300}, {at: 60s, rate: 300}, {at: 80s, rate: 50}]
      lifetimes: [{share: 0.8, mean: 2s}, {share: 0.2, mean: 100s}]
      initial_circuits: 1000
    - {kind: cold, group: handhelds, rate: 6, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 300, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin: {write_rate: 10, read_rate: 20, linearizable_read_rate: 10}

faults:
  - {at: 5s, action: pause, target: {role: transit, pick: busiest}}
  - {at: 12s, action: resume}
  - {at: 18s, action: cut, target: {role: transit, pick: busiest}, peer: {role: router}, one_way: true, for: 8s}
  - {at: 30s, action: kill, target: {role: controller, regions: [east]}, for: 50s, narration: Quorum is lost.}
  - {at: 34s, action: flap, target: {role: transit, pick: busiest}, period: 3s, for: 12s}
  - {at: 50s, action: degrade, target: {role: transit, pick: busiest}, loss: 0.2, delay: 50ms, for: 8s}
  - at: 62s
    action: cut
    target: {role: transit, regions: [east]}
    peer: {role: transit, regions: [west]}
    for: 12s
    narration: East reaches west only through central.

windows:
  - {name: paused, from: 5s, until: 18s}
  - {name: one_way, from: 18s, until: 30s}
  - {name: flapping, from: 34s, until: 50s}
  - {name: lossy, from: 50s, until: 62s}
  - {name: detour, from: 62s, until: 76s}

keeps_endpoints: true
require: [P1, P2, P3, P5]
