// Package scenarios embeds the scenario that the benchmarks take their configuration from.
package scenarios

import _ "embed"

// RegionFire is the content of the reference scenario.
//
//go:embed region-fire.yaml
var RegionFire []byte
