# Recording and judging a run

## Problem

A full-scale run has 3 million connects and 5 million circuits, and its history must stay under 60 MiB. Its processes'
clocks agree only within a bound. A checker that blames the product for the scenario's own faults gets ignored, and one that cannot fail proves nothing.

## Format

Records are stored by column, as varints, with one zstd frame for each column of a 10-second block. Hot times have a resolution of 100 µs.
A synthetic block of 2,500 connects takes 7.0 bytes for each (`TestConnectsStaySmall`), which extrapolates to 20 MiB for 3 million.
The whole history of `region-fire.yaml --scale 0.05` took 1.3 MiB. Repeated 20 times in memory, it was judged and measured in 1.3 s on 2 cores.

Ownership events would not fit: about 16 million of them, each with a random router and sequence. All events of a circuit happen at its ingress,
so each process audits them as they happen against its own table of owners, and records only violations and sums for each 100 ms. The cost
is that this one rule cannot be judged again from a saved history.

## Three-valued ground truth

For each interval between fault boundaries, a controller certainly has quorum, certainly has none, or is unknown. Safety rules
("no write is accepted") use only the certain lack of quorum. Liveness rules ("logins continue") use only a certain lease and certain reachability.
A fault counts for 5 s after it is undone. Every interval is widened by the skew bound, against the checker.

## Porcupine and indexes together

Porcupine checks each key's writes and linearizable reads. It knows nothing of local reads or of transactions across keys. Replies carry log
indexes, so separate rules compare each read with the acknowledged writes at its index. Values are unique, so a write with an unknown
outcome that nobody read can be dropped, and one that was read must precede that read's end. That keeps the search small.

## When a check has run

Token lifetimes are checked on every login, but that does not test P4's ten-minute cutoff. Each check therefore has essential rules. Any rule can fail
the check, and only an essential rule's events can pass it. `TestEveryRuleCanFail` fails if a rule has no violating history.
