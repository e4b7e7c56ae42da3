version: 1
name: random-faults
description: >-
  Faults drawn from the seed, which overlap freely. Run it with many seeds.
duration: 120s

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
  routers_per_site: 2

population:
  identities: 3000
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48, hosts_per_service: 2}]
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

random_faults:
  from: 5s
  until: 100s
  mean_gap: 4s
  min_duration: 1s
  max_duration: 12s
  choices:
    - {action: kill, target: {role: controller, count: 1}}
    - {action: power_off, target: {role: controller, pick: leader}}
    - {action: power_off, target: {role: controller, count: 3}}
    - {action: pause, target: {role: controller, count: 2}}
    - {action: cut, target: {role: controller, count: 2}}
    - {action: cut, target: {role: controller, pick: leader}, one_way: true}
    - {action: flap, target: {role: controller, count: 1}, period: 2s}
    - {action: degrade, target: {role: controller, count: 2}, loss: 0.05, delay: 50ms}
    - {action: slow_disk, target: {role: controller, count: 1}, delay: 1s}
    - {action: full_disk, target: {role: controller, count: 1}}
    - {action: step_clock, target: {role: controller, count: 1}, offset: 1h}
    - {action: kill, target: {role: transit, pick: busiest}}
    - {action: power_off, target: {role: transit, count: 1}}
    - {action: kill, target: {role: hosting, count: 2, one_per_pair: true}}
    - {action: kill, target: {role: access, count: 1, one_per_pair: true}}
    - {action: roam, target: {share: 0.2}, over: 3s}
    - {action: reauthenticate, target: {share: 0.3}, over: 3s}

windows:
  - {name: faults, from: 5s, until: 100s}
  - {name: after_faults, from: 105s, until: 120s}

require: [P1, P2, P5]
