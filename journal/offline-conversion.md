# Old data is converted once, offline, at one controller

**Problem.** Releases up to v0.4.0 [dropped a conditional write](bugs/conditional-write-lost-in-replay.md), depending on the batches in which they applied the log.
v0.4.1 upgraded one controller at a time, and each replayed its own log under the corrected rule. That restored the write in its old position, which renumbered every later
object and could undo later writes, while controllers of both numberings served. Its repairs (a list of writes in doubt, a reassignment of service IDs, blocks repeated by name,
a barrier before each conditional write) left 15 known bugs. They share one cause: several members decided at different times, from local evidence, and had to agree.

**Rule.** One controller decides, with all stopped, and starts a new cluster epoch. Rolling upgrades start at revision 2.

1. The log is replayed with no write dropped. A write is *droppable* if its `expected_index` exceeds the last accepted write.
2. If there are any, it is replayed again for each likely guess: all droppable writes up to one (a restart), or one alone (a catch-up). If all states have one hash, that is the served state.
3. Otherwise a backup selects among the guesses, or the operator names the dropped writes. The served state keeps its IDs.
4. Each dropped write is appended in the new epoch, whose IDs no replay has used. It loses its condition and the puts that changed nothing.
   The operator decides if a later write changed one of its objects in either replay.
5. The activation of revision 3 follows, and the epoch's first snapshot includes all of it.

## Options

| Option | Why not |
|---|---|
| Require v0.4.1 first | It sends users through those 15 bugs. |
| Read the batches from the records of `raft.log`, as v0.4.1 did | One record can cover two batches, and a checkpoint rewrites the file. That sufficed for a warning, but not to choose IDs. |
| Try every subset of the droppable writes | Exponential. A pipeline that always passes `--expected-index` can leave one after each election. With n of them, the guesses above cost 2n + 1 replays, and `--dropped` covers any other subset. |
| Let the other controllers start with empty directories | That loses their access logs and pending blocks, and nothing would notice that the converted controller lagged. `--join` keeps those files, and compares a fingerprint first. |
| Convert a sole controller automatically, in a new epoch | An old copy from before the cluster grew would then fence the real cluster. A sole controller with equal replays starts in its own epoch instead. |
| Append the activation to a sole controller's log, offline | That invents an entry in a term whose real leader may have written another. Every command now carries revision 2, so the first write activates it. |

## Wrong guesses

- **A backup that matches one guess does not always decide.** The fixture has a backup from before the restart that dropped the write. It matched the replay with no drop, and the first version converted to
  a numbering in which the enrolled scanner had another ID. If writes follow the backup, a restart after it now remains a candidate, so the command asks.
- **Dropped writes are not the only missing ones.** A write that named a dropped object was refused in the served state. Whether its client saw that refusal depends on when the restart came, so the operator always decides it.
- **A state below revision 2 does not always need conversion.** A member that is killed while it joins may hold only its peers' old snapshot. It starts, and stops only if its state is still too old when it would become ready.
- **An operator may run one command at every controller,** as for any other migration. Five controllers then became sole voters of rival epochs, and each acknowledged writes.
  `--source NAME` now names the one to convert, so the same command succeeds at only one.
- **Joining is not an old disk.** Witnesses rightly found that a joined controller had lost its Raft log, and `audit` then warned for good that it had lost records. It keeps its access log, so it now records no gap.

## Old commands and exports

A request of a v0.4.0 command carries no version, and no header that a documented API client must send. Refusing all of them would break those clients. The controller refuses the two writes whose meaning has changed:
provider keys without `replaces_jwks`, and new staff with attributes that do not state `self_enrolled: false`. The text of an old export equals an operator's manifest, so only a new statement tells them apart.
The first version made that field optional. Go programs that used it no longer compiled, and the two releases hashed one request differently, so a retry at another controller was a `CONFLICT`.
The statement is now `Object.has_fixed_attributes`, which the content hash omits. A v0.4.1 controller refuses it as unknown, and the command then repeats the request without it.

A command must also not write to an excluded majority of v0.4.0, which [routers cannot always fence](bugs/retired-root-hides-epoch.md). Asking for the version first would add a round trip to every first write.
`Apply` instead encodes `guard_count` 0, which v0.4.0 refuses as unknown, and which leaves the content hash the same at v0.4.1.
It covers no other call, and no release that ignores unknown fields.

## Tests

`test/formats/testdata/dropped-write` holds three real v0.4.0 controllers that dropped an acknowledged write. `TestConversion` repeats that with real processes.
`TestConvert` has 24 synthetic logs, and `TestInterruptedConversionCanBeRepeated` crashes at each file operation.

By hand, five real controllers of v0.3.0 and of v0.4.0 were converted under their own routers, host and proxy, and an open stream survived. That included converting a lagging controller, the refusal of `--join`, and the undo.
Twelve conditional writes with `--prune`, of which one controller had dropped all, gave seven questions and the served IDs.

## Cost

A cluster older than revision 2 stops its controllers once. A write that was dropped before every controller's last snapshot is still lost, because no log holds it.
If only the converted controller had lost it, `--join` refuses at the others, unless they lag behind it.
