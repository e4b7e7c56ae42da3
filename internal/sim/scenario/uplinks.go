package scenario

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// Uplinks says which transit routers each other router links to.
type Uplinks struct {
	// IsAuto leaves the choice to the controllers, and excludes Count.
	IsAuto bool
	// Count is a number of random transit routers of the same region.
	Count int
}

// UnmarshalYAML accepts auto or a number.
func (u *Uplinks) UnmarshalYAML(node *yaml.Node) error {
	if u.IsAuto = node.Value == "auto"; u.IsAuto || node.Decode(&u.Count) == nil {
		return nil
	}
	return &yaml.TypeError{Errors: []string{fmt.Sprintf("line %d: topology.uplinks=%q must be auto or a number", node.Line, node.Value)}}
}
