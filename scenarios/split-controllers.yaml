version: 1
name: split-controllers
description: >-
  The east's routers reach only the east's controllers, and the others only the other two.
  Every link between routers stays up, so every service has a path and every connect must succeed.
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
  routers: {access: 10, hosting: 12, transit: 9}

population:
  identities: 800
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 0.8
  connects:
    - {kind: warm, group: stations, rate: 60, lifetimes: [{share: 1, mean: 10s}], initial_circuits: 600}
    - {kind: cold, group: handhelds, rate: 5, lifetimes: [{share: 1, mean: 1s}]}
  probes: {count: 100, group: stations}

faults:
  - {at: 5s, action: cut, target: {role: controller, regions: [east]}, peer: {regions: [central, west]}, for: 32s}
  - {at: 5s, action: cut, target: {role: controller, regions: [central, west]}, peer: {regions: [east]}, for: 32s}
  # A restart empties the caches, so these routers must find the far hosts during the split.
  - {at: 18s, action: kill, target: {role: access, regions: [east], count: 1}, for: 1s}

windows:
  - {name: before, from: 0s, until: 5s}
  - {name: split, from: 5s, until: 18s, warm_goal: 400ms}
  - {name: after_restart, from: 24s, until: 37s, warm_goal: 400ms}
  - {name: healed, from: 37s, until: 45s, warm_goal: 400ms}
