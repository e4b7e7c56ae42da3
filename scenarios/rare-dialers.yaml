version: 1
name: rare-dialers
description: >-
  100,000 devices behind 1,300 routers dial one host, each at most every 20 s. The host runs for a tenth of the time,
  and is offered about twice and then ten times what it serves. Everything must be normal within 4 s of the load falling.
duration: 75s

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
  routers: {access: 1300, hosting: 6, transit: 12}

population:
  identities: 100000
  site_skew: 0.6
  groups: [{name: stations, share: 1}]
  hosts: 1
  services:
    - {name: app, count: 1, hosts_per_service: 1, routers_per_host: 2}
  policies: {count: 2, common_services: 1}

traffic:
  connects:
    - kind: warm
      group: stations
      rate: 250
      ramp:
        - {at: 10s, rate: 250}
        - {at: 10100ms, rate: 1000}
        - {at: 30s, rate: 1000}
        - {at: 30100ms, rate: 250}
        - {at: 42s, rate: 250}
        - {at: 42100ms, rate: 5000}
        - {at: 62s, rate: 5000}
        - {at: 62100ms, rate: 250}
      lifetimes: [{share: 1, mean: 100ms}]
      initial_circuits: 200
  probes: {count: 200, group: stations, period: 1s}

faults:
  - {at: 2s, for: 73s, action: slow, running_share: 0.1, min_stall: 5ms, max_stall: 15ms, target: {role: host}}

windows:
  - {name: before, from: 4s, until: 10s}
  - {name: twofold, from: 10s, until: 30s, overloaded: true}
  - {name: after_twofold, from: 30s, until: 34s, overloaded: true}
  - {name: between, from: 34s, until: 42s}
  - {name: tenfold, from: 42s, until: 62s, overloaded: true}
  - {name: after_tenfold, from: 62s, until: 66s, overloaded: true}
  - {name: recovered, from: 66s, until: 75s}
