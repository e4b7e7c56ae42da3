version: 1
name: disk-faults
description: >-
  Controllers lose power during bursts of writes, return with empty and old disks, and
  meet slow and full ones. No acknowledged write may be lost, and no connect may notice.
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
  services: [{name: app, count: 48}]
  policies: {count: 12, common_services: 8}

traffic:
  service_skew: 1.1
  connects:
    - {kind: warm, group: stations, rate: 300, lifetimes: [{share: 1, mean: 20s}], initial_circuits: 6000}
    - {kind: cold, group: handhelds, rate: 15, lifetimes: [{share: 1, mean: 1s}]}
    - {kind: forbidden, group: stations, rate: 2}
  probes: {count: 300, group: stations, period: 500ms}
  readers: {count: 4, period: 500ms}
  admin:
    write_rate: 20
    read_rate: 20
    linearizable_read_rate: 10
    bursts: [{at: 9s, over: 2s, writes: 300}, {at: 24s, over: 2s, writes: 300}]

faults:
  - {at: 4s, action: backup}
  - at: 10s
    action: power_off
    target: {role: controller, pick: leader}
    for: 5s
    narration: The leader loses power during a burst of writes.
  - at: 25s
    action: power_off
    target: {role: controller}
    for: 2s
    narration: All five lose power during a burst of writes.
  - at: 40s
    action: kill
    target: {names: [c2]}
    for: 2s
    disk: empty
    narration: One returns with an empty disk, and must rejoin before it votes.
  - at: 55s
    action: kill
    target: {names: [c4]}
    for: 2s
    disk: backup
    narration: One returns with the disk that it had at 4 s.
  - at: 70s
    action: slow_disk
    target: {role: controller, pick: leader}
    delay: 3s
    for: 12s
    narration: Each sync of the leader takes 3 s.
  - at: 90s
    action: full_disk
    target: {names: [c1, c2, c3]}
    for: 10s
    narration: The disks of a majority are full.

windows:
  - {name: power_loss, from: 10s, until: 40s}
  - {name: lost_disks, from: 40s, until: 70s}
  - {name: bad_disks, from: 70s, until: 105s}

keeps_endpoints: true
require: [P1, P2, P5]
