package tunnel

import "time"

// readProcessTime declines, because the cost of a thread's wakeup has not been measured on Windows.
func readProcessTime() (used time.Duration, isSupported bool) { return 0, false }
