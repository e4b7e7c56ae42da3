# Overload control

## Problem

A controller serves 4,000 connections. Under overload it must keep sending Status, keep Raft running, give reroutes, dials, logins and
lookups a share each, and keep one router or identity from starving the rest. Go's scheduler has no priorities, and a backlog that sits in
socket buffers is invisible to the process.

Figures marked "shared" come from a machine with a load average of 30 to 190, and show only large effects. The others come from an idle
32-core AMD EPYC VM. All use `holdfast-sim bench` at scale 1 on 8 cores.

## Options

**1. Every request through a worker pool** (7a23c77). Readers decode and queue. Seven workers take turns over classes and routers, and shed
what has waited too long. A worker yielded after each turn, so that the goroutines writing its replies could run.

- Idle machine: 165,000, 168,000 and 206,000 dials/s.
- Shared machine, offered 150,000/s: 32,000/s answered and the rest failed, while the bare TLS server answered all of them.

My wrong guess was that shedding is cheap. Reading a dial and writing a refusal costs about two thirds of serving it, so once the readers
outran the workers, the controller spent its time reading requests in order to refuse them.

**2. The same without the yield.** 66,000/s answered on the shared machine. The workers had a backlog and still got only 35% of the
controller's processor time. I did not establish whether they waited in the run queue or on the scheduler's mutex.

**3. Cheap requests on the reader's goroutine** (d2c606c, chosen). A dial, release, bind or lookup runs where it was read if its lane is
idle, with no shared lock. Reading can then not outrun serving, and batches grow by themselves as load rises. Logins, reroutes and takeovers
still go to the workers.

- Shared machine, offered 150,000/s: 146,000/s answered.
- Idle machine, together with the two small changes that follow it (see [dial-path.md](dial-path.md)): 235,000 and 236,000/s.

Alone, this would never shed, because its backlog is in the kernel. So each lane has a budget of inline requests per 50 ms, and the rest
takes the queue. A timestamp sent through a pipe every 20 ms measures how long a readable descriptor waits. Above 30 ms the budget halved (but see below).
The busiest routers lose their inline path first, and the queue's timeouts and per-identity limits then apply to them.

## What the tests found

- Congestion was first measured from when a class's list of lanes became non-empty. A single busy lane empties that list on every turn, so it
  never counted as congested, and a quiet identity behind a noisy one lost 86 of 1,000 logins. It is now measured from the count of requests.

## After dials became cheaper

Once an inline dial cost about half of a queued one (25731d8, [dial-path.md](dial-path.md)), losing the budget was a collapse: one slow probe sent
dials to the queue, which made the next probe slower. These are single runs on a shared VM.

| Version | Offered | Answered |
|---|---|---|
| Every dial beyond the budget is queued | 567,000/s | 322,000/s |
| They are queued at a bounded rate, and the rest refused from prepared replies | 539,000/s | 363,000/s |
| | 1,260,000/s | 348,000/s |
| Also, the budget falls only after two probes above 50 ms (6edc5ea, chosen) | 990,000/s | 755,000/s |

Cheap refusals alone gained little, against my expectation. The threshold mattered more: near the highest rate a poll delay of 30 ms is normal,
and a longer delay is what makes batches large. A budget that halves on one probe and grows by an eighth is stable only while fewer than about 15%
of the probes are slow. The price is that overload may now delay consensus and Status by 50 ms instead of 30.

A dial that is refused without the queue is not subject to its limits for one identity, so an identity may now use only a quarter of its
router's inline budget.
