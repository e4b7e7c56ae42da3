package resources

// GetDescriptorLimit returns limit, because Windows has no limit of its own.
func GetDescriptorLimit(limit int) int { return limit }

func growDescriptorTable() {}
