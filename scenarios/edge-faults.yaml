version: 1
name: edge-faults
description: >-
  Without quorum, access and hosting routers crash, lose their disks and change address,
  hosts restart, clocks step and devices roam. Streams must resume.
duration: 90s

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

faults:
  - at: 5s
    action: kill
    target: {role: controller, regions: [east]}
    narration: Quorum is lost, and stays lost until 75 s.
  - {at: 10s, action: roam, target: {share: 0.5}, over: 5s, narration: Half of the devices roam.}
  - {at: 20s, action: kill, target: {role: access, pick: busiest}, for: 3s, disk: empty}
  - {at: 28s, action: power_off, target: {role: access, pick: busiest}, for: 8s}
  - {at: 40s, action: power_off, target: {role: hosting, share: 0.25, one_per_pair: true}, for: 4s, disk: empty}
  - {at: 50s, action: kill, target: {role: transit, pick: busiest}, for: 2s, new_address: true}
  - {at: 56s, action: kill, target: {role: host, count: 1}, for: 2s}
  - {at: 62s, action: step_clock, target: {role: router, share: 0.5}, offset: 24h, for: 20s}
  - {at: 64s, action: step_clock, target: {names: [c4]}, offset: -1h, for: 20s}
  - {at: 66s, action: reauthenticate, over: 5s}
  - {at: 75s, action: start}

windows:
  - {name: roaming, from: 10s, until: 20s}
  - {name: access_crashes, from: 20s, until: 40s}
  - {name: hosting_crashes, from: 40s, until: 62s}
  - {name: clock_steps, from: 62s, until: 75s}

keeps_endpoints: true
require: [P1, P2, P3, P5, F1, F3]
