version: 1
name: overload
description: >-
  For 10 s every device logs in again and connects arrive at twenty times their rate. Run it on too few
  processors, with taskset: everything must be normal within 5 s of the load falling.
duration: 60s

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

population:
  identities: 6000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - kind: warm
      group: stations
      rate: 200
      ramp: [{at: 15s, rate: 200}, {at: 16s, rate: 4000}, {at: 24s, rate: 4000}, {at: 25s, rate: 200}]
      lifetimes: [{share: 1, mean: 10s}]
      initial_circuits: 2000
    - {kind: cold, group: handhelds, rate: 10, lifetimes: [{share: 1, mean: 1s}]}
  probes: {count: 200, group: stations}

faults:
  - {at: 15s, action: reauthenticate, over: 2s}

windows:
  - {name: before, from: 0s, until: 15s}
  # This includes the 5 s for recovery.
  - {name: overload, from: 15s, until: 30s, overloaded: true}
  - {name: recovered, from: 30s, until: 60s, warm_goal: 150ms, cold_goal: 250ms}
