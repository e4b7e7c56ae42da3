# A busy host uses all of its cores

## Problem

`host` served 5,000 connects a second on one core and 6,500 on four, and shed load while cores were idle. A connect takes the driver's lock 15 times.

## The convoy

Each goroutine of a stream first took the turn of its `driver.Group`, then the driver's lock, and then released the turn. A `sync.Mutex` whose waiter has waited for 1 ms hands
itself over in `Unlock`, and yields the processor to that waiter. So the holder of the driver's lock went to the end of a run queue, and every other processor waited for it.
The readers fell behind, which postpones and shortens the turns of the admission, and the host refused dials with half of its cores idle.

The turn is now released after the lock. On four cores of a saturated machine, with 12,000 connects offered, the host served 7,300 to 7,900 a second, against 3,700 to 4,100.
