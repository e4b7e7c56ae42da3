version: 1
name: site-cut-off
description: >-
  A third of the sites lose their lines for five minutes. Their devices must keep printing
  on the site's own network, and reach the rest again when the lines return.
duration: 330s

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
  routers: {access: 18, hosting: 12, transit: 12}
  routers_per_site: 2
  device_round_trip: 4ms

population:
  identities: 900
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}
  site_services: 3

traffic:
  connects:
    - {kind: warm, group: stations, rate: 30, at_site: true, lifetimes: [{share: 1, mean: 5s}]}
    - {kind: warm, group: stations, rate: 20, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 400}
  probes: {count: 60, group: stations}

faults:
  - {at: 10s, action: cut, target: {role: site, share: 0.33}, for: 302s, narration: Three sites reach nothing outside.}

windows:
  - {name: before, from: 0s, until: 10s}
  - {name: cut_off, from: 10s, until: 312s, warm_goal: 150ms}
  - {name: reconnected, from: 317s, until: 330s, warm_goal: 150ms}
