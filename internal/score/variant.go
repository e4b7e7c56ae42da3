package score

// These switches exist for TestCompareScoringOfPaths.
var (
	// IsPathScoringOff makes every Monitor ignore its samples.
	IsPathScoringOff bool
	// AreReportsOff leaves each choice to the probes of the node that makes it: a device's pings, and an ingress's probes of its routes.
	AreReportsOff bool
)
