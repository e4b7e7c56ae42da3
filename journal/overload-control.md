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
takes the queue. A timestamp sent through a pipe every 20 ms measures how long a readable descriptor waits. Above 30 ms the budget halves.
The busiest routers lose their inline path first, and the queue's timeouts and per-identity limits then apply to them.

## What the tests found

- Congestion was first measured from when a class's list of lanes became non-empty. A single busy lane empties that list on every turn, so it
  never counted as congested, and a quiet identity behind a noisy one lost 86 of 1,000 logins. It is now measured from the count of requests.

## Known limit

Between the highest rate with p99 under 50 ms and about 1.3 times that, shedding lowers goodput a little instead of raising it: offered
290,000/s, three runs on a slower VM answered 221,000 to 248,000/s.
