# Written data was lost at an exit, with status 0 and no message

**Found by** a tester (a model), with real processes.

**How it showed.** 0 of 5 uploads of forked `multiprocessing` workers arrived. With a daemon thread blocked in a write, 122,880 of 2,162,688 bytes arrived.

**Cause.** A forked worker ends by `os._exit`, which runs no hook. The reset of a connection with a write in progress used `Abort`, which the SDK takes for the application's own decision and does not report.

**Fix.** The binding wraps `os._exit`. The exit delivers the complete writes before it resets. A reset that the library decides on, and that discards a complete write, fails the client's close.

**Test.** `TestBindingForPythonMatchesSocket`: `close_in_forked_worker` and `close_before_os_exit`; `test_close_reports_data_that_a_blocked_write_has_cost`.

**Rejected.** `multiprocessing.util.Finalize` runs before a worker's threads are joined, and a plain `os.fork` has no such hook.
