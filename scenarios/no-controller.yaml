version: 1
name: no-controller
description: >-
  All five controllers are gone for five minutes, and a transit router dies meanwhile.
  Devices that have logged in must keep opening new connections.
duration: 325s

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
  routers: {access: 15, hosting: 12, transit: 12}

population:
  identities: 1000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 50, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 1000}
    - {kind: forbidden, group: stations, rate: 1}
  probes: {count: 100, group: stations}

faults:
  - {at: 10s, action: power_off, target: {role: controller}, for: 302s, narration: Every controller dies silently.}
  - {at: 40s, action: power_off, target: {role: transit, pick: busiest}, narration: So does the busiest transit router.}

windows:
  - {name: before, from: 0s, until: 10s}
  - {name: no_controller, from: 10s, until: 312s, warm_goal: 175ms}
  - {name: after_return, from: 312s, until: 325s}

require: [P5]
