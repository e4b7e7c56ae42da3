version: 1
name: region-loss
description: >-
  East loses its routers and hosts along with its three controllers. Its devices must
  fall back to another region without quorum, and reach the hosts that are left.
duration: 80s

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
  remote_fallback: true

population:
  identities: 3000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48, hosts_per_service: 3}]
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
  - at: 10s
    action: power_off
    target: {regions: [east]}
    narration: Every controller, router and host in the east dies silently.
  - at: 30s
    action: power_off
    target: {role: transit, pick: busiest}
    narration: So does the busiest transit router that is left.
  - at: 55s
    action: start
    narration: Everything returns at once.

windows:
  - {name: before_fire, from: 0s, until: 10s}
  - {name: after_fire, from: 10s, until: 55s, warm_goal: 400ms}
  - {name: after_return, from: 55s, until: 80s, warm_goal: 400ms}

keeps_endpoints: true
require: [P1, P2, P3, P5]
