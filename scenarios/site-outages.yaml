version: 1
name: site-outages
description: >-
  Every access router freezes for 5 s. Later a power cut restarts most devices at once, just before
  they all make their periodic request. Connection attempts must stay in proportion to the devices.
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
  routers: {access: 18, hosting: 12, transit: 9}
  routers_per_site: 6
  device_round_trip: 10ms

population:
  identities: 1200
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  connects:
    - {kind: warm, group: stations, rate: 60, lifetimes: [{share: 1, mean: 50s}], initial_circuits: 3000}
    - {kind: warm, group: handhelds, period: 10s, spread: 1s}
  probes: {count: 600, group: stations}

faults:
  - {at: 8s, action: pause, target: {role: access}, for: 5s}
  - {at: 25s, action: power_off_devices, target: {share: 0.8}, for: 4s}

windows:
  - {name: before, from: 0s, until: 8s}
  - {name: paused, from: 8s, until: 18s}
  - {name: after_pause, from: 18s, until: 25s, warm_goal: 175ms}
  - {name: power_cut, from: 25s, until: 34s}
  - {name: after_power_cut, from: 34s, until: 50s, warm_goal: 175ms}
