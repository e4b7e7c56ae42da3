version: 1
name: unattended-fire
description: >-
  The east's data center burns with the leader and two more of the five controllers, its transit and
  hosting routers and its hosts. Nobody is awake, and nothing returns. One controller of each region votes.
duration: 26m

topology:
  regions:
    - {name: east, controllers: 3, site_share: 0.6}
    - {name: central, controllers: 1, site_share: 0.2}
    - {name: west, controllers: 1, site_share: 0.2}
  voter_placement: per_region
  leader_region: east
  local_round_trip: 3ms
  round_trips:
    - {between: [east, central], time: 30ms}
    - {between: [central, west], time: 40ms}
    - {between: [east, west], time: 70ms}
  routers: {access: 3700, hosting: 240, transit: 60}
  uplinks: auto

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
    - kind: cold
      group: handhelds
      rate: 667
      lifetimes: [{share: 1, mean: 2s}]
    - {kind: forbidden, group: stations, rate: 20}
  probes: {count: 20000, group: stations, period: 1s}
  readers: {count: 100, period: 1s}
  admin: {write_rate: 20, read_rate: 40, linearizable_read_rate: 20}

faults:
  - at: 30s
    action: power_off
    target: {role: data_center, regions: [east]}
    kills_leader: true
    narration: The east's controllers, transit and hosting routers and hosts die silently. Two of three voters are left.
  - at: 30s
    action: reauthenticate
    target: {share: 0.6}
    over: 60s
    narration: 60% of the devices must log in again within a minute.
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

windows:
  - {name: before_fire, from: 0s, until: 30s}
  - {name: after_fire, from: 30s, until: 26m}

keeps_endpoints: true
require: [P1, P2, P3, P5, F2, F4]
