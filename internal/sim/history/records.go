// Package history records what every simulated client sent and got, and what
// the scenario did to the network.
//
// Every time is an offset from the start of the run, which all processes
// share. A Code of 0 means success. Fields tagged coarse are stored at
// Resolution, and fields tagged delta as the difference from the previous record.
// A new field goes last in its record, where older files read as zero.
package history

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Resolution is the precision of coarse fields.
const Resolution = 100 * time.Microsecond

// Forever is the end of a fault that the run never undoes. Sums of it and a
// limit do not overflow.
const Forever = time.Duration(math.MaxInt64 / 4)

// Record is the set of types that a Recorder accepts.
type Record interface {
	Run | Region | Fault | Connect | Login | Lookup | Write | Read | Revocation | Stream | Gap |
		RouterRestart | Ownership | OwnershipViolation | ProcessSample | Incident |
		Grant | Transfer | Count | FinalState | Residue | MachineSample | Prediction | Narration
}

// History is the union of the records of all processes, in no particular order.
type History struct {
	Runs                []Run
	Regions             []Region
	Faults              []Fault
	Connects            []Connect
	Logins              []Login
	Lookups             []Lookup
	Writes              []Write
	Reads               []Read
	Revocations         []Revocation
	Streams             []Stream
	Gaps                []Gap
	RouterRestarts      []RouterRestart
	Ownerships          []Ownership
	OwnershipViolations []OwnershipViolation
	ProcessSamples      []ProcessSample
	Incidents           []Incident
	Grants              []Grant
	Transfers           []Transfer
	Counts              []Count
	FinalStates         []FinalState
	Residues            []Residue
	MachineSamples      []MachineSample
	Predictions         []Prediction
	Narrations          []Narration

	// FileCount counts the files that were loaded.
	FileCount int
	// Truncated lists the files whose Recorder was never closed.
	Truncated []string
}

// Run describes the run. At least one process records it.
type Run struct {
	Scenario string
	Seed     uint64
	Scale    float64
	Duration time.Duration
	// Skew bounds the difference between the clocks of any two processes.
	Skew                     time.Duration
	SessionTTL, MaxIsolation time.Duration
	// FileCount is the number of Recorders in the run. With fewer files the run is void.
	FileCount int
	// RequiredChecks must not be not_run.
	RequiredChecks []string
	Windows        []Window
	Controllers    []Controller
	// RemovesEndpoints means that the scenario is meant to make connects ineligible.
	RemovesEndpoints bool
	IsTicketCacheOff bool
	LatencyGoals     []LatencyGoal
	// Overloads are the windows in which the scenario means to exhaust the processors.
	Overloads []Window
	// HasVoterPerRegion means that one controller of each region votes.
	HasVoterPerRegion bool
}

// IsOverloaded reports whether [from, to] lies within one of Overloads.
func (r *Run) IsOverloaded(from, to time.Duration) bool {
	return slices.ContainsFunc(r.Overloads, func(window Window) bool { return window.Start <= from && to <= window.End })
}

// LatencyGoal bounds the p99.9 time to the first byte in a window. 0 means no goal.
type LatencyGoal struct {
	Window     string
	Warm, Cold time.Duration
}

// Window is a named measurement interval.
type Window struct {
	Name       string
	Start, End time.Duration
}

// Controller is a member at the start of the run.
type Controller struct {
	ID           ids.Controller
	Name, Region string
}

// Region is an inclusive range of the identities whose devices are in one region and shard.
type Region struct {
	Name                        string
	FirstIdentity, LastIdentity ids.Identity
	Shard                       int
}

// FaultKind says what a Fault does.
type FaultKind string

const (
	// FaultKill resets the nodes' connections. They start again at End.
	FaultKill FaultKind = "kill"
	// FaultPowerOff is silent and loses unsynced writes. The nodes start again at End.
	FaultPowerOff FaultKind = "power_off"
	FaultPause    FaultKind = "pause"
	// FaultCut separates the nodes from the peers, in one or both directions.
	FaultCut FaultKind = "cut"
	// FaultDegrade is flapping, loss or delay between the nodes and the peers.
	FaultDegrade FaultKind = "degrade"
	// FaultGray slows routers or hosts, or makes their lines lossy. Each has a healthy alternative.
	FaultGray FaultKind = "gray"
	// FaultDisk is a slow, stalled or full disk.
	FaultDisk FaultKind = "disk"
	// FaultDiskLoss replaces a disk with an empty or old one at Start.
	FaultDiskLoss       FaultKind = "disk_loss"
	FaultClockStep      FaultKind = "clock_step"
	FaultReauthenticate FaultKind = "reauthenticate"
	FaultRoam           FaultKind = "roam"
	// FaultDevicePowerOff breaks no path but those of the devices themselves, whose records are ineligible.
	FaultDevicePowerOff FaultKind = "power_off_devices"
	// FaultRecover is a forced recovery, from the command to its return.
	// Controllers lists the survivors.
	FaultRecover FaultKind = "recover"
)

// Fault is the ground truth about one scenario step. Several processes may
// each record the part that concerns their own nodes.
type Fault struct {
	Kind        FaultKind
	Description string
	Start, End  time.Duration
	Controllers []ids.Controller
	Routers     []ids.Router
	// Transit is set if Routers includes a transit router.
	Transit bool
	// Devices is set if the fault also acts on clients or hosts.
	Devices bool
	// PeerControllers and PeerRouters are the other side of a cut or degradation.
	PeerControllers []ids.Controller
	PeerRouters     []ids.Router
	// DataCenter is set if the target's role is data_center.
	DataCenter bool
	// SparesEndpoints is set for a cut or degradation that leaves each host and each site on the side of its own routers.
	SparesEndpoints bool
	// Hosts are those that a FaultGray acts on.
	Hosts []ids.Identity
}

// Narration is the scenario's own text for what happens at At.
type Narration struct {
	At   time.Duration
	Text string
}

// Access is the scenario's ground truth about a dial.
type Access uint8

const (
	// AccessAllowed connects are the measured traffic.
	AccessAllowed Access = iota
	// AccessForbidden means that no policy ever allowed the dial.
	AccessForbidden
	// AccessRevoked means that a Revocation covers the dial, now or later in the run.
	AccessRevoked
	// AccessGranted means that no policy allows the dial before a Grant.
	AccessGranted
)

// Connect is one attempt to get a first reply byte, retries included.
type Connect struct {
	// Start is the intended start.
	Start time.Duration `history:"coarse,delta"`
	// Lag is the time from Start until the generator began.
	Lag time.Duration `history:"coarse"`
	// Latency is the time from Start to the first reply byte or the failure.
	Latency  time.Duration `history:"coarse"`
	Identity ids.Identity
	Service  ids.Service
	Code     apierror.Code
	Access   Access
	Cold     bool
	// Ineligible means that the ground truth left no live host or no path.
	Ineligible bool
	// WrongReply means that reply bytes arrived and failed verification.
	WrongReply bool
	// RepeatCount counts the simulator's own repeats after OUTCOME_UNKNOWN.
	RepeatCount uint32
	// ConnectionAttempts counts the TCP connections that the device started meanwhile.
	ConnectionAttempts uint32
	// NoController means that none of the device's routers could reach a running controller at Start.
	NoController bool
	// OpenAttempts counts the circuits that the device's SDK requested meanwhile, for this and any other stream.
	OpenAttempts uint32
	// DeadHostRepeatCount counts the repeats that followed an attempt during which a host of the service was down.
	DeadHostRepeatCount uint32
	// LookupLatency is the time that a cold connect took to connect, log in and look up its services.
	LookupLatency time.Duration `history:"coarse"`
	// Host and Path, ingress first, are those of the reply. They are set only if IsSlow.
	Host ids.Identity
	Path []ids.Router
	// HostRoundTrip is the scenario's round trip to the host that replied.
	HostRoundTrip time.Duration `history:"coarse"`
	// LeastRoundTrip is that to the nearest running host, and ControllerRoundTrip, for a cold connect, that to the nearest running controller.
	LeastRoundTrip, ControllerRoundTrip time.Duration `history:"coarse"`
}

// A connect that takes longer than these misses the strictest goal of the reference scenarios.
const (
	SlowWarmLatency = 150 * time.Millisecond
	SlowColdLatency = 250 * time.Millisecond
)

// IsSlow reports whether the connect failed, was repeated or took long.
func (c *Connect) IsSlow() bool {
	return c.Code != 0 || c.RepeatCount > 0 || c.Latency > SlowColdLatency || !c.Cold && c.Latency > SlowWarmLatency
}

// Login is one login, retries included.
type Login struct {
	Start    time.Duration `history:"coarse,delta"`
	Latency  time.Duration `history:"coarse"`
	Identity ids.Identity
	Code     apierror.Code
	Issuer   ids.Controller
	// Lifetime is the token's expiry minus the true time at which it arrived.
	Lifetime time.Duration `history:"coarse"`
	// Forced marks a forced re-authentication.
	Forced bool
	// Ineligible means that the device could reach no router with a live controller.
	Ineligible bool
}

// Lookup is one service view that a device got.
type Lookup struct {
	Start    time.Duration `history:"coarse,delta"`
	Latency  time.Duration `history:"coarse"`
	Identity ids.Identity
	Code     apierror.Code
	Index    uint64 `history:"delta"`
	// CacheDropped means that the device forgot its view and index since its previous Lookup.
	CacheDropped bool
	// WrongView means that the view differs from the ground truth.
	WrongView bool
}

// Write is one attempt to set every key to Value in one transaction.
type Write struct {
	// Client names the sender, which keeps one min_index.
	Client uint32
	// Controller is the only one that was asked, or 0 if the client chose.
	Controller ids.Controller
	Start, End time.Duration `history:"delta"`
	// Keys name configuration objects. A write that no Read observes has none.
	Keys []uint32
	// Value is nonzero and unique in the run. A retry repeats it.
	Value         uint64 `history:"delta"`
	Code          apierror.Code
	Index         uint64 `history:"delta"`
	RegionDurable bool
}

// Read is one administrative read of one snapshot.
type Read struct {
	Client       uint32
	Controller   ids.Controller
	Start, End   time.Duration `history:"delta"`
	Linearizable bool
	Code         apierror.Code
	Index        uint64 `history:"delta"`
	// Entries has every key that the read covered.
	Entries []Entry
}

// Entry is a key's value, or 0 if no Write has set it.
type Entry struct {
	Key   uint32
	Value uint64 `history:"delta"`
}

// Revocation is an acknowledged write that permanently ends an identity's access.
type Revocation struct {
	Start, End time.Duration
	Identity   ids.Identity
	// Service is 0 if the identity itself was deleted or disabled.
	Service ids.Service
}

// Stream is a sequence-checked probe stream, recorded when it ends.
type Stream struct {
	// ID is unique in the run.
	ID         uint64
	Start, End time.Duration `history:"coarse"`
	Identity   ids.Identity
	Service    ids.Service
	// Path is the first circuit's, ingress first.
	Path []ids.Router
	// MessageCount counts the verified replies.
	MessageCount uint64
	// Corrupt means that bytes were lost, repeated, reordered or changed.
	Corrupt bool
	// Code is 0 if the client chose to end the stream.
	Code apierror.Code
	// Ineligible means that the ground truth killed one of its ends or left it no path.
	Ineligible bool
	Kind       StreamKind
	// Uncertainty is how long before End a stream on which the device sends nothing may have failed.
	Uncertainty   time.Duration `history:"coarse"`
	Interruptions []Interruption
	// Host is 0 for a service that a router hosts.
	Host ids.Identity
}

// StreamKind says which end of a stream sends.
type StreamKind uint8

const (
	// StreamEcho has messages from the device, which the host returns.
	StreamEcho StreamKind = iota
	// StreamPush has periodic messages from the host.
	StreamPush
	// StreamIdlePush has one message from the host after each router fault.
	StreamIdlePush
	// StreamIdle has no messages, and is recorded only if it is lost.
	StreamIdle
)

// Position is a router's part in a path.
type Position string

// The positions. A router that is both ingress and egress counts as the ingress.
const (
	Ingress Position = "ingress"
	Transit Position = "transit"
	Egress  Position = "egress"
)

// Interruption is the death of a router on a stream's present path, while the ground truth left another path.
type Interruption struct {
	At       time.Duration
	Position Position
	// Silent means that the router sent no reset.
	Silent bool
	// Gap is the longest wait for a message around At, or Forever if none arrived again.
	Gap time.Duration
}

// GapThreshold is the shortest Gap that is recorded.
const GapThreshold = 200 * time.Millisecond

// Gap runs from when a stream sent a message until its reply arrived, or
// until the stream ended without the reply.
type Gap struct {
	Stream     uint64
	Start, End time.Duration `history:"coarse"`
}

// RouterRestart runs from a hosting router's start to the first verified reply
// through it, or until the scenario stopped waiting for one.
type RouterRestart struct {
	Router     ids.Router
	Start, End time.Duration
	Replied    bool
}

// Ownership sums up one process's ownership events for one controller since
// the previous such record. A record for each circuit would dominate the history.
type Ownership struct {
	At         time.Duration `history:"coarse,delta"`
	Controller ids.Controller
	// Accepted counts the circuits that opened with the controller as their owner.
	Accepted uint32
	// Orphaned counts takeovers that started away from the controller.
	Orphaned uint32
	// Adopted counts takeovers that the controller acknowledged.
	Adopted uint32
	// Obeyed and Rejected count the controller's commands.
	Obeyed, Rejected uint32
	// Switched counts path switches of the controller's circuits.
	Switched uint32
	// LiveChange is the change in the number of live circuits whose last
	// acknowledged owner is the controller.
	LiveChange int32
	// Authorized counts the circuits that opened with a ticket that the controller issued.
	Authorized uint32
}

// OwnershipViolation is a router event that contradicts the circuit's earlier events.
type OwnershipViolation struct {
	At          time.Duration
	Description string
}

// ProcessSample is one reading of a process's resource use.
type ProcessSample struct {
	At      time.Duration `history:"coarse,delta"`
	Process string
	// Controller is 0 for a worker process.
	Controller ids.Controller
	RSSBytes   uint64
	// PeakRSSBytes is the greatest RSS since the process started.
	PeakRSSBytes uint64
	// CPU is cumulative since the process started.
	CPU time.Duration `history:"coarse"`
	// KernelCPU is the part of CPU that system calls took.
	KernelCPU time.Duration `history:"coarse"`
	// RunQueueWait sums the time for which the threads that still exist were runnable and had no processor.
	RunQueueWait time.Duration `history:"coarse"`
}

// Incident is something that the scenario did not call for, such as the crash
// of a node. It fails the run.
type Incident struct {
	At          time.Duration
	Description string
}
