# What the fixes of v0.4.1 cost in speed

v0.4.0 (6cda8e4) and the new code ran alternately, three times each, on an otherwise idle machine with 32 cores. The new code also has
the [host's backlog rule](host-backlog.md) and the simplified connect path, so no figure here belongs to one fix. Each `bug-*.md` file has the costs of its own fix.

## Writes and connects (f3af4db)

`BenchmarkWrite` in `internal/controller/consensus` and `BenchmarkConnect` in `sdk`, for 2 s each. Every run is given.

| | v0.4.0 | New |
|---|---|---|
| One writer, objects a second | 399, 374, 378 | 420, 239, 399 |
| 1,000 writers, objects a second | 39,377, 37,097, 27,236 | 39,260, 15,499, 30,319 |
| Transactions of 10,000, objects a second | 277,382, 287,105, 263,232 | 254,283, 169,158, 241,009 |
| A connect, ms | 1.16, 1.12, 1.19 | 1.02, 1.18, 1.03 |
| Allocations for a connect | 144, 143, 144 | 186, 185, 185 |

In the new code's second run, the virtual processors waited 24 s for their host, against 1 to 9 s in the others.
Bulk writes are 13% slower at the median. The hash of each object is the likely cause, but it was not measured alone.

## The data center's fire at a tenth of full size (1bc9887)

`holdfast-sim run scenarios/data-center-fire.yaml --scale 0.1 --seed 41 --leak-timeout 0`. All six runs passed. None failed any of its 300,564 connects, or lost a watched stream.

| | v0.4.0 | New |
|---|---|---|
| A warm connect after the fire, median in ms | 37, 37, 37 | 36, 36, 37 |
| The slowest of those, ms | 1,320, 1,128, 1,343 | 1,136, 1,312, 1,068 |
| The longest pause of a stream whose transit router died, ms | 359, 367, 360 | 370, 361, 368 |
| CPU seconds of the whole run | 3,238, 3,000, 3,002 | 3,116, 3,067, 3,173 |
