version: 1
name: demo
description: >-
  A small fire in a data center. Three of five controllers die, with their region's
  transit routers and hosts, while its warehouses keep connecting.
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
  uplinks: auto

population:
  identities: 600
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48, hosts_per_service: 3}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 50, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 1000}
    - {kind: cold, group: handhelds, rate: 4, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 60, group: stations, period: 1s}
  readers: {count: 2}
  admin: {write_rate: 4, read_rate: 4, linearizable_read_rate: 2}

faults:
  - at: 6s
    action: power_off
    target: {role: data_center, regions: [east]}
    narration: Fire in the east's data center. Its routers, hosts and three of five controllers go silent, so writes stop. Connects must not.
  - at: 6s
    action: reauthenticate
    target: {share: 0.6}
    over: 8s
    narration: 60% of the devices must log in again, without quorum.
  - at: 12s
    action: power_off
    target: {role: transit, pick: busiest}
    narration: The busiest transit router dies. Its circuits must move without losing a byte.
  - at: 16s
    action: kill
    target: {role: hosting, share: 0.25, one_per_pair: true}
    for: 2s
    narration: A quarter of the hosting routers restart. Their services must come back.
  - at: 22s
    action: power_off
    target: {role: controller, regions: [central]}
    narration: The central controller dies too. One controller carries everything.
  - at: 30s
    action: start
    narration: Power returns. Writes must resume, with no acknowledged one missing.

windows:
  - {name: before_fire, from: 0s, until: 6s}
  - {name: after_fire, from: 6s, until: 22s}
  - {name: one_survivor, from: 22s, until: 30s}
  - {name: after_return, from: 30s, until: 40s}

keeps_endpoints: true
require: [P1, P2, P3, P5, F1, F2, F3]
