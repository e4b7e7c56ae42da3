version: 1
name: hot-service
description: >-
  One service holds 300,000 circuits on two hosting routers, and loses its busiest
  transit routers without quorum: the first silently, the second with resets.
duration: 26s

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
  routers: {access: 400, hosting: 6, transit: 12}
  uplinks: 3

population:
  identities: 12000
  site_skew: 0.6
  groups:
    - {name: stations, share: 0.9}
    # These are idle between connects, so that they can start cold.
    - {name: handhelds, share: 0.1}
  hosts: 1
  services:
    - {name: app, count: 1, hosts_per_service: 1, routers_per_host: 2}
  policies: {count: 2, common_services: 1}

traffic:
  request_bytes: 256
  reply_bytes: 1024
  connects:
    - {kind: warm, group: stations, rate: 1500, lifetimes: [{share: 1, mean: 200s}], initial_circuits: 300000}
    - {kind: cold, group: handhelds, rate: 60, lifetimes: [{share: 1, mean: 2s}]}
  probes: {count: 3000, group: stations, period: 1s}
  readers: {count: 4, period: 1s}
  admin: {write_rate: 20, read_rate: 40, linearizable_read_rate: 20}

faults:
  - {at: 4s, action: power_off, target: {role: controller, regions: [east]}}
  - {at: 10s, action: power_off, target: {role: transit, pick: busiest}}
  - {at: 18s, action: kill, target: {role: transit, pick: busiest}}

windows:
  - {name: after_fire, from: 4s, until: 26s}
  - {name: silent_transit, from: 10s, until: 14s}
  - {name: reset_transit, from: 18s, until: 22s}

require: [P1, P2, P5, F2]
