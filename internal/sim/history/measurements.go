package history

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Grant is a write that gives an identity access. End is Forever if it was never acknowledged.
type Grant struct {
	Start, End time.Duration
	Identity   ids.Identity
}

// Transfer is one bulk transfer that ended, or that the end of the run cut short with Code 0.
type Transfer struct {
	Start, End time.Duration `history:"coarse"`
	Identity   ids.Identity
	Code       apierror.Code
	// Corrupt means that bytes arrived and failed verification.
	Corrupt bool
	// Ineligible means that the ground truth killed one of its ends or left it no path.
	Ineligible bool
}

// Counter names what a Count counts.
type Counter string

// The counters. A controller also counts each operation that it serves, as RequestPrefix and the operation's name.
const (
	DeviceConnections Counter = "device_connection_attempts"
	HostConnections   Counter = "host_connection_attempts"
	RouterConnections Counter = "router_connection_attempts"
	SocketWrites      Counter = "socket_writes"
	// TransferredBytes counts the verified bytes of transfers, at their receivers.
	TransferredBytes Counter = "transferred_bytes"
	RequestPrefix    Counter = "controller_requests_"
)

// CountInterval is the time that one Count covers.
const CountInterval = time.Second

// Count is one process's events of one kind in the CountInterval from Start.
type Count struct {
	Start   time.Duration `history:"coarse,delta"`
	Counter Counter
	Value   uint64
}

// FinalState is one controller's whole configuration after the traffic has ended.
type FinalState struct {
	Start, End time.Duration
	Controller ids.Controller
	// Code is STALE_REPLICA if the controller lacks an index that the administrators have seen.
	Code          apierror.Code
	Index, Digest uint64
}

// Holder names a kind of node that keeps state for a circuit.
type Holder string

// The holders. Transit and egress routers keep nothing for a circuit.
const (
	HeldByIngress    Holder = "ingress"
	HeldByController Holder = "controller"
	HeldByHost       Holder = "host"
)

// Residue is the number of circuits that one process's nodes still held at At,
// after the devices had closed every stream at ClosedAt.
type Residue struct {
	ClosedAt, At time.Duration
	Process      string
	Holder       Holder
	CircuitCount int
}

// MachineSample sums the time of all of one machine's processors from Start to End.
type MachineSample struct {
	Start, End     time.Duration `history:"coarse,delta"`
	Machine        string
	ProcessorCount int
	// Steal is the time that the hypervisor withheld.
	Busy, Steal time.Duration `history:"coarse"`
	// Kernel is the part of Busy in system calls and interrupts. DiskWait is idle time with a disk request outstanding.
	Kernel, DiskWait time.Duration `history:"coarse"`
	// Shard is the first one on the machine.
	Shard int
}

// Prediction describes the effect of the outage at At, as the cluster predicted it and by the ground truth.
type Prediction struct {
	At                  time.Duration
	Predicted, Expected string
}
