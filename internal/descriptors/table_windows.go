package descriptors

// GetLimit returns limit, because Windows has no limit of its own.
func GetLimit(limit int) int { return limit }

// ReserveTable does nothing on Windows.
func ReserveTable() {}
