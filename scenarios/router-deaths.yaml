version: 1
name: router-deaths
description: >-
  A transit, an egress and an ingress router die in turn, first silently and then with resets.
  Devices send on some streams and hosts on others, and each measures its data gap.
duration: 70s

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
  routers: {access: 20, hosting: 12, transit: 12}
  routers_per_site: 2

population:
  identities: 1500
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 0.8
  connects:
    - {kind: warm, group: stations, rate: 100, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 2000}
  probes: {count: 600, group: stations, period: 1s}
  # These devices send nothing, so only the missing data can tell them of a fault.
  pushes: [{count: 400, group: handhelds, period: 200ms}]

faults:
  - {at: 8s, action: power_off, target: {role: transit, pick: busiest}, for: 6s}
  - {at: 18s, action: power_off, target: {role: hosting, share: 0.25, one_per_pair: true}, for: 6s}
  - {at: 28s, action: power_off, target: {role: access, share: 0.25, one_per_pair: true}, for: 14s}
  - {at: 46s, action: kill, target: {role: transit, pick: busiest}, for: 3s}
  - {at: 53s, action: kill, target: {role: hosting, share: 0.25, one_per_pair: true}, for: 3s}
  - {at: 60s, action: kill, target: {role: access, share: 0.25, one_per_pair: true}, for: 3s}

windows:
  - {name: silent_deaths, from: 8s, until: 46s}
  - {name: resets, from: 46s, until: 70s}
