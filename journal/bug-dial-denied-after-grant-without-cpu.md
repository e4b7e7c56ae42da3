# A dial just after its grant was denied on a machine without CPU (open)

**Found by** the checker of a recorded load, in 2 of 10 runs that shared 25 cores at a load of 380. One dial in each got `PERMISSION_DENIED` after the write that permits it was acknowledged.
Those runs also had writes refused and streams stalled for seconds with no fault.

**Cause.** Not traced. A denial by a controller that is behind is final if the router does not hear the leader in time, which would fit.

**Not attempted,** and no test shows it.
