version: 1
name: lossy-controllers
description: >-
  The region with three controllers loses 30% of its packets to the others, and those controllers
  report healthy routers as lost. Streams that do not cross that region's border must keep flowing.
duration: 40s

topology:
  regions:
    - {name: east, controllers: 3, site_share: 0.2}
    - {name: central, controllers: 1, site_share: 0.4}
    - {name: west, controllers: 1, site_share: 0.4}
  leader_region: east
  local_round_trip: 3ms
  round_trips:
    - {between: [east, central], time: 30ms}
    - {between: [central, west], time: 40ms}
    - {between: [east, west], time: 70ms}
  routers: {access: 3, hosting: 18, transit: 9}
  routers_per_site: 1

population:
  identities: 300
  site_skew: 0.6
  groups: [{name: stations, share: 1}]
  hosts: 36
  services:
    - {name: app, count: 700, hosts_per_service: 2}
  policies: {count: 12, common_services: 600}

traffic:
  service_skew: 0.1
  connects:
    - {kind: warm, group: stations, rate: 20, lifetimes: [{share: 1, mean: 2s}]}
  probes: {count: 3000, group: stations, period: 6s}

faults:
  - {at: 10s, action: degrade, target: {regions: [east]}, loss: 0.3, for: 20s, narration: East's lines lose packets.}

windows:
  - {name: lossy, from: 10s, until: 30s}

require: [P5]
