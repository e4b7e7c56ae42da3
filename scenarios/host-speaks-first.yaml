version: 1
name: host-speaks-first
description: >-
  Streams stay idle for 40 s. Then a transit router, later egress routers and later ingress routers die,
  and each time the hosts send the first message.
duration: 135s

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
    - {kind: warm, group: stations, rate: 50, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 1000}
  # With no period, a host sends only just after a router's fault.
  pushes: [{count: 1500, group: handhelds}]

faults:
  - {at: 40s, action: power_off, target: {role: transit, count: 1}}
  - {at: 80s, action: power_off, target: {role: hosting, share: 0.25, one_per_pair: true}}
  - {at: 120s, action: kill, target: {role: access, share: 0.25, one_per_pair: true}}
