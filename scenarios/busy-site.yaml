version: 1
name: busy-site
description: >-
  Downloads and uploads fill every site's 20 Mbit/s line while the region with three of the five
  controllers burns. Connects, echoes and pushes share those lines, and must not notice.
duration: 80s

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
  routers: {access: 6, hosting: 12, transit: 12}
  site_line_mbit: 20
  device_round_trip: 4ms

population:
  identities: 900
  site_skew: 0.6
  groups: [{name: stations, share: 0.8}, {name: handhelds, share: 0.2}]
  hosts: 24
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}
  site_services: 2

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 100, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 2000}
    - {kind: warm, group: stations, rate: 10, at_site: true}
    - {kind: warm, group: stations, rate: 1, reply_bytes: 100000}
    - {kind: warm, group: stations, period: 30s, spread: 5s}
    - {kind: cold, group: handhelds, rate: 5, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 1}
  transfers:
    - {count: 240, group: stations, direction: download, bytes: 4000000}
    - {count: 60, group: stations, direction: upload, bytes: 2000000}
  probes: {count: 120, group: stations, period: 500ms}
  pushes: [{count: 60, group: stations, period: 500ms}]
  readers: {count: 2}
  grants: [{at: 5s}]
  admin: {write_rate: 5, change_rate: 5, read_rate: 10, linearizable_read_rate: 5}

faults:
  - at: 15s
    action: power_off
    target: {role: controller, regions: [east]}
    narration: The three east controllers die silently. Quorum is lost.
  - {at: 15s, action: reauthenticate, target: {share: 0.6}, over: 20s, narration: 60% of the devices log in again over the full lines.}
  - {at: 27s, action: power_off, target: {role: transit, pick: busiest}, narration: The busiest transit router dies silently.}
  - at: 35s
    action: kill
    target: {role: hosting, share: 0.2, one_per_pair: true}
    for: 2s
    narration: A fifth of the hosting routers restart.
  - {at: 45s, action: power_off, target: {role: controller, regions: [central]}, narration: One controller of five is left.}
  - {at: 60s, action: start, narration: Everything returns.}

# A full line adds its queue to each round trip.
windows:
  - {name: before_fire, from: 5s, until: 15s, warm_goal: 400ms, cold_goal: 800ms}
  - {name: after_fire, from: 15s, until: 45s, warm_goal: 400ms, cold_goal: 800ms}
  - {name: one_survivor, from: 45s, until: 60s, warm_goal: 400ms, cold_goal: 800ms}
  - {name: after_return, from: 60s, until: 80s, warm_goal: 400ms, cold_goal: 800ms}

require: [P1, P2, P3, P5, F1, F2]
