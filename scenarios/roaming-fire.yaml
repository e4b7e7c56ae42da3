version: 1
name: roaming-fire
description: >-
  The data center's fire, while stations dial scanners by name. Every scanner hosts one addressable
  service, and moves to the other router of its site twice while there is no quorum.
duration: 200s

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
  routers: {access: 3700, hosting: 240, transit: 60}
  routers_per_site: 2
  uplinks: auto

population:
  identities: 300000
  site_skew: 0.6
  groups:
    - {name: stations, share: 0.6}
    - {name: scanners, share: 0.3}
    # These are idle between connects, so that they can start cold.
    - {name: handhelds, share: 0.1}
  addressable_group: scanners
  hosts: 1200
  services:
    # Each has a host in every region.
    - {name: app, count: 4000, hosts_per_service: 3, routers_per_host: 2}
    - {name: rare, count: 1000, hosts_per_service: 1, routers_per_host: 2, regions: [central, west]}
  policies: {count: 1000, common_services: 50}

traffic:
  service_skew: 1.1
  request_bytes: 256
  reply_bytes: 1024
  connects:
    # 14,333 a second with a mean lifetime of 138.2 s keep 1.98 million circuits live.
    - kind: warm
      group: stations
      rate: 14333
      lifetimes: [{share: 0.7, mean: 5s}, {share: 0.3, mean: 449s}]
      initial_circuits: 1980000
    - kind: cold
      group: handhelds
      rate: 667
      lifetimes: [{share: 1, mean: 2s}]
    - kind: warm
      group: stations
      to_devices: true
      rate: 1500
      lifetimes: [{share: 0.8, mean: 2s}, {share: 0.2, mean: 60s}]
    - {kind: forbidden, group: stations, rate: 20}
  probes: {count: 20000, group: stations, period: 1s}
  readers: {count: 100, period: 1s}
  admin: {write_rate: 20, read_rate: 40, linearizable_read_rate: 20}

faults:
  - at: 30s
    action: power_off
    target: {role: data_center, regions: [east]}
    narration: The east's controllers, transit and hosting routers and hosts die silently. Quorum is lost.
  - at: 30s
    action: reauthenticate
    target: {share: 0.6}
    over: 60s
    narration: 60% of the devices must log in again within a minute.
  - {at: 32s, action: roam, target: {group: scanners}, over: 58s, narration: Every scanner roams.}
  - at: 50s
    action: power_off
    target: {role: transit, pick: busiest}
    narration: The busiest transit router dies silently.
  - at: 55s
    action: power_off
    target: {role: transit, pick: busiest}
    narration: So does the busiest remaining one.
  - at: 60s
    action: kill
    target: {role: hosting, share: 0.2, one_per_pair: true}
    for: 2s
    narration: A fifth of the hosting routers are killed, and start 2 s later.
  - at: 100s
    action: power_off
    target: {role: controller, regions: [central]}
    narration: The central controller dies too. One of five is left.
  - {at: 100s, action: roam, target: {group: scanners}, over: 50s, narration: Every scanner roams again.}
  - at: 160s
    action: start
    narration: Everything returns.

windows:
  - {name: before_fire, from: 0s, until: 30s}
  - {name: after_fire, from: 30s, until: 90s}
  - {name: one_survivor, from: 100s, until: 160s}
  - {name: after_return, from: 160s, until: 200s}

keeps_endpoints: true
require: [P1, P2, P3, P5, F1, F2, F3]
