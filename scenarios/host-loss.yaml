version: 1
name: host-loss
description: >-
  The hosts of the west die with their routers, and half of the services have no other host.
  Their idle streams must not multiply the dials, and new connects to them must fail within a second.
duration: 50s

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
  identities: 600
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services:
    - {name: east-only, count: 6, regions: [east]}
    - {name: west-only, count: 6, regions: [west]}
  policies: {count: 12, common_services: 10}

traffic:
  connects:
    - {kind: warm, group: stations, rate: 50, lifetimes: [{share: 1, mean: 160s}], initial_circuits: 8000}
  probes: {count: 60, group: stations}

faults:
  - {at: 10s, action: power_off, target: {role: host, regions: [west]}, for: 30s}
  - {at: 10s, action: power_off, target: {role: hosting, regions: [west]}, for: 30s}

windows:
  - {name: before, from: 0s, until: 10s}
  - {name: hosts_dead, from: 10s, until: 40s, warm_goal: 150ms}
  - {name: after_return, from: 45s, until: 50s, warm_goal: 150ms}
