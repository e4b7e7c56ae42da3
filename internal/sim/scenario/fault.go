package scenario

import (
	"math"
	"slices"
	"time"
)

// Action is what a fault does to its target.
type Action string

const (
	// Kill ends a process. Its peers see resets, and its unsynced writes survive.
	Kill Action = "kill"
	// PowerOff ends a machine. Its peers see silence, and its unsynced writes are lost.
	PowerOff Action = "power_off"
	// Start starts those targets that are down.
	Start Action = "start"
	// Pause freezes a process.
	Pause Action = "pause"
	// Slow lets a process run for only RunningShare of the time, in stalls of MinStall to MaxStall.
	Slow Action = "slow"
	// Resume undoes Pause and Slow.
	Resume Action = "resume"
	// Backup copies a controller's data directory, for a later Start with DiskBackup.
	Backup Action = "backup"
	// Cut drops the traffic between Target and Peer.
	Cut Action = "cut"
	// Flap alternates between Cut and no cut, each for half of Period.
	Flap Action = "flap"
	// Degrade adds Loss and Delay to the traffic between Target and Peer.
	Degrade Action = "degrade"
	// Heal undoes Cut, Flap and Degrade.
	Heal Action = "heal"
	// SlowDisk adds Delay to each sync of a controller's disk.
	SlowDisk Action = "slow_disk"
	// FullDisk fails each write to a controller's disk.
	FullDisk Action = "full_disk"
	// RepairDisk undoes SlowDisk and FullDisk.
	RepairDisk Action = "repair_disk"
	// StepClock adds Offset to the wall clock.
	StepClock Action = "step_clock"
	// Roam moves devices to the next router of their site.
	Roam Action = "roam"
	// Reauthenticate makes devices drop their token and log in again.
	Reauthenticate Action = "reauthenticate"
	// PowerOffDevices ends devices silently. They start again after For, with no session.
	PowerOffDevices Action = "power_off_devices"
	// Recover runs a forced recovery with the targets as the survivors.
	Recover Action = "recover"
)

// Disk is the state of a data directory at a Start.
type Disk string

// The states of a data directory. The zero value means DiskIntact.
const (
	DiskIntact Disk = "intact"
	DiskEmpty  Disk = "empty"
	DiskBackup Disk = "backup"
)

// Role classifies nodes.
type Role string

// The roles. AnyRouter and DataCenter appear only in a Target. As a node, Site stands for all
// the devices of one site. A Target with that role includes the site's routers and host.
const (
	Controller Role = "controller"
	Transit    Role = "transit"
	Hosting    Role = "hosting"
	Access     Role = "access"
	Host       Role = "host"
	AnyRouter  Role = "router"
	Site       Role = "site"
	// DataCenter is the controllers, the transit and hosting routers, and the hosts of those.
	DataCenter Role = "data_center"
)

// IsRouter reports whether nodes of role r are routers.
func (r Role) IsRouter() bool { return r == Transit || r == Hosting || r == Access }

// Pick orders a Target's candidates.
type Pick string

const (
	// PickRandom is the default, and is derived from the seed.
	PickRandom Pick = "random"
	// PickBusiest is measured just before the fault.
	PickBusiest Pick = "busiest"
	// PickLeader prefers the controller that leads just before the fault.
	PickLeader Pick = "leader"
)

// Target selects nodes or, for an action that targets devices, devices. The zero value
// selects all. Names, Role, Regions and Group filter. Share or Count then picks
// among the candidates that the action can affect.
type Target struct {
	Names   []string `yaml:"names"`
	Role    Role     `yaml:"role"`
	Regions []string `yaml:"regions"`
	Group   string   `yaml:"group"`
	Share   float64  `yaml:"share"`
	Count   int      `yaml:"count"`
	Pick    Pick     `yaml:"pick"`
	// OnePerPair leaves running the other routers of the same hosts or site.
	OnePerPair bool `yaml:"one_per_pair"`
	// HasAlternative picks only nodes that outlive the fixed outages, and whose work a healthy node can take over.
	HasAlternative bool `yaml:"has_alternative"`
	// IncludesBusiest first picks the candidate that has the greatest estimated load during any fixed outage.
	IncludesBusiest bool `yaml:"includes_busiest"`
}

// Fault is one timed action.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	Target Target        `yaml:"target"`
	// For undoes the action, on the same nodes, after this time.
	For time.Duration `yaml:"for"`
	// KillsLeader fails the run unless Target includes the controller that leads just before the fault.
	KillsLeader bool `yaml:"kills_leader"`
	// Narration is printed when the fault happens.
	Narration string `yaml:"narration"`

	// Disk and NewAddress apply to Start, and to the start that For implies.
	Disk       Disk `yaml:"disk"`
	NewAddress bool `yaml:"new_address"`
	// Peer is the other side of a network fault. Nil means all other nodes.
	Peer *Target `yaml:"peer"`
	// OneWay affects only what Target sends to Peer.
	OneWay bool          `yaml:"one_way"`
	Period time.Duration `yaml:"period"`
	// Loss is the fraction of packets that are lost.
	Loss   float64       `yaml:"loss"`
	Delay  time.Duration `yaml:"delay"`
	Offset time.Duration `yaml:"offset"`
	// RunningShare, MinStall and MaxStall apply to Slow.
	RunningShare float64       `yaml:"running_share"`
	MinStall     time.Duration `yaml:"min_stall"`
	MaxStall     time.Duration `yaml:"max_stall"`
	// Over spreads an action on devices uniformly over this time.
	Over time.Duration `yaml:"over"`
}

// RandomFaults draws faults from Choices at exponential intervals. Each lasts a
// uniform time from MinDuration to MaxDuration, and is undone by Until.
type RandomFaults struct {
	From        time.Duration `yaml:"from"`
	Until       time.Duration `yaml:"until"`
	MeanGap     time.Duration `yaml:"mean_gap"`
	MinDuration time.Duration `yaml:"min_duration"`
	MaxDuration time.Duration `yaml:"max_duration"`
	Choices     []Fault       `yaml:"choices"`
}

var inverseActions = map[Action]Action{
	Kill: Start, PowerOff: Start, Pause: Resume, Slow: Resume, Cut: Heal, Flap: Heal, Degrade: Heal,
	SlowDisk: RepairDisk, FullDisk: RepairDisk, StepClock: StepClock,
}

// Inverse returns the action that Fault.For schedules, if a has one.
func (a Action) Inverse() (Action, bool) {
	inverse, exists := inverseActions[a]
	return inverse, exists
}

// IsOutage reports whether the targets of a do not run.
func (a Action) IsOutage() bool { return a == Kill || a == PowerOff || a == Pause }

// IsUndo reports whether a only ends earlier faults.
func (a Action) IsUndo() bool { return a == Start || a == Resume || a == Heal || a == RepairDisk }

// IsNetworkFault reports whether a acts on the traffic between Target and Peer.
func (a Action) IsNetworkFault() bool { return a == Cut || a == Flap || a == Degrade }

// TargetsDevices reports whether a acts on devices and not on nodes.
func (a Action) TargetsDevices() bool {
	return a == Roam || a == Reauthenticate || a == PowerOffDevices
}

// TargetsOnlyControllers reports whether a has no meaning for other roles.
func (a Action) TargetsOnlyControllers() bool {
	return a == Backup || a == SlowDisk || a == FullDisk || a == RepairDisk || a == Recover
}

// IsMeasured reports whether the target depends on a measurement during the run.
func (t *Target) IsMeasured() bool { return t.Pick == PickBusiest || t.Pick == PickLeader }

// IsPlanned reports whether the nodes of f are chosen with the plan, and not during the run.
func (f *Fault) IsPlanned() bool { return f.Action == Slow || f.Target.HasAlternative }

// CountNodes returns how many of candidateCount nodes t picks.
func (t *Target) CountNodes(candidateCount int) int {
	switch {
	case t.Count > 0:
		return t.Count
	case t.Share > 0:
		return max(1, int(math.Round(t.Share*float64(candidateCount))))
	case t.IsMeasured():
		return 1
	}
	return candidateCount
}

// ListPossibleFaults returns the timed faults and the choices of the random ones.
func (s *Scenario) ListPossibleFaults() []Fault {
	if s.RandomFaults == nil {
		return s.Faults
	}
	return slices.Concat(s.Faults, s.RandomFaults.Choices)
}

// RemovesEndpoints reports whether the scenario is meant to make connects ineligible.
func (s *Scenario) RemovesEndpoints() bool {
	return !s.KeepsEndpoints && slices.ContainsFunc(s.ListPossibleFaults(), func(fault Fault) bool { return fault.RemovesEndpoints() })
}

// RemovesEndpoints reports whether f is meant to leave some device no path to
// some host. A fault that only tests redundancy does so by accident, if at all.
func (f *Fault) RemovesEndpoints() bool {
	if !slices.Contains([]Action{Kill, PowerOff, Pause, Cut, PowerOffDevices}, f.Action) {
		return false
	}
	actsOnControllers := f.Target.Role == Controller || f.Peer != nil && f.Peer.Role == Controller
	isOneTransitRouter := f.Target.Role == Transit && f.Target.Share == 0 && (f.Target.Count == 1 || f.Target.Count == 0 && f.Target.IsMeasured())
	return !actsOnControllers && !isOneTransitRouter && !f.Target.OnePerPair
}

// FindFirstFaultTime returns the earliest time of any fault, or Duration if there is none.
func (s *Scenario) FindFirstFaultTime() time.Duration {
	first := s.Duration
	for _, fault := range s.Faults {
		first = min(first, fault.At)
	}
	if s.RandomFaults != nil {
		first = min(first, s.RandomFaults.From)
	}
	return first
}
