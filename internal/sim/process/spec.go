// Package process holds what all the processes of a run share: the Spec that
// they derive everything from, the run's clock, and the messages on the pipes
// between a supervisor and its children.
package process

import (
	"path/filepath"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// Spec is the input of a run. Except for the directories, the pinning and the diagnostic
// settings, it is equal on all shards.
type Spec struct {
	// Scenario is the content of the scenario file.
	Scenario []byte
	Scale    float64
	Seed     uint64

	Layout plan.LayoutOptions
	// Hosts has the address of each shard.
	Hosts      []string
	ListenHost string
	BasePort   int
	// RealDelay turns the built-in round trips off.
	RealDelay bool
	// Skew bounds the difference between the shards' wall clocks.
	Skew time.Duration

	// IsTicketCacheOff makes routers ask a controller for every circuit.
	IsTicketCacheOff bool
	// LeakTimeout is how long the nodes have to release every circuit after the
	// devices have closed their streams. With 0 the streams stay open.
	LeakTimeout time.Duration

	// LatestStart is when set-up must have finished. It is also the zero of the
	// simulated network's clock, because that is needed during set-up.
	LatestStart time.Time
	// StartWhenReady starts the run as soon as set-up finishes. It needs a single shard.
	StartWhenReady bool

	// PinnedCounts has the number of processors that a ROLE has to itself in each region, or a ROLE/REGION in one.
	PinnedCounts map[string]int

	OutputDirectory string
	// DataDirectory holds the data directories of controllers and routers.
	DataDirectory string
	// Profile writes a CPU profile of each process for each window, and a heap profile.
	Profile bool
	Verbose bool
}

// HistoryDirectory returns where the processes record their history.
func (s *Spec) HistoryDirectory() string { return filepath.Join(s.OutputDirectory, "history") }

// LogDirectory returns where the processes log.
func (s *Spec) LogDirectory() string { return filepath.Join(s.OutputDirectory, "logs") }

// ProfileDirectory returns where the processes write their profiles.
func (s *Spec) ProfileDirectory() string { return filepath.Join(s.OutputDirectory, "profiles") }

// Deployment is everything that follows from a Spec. It is immutable.
type Deployment struct {
	Spec      Spec
	Plan      *plan.Plan
	Layout    *plan.Layout
	Addresses *plan.AddressBook
}

// NewDeployment derives the plan, layout and addresses of spec.
func NewDeployment(spec Spec) (*Deployment, error) {
	source, err := scenario.Parse(spec.Scenario)
	if err != nil {
		return nil, err
	}
	d := &Deployment{Spec: spec}
	if d.Plan, err = plan.Build(source, spec.Scale, spec.Seed); err != nil {
		return nil, err
	}
	if d.Layout, err = d.Plan.BuildLayout(spec.Layout); err != nil {
		return nil, err
	}
	if d.Addresses, err = d.Plan.NewAddressBook(d.Layout, spec.Hosts, spec.ListenHost, spec.BasePort); err != nil {
		return nil, err
	}
	return d, nil
}

// GetDataDirectory returns the data directory of a controller or router.
func (d *Deployment) GetDataDirectory(node plan.NodeID) string {
	return filepath.Join(d.Spec.DataDirectory, d.Plan.Nodes[node].Name)
}
