version: 1
name: whole-region-fire
description: >-
  The whole east dies, with its access routers. Its devices fall back to the other regions
  with their streams, and dial again for each stream whose host died.
duration: 130s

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
  uplinks: auto
  remote_fallback: true

population:
  identities: 300000
  site_skew: 0.6
  groups:
    - {name: stations, share: 0.9}
    # These are idle between connects, so that they can start cold.
    - {name: handhelds, share: 0.1}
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
      redial_within: 30s
    - kind: cold
      group: handhelds
      rate: 667
      lifetimes: [{share: 1, mean: 2s}]
    - {kind: forbidden, group: stations, rate: 20}
  probes: {count: 20000, group: stations, period: 1s}
  readers: {count: 100, period: 1s}
  admin: {write_rate: 20, read_rate: 40, linearizable_read_rate: 20}

faults:
  - at: 20s
    action: power_off
    target: {regions: [east]}
    narration: Every controller, router and host in the east dies silently.

windows:
  - {name: before_fire, from: 0s, until: 20s}
  - {name: after_fire, from: 20s, until: 110s}
  # A stream whose host died is reset within 50 s, and redialed within 30 s more.
  - {name: after_redials, from: 110s, until: 130s, warm_goal: 175ms, cold_goal: 300ms}

keeps_endpoints: true
require: [P1, P2, P3, P5]
