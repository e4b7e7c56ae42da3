// Package protocol defines what two nodes of the data plane must agree on:
// protocol names, frames, routes, digests, limits and timers.
package protocol

import "github.com/wirrin-logistics/holdfast/internal/ids"

// Protocols are negotiated by ALPN, so one port serves several of them.
const (
	Peer    = "holdfast-peer/1"
	Control = "holdfast-control/2"
	Link    = "holdfast-link/2"
	Edge    = "holdfast-edge/2"
	// Bulk is the second connection of a hop of Link or Edge.
	Bulk = "holdfast-bulk/1"
	// ControlProxy carries a connection of Control through a neighbor.
	ControlProxy = "holdfast-control-proxy/1"
)

const (
	// MaxSegmentSize bounds an end-to-end segment. It has room for the largest UDP datagram.
	MaxSegmentSize = 65<<10 - 512
	// MaxDataFrameSize bounds the payload of every frame other than a FrameMessage.
	MaxDataFrameSize = 65 << 10
	// MaxOpenSize bounds the segment of an open.
	MaxOpenSize = 36 << 10
	// MaxDuplicatedOpenSize bounds the segment of an open that takes both routes.
	MaxDuplicatedOpenSize = 2 << 10
	// MaxUrgentSegmentSize bounds a segment that keeps FlagUrgent at a router.
	MaxUrgentSegmentSize = 256
	// MaxAuditSize bounds the circuits of one Audit or Closed message.
	MaxAuditSize = 1024
)

// FrameType says how to decode a frame's payload.
type FrameType uint8

const (
	// FrameMessage holds the protocol's protobuf envelope.
	FrameMessage FrameType = 1
	// FrameChannel holds a ChannelHeader and a segment, between a device and its ingress.
	FrameChannel FrameType = 2
	// FrameRouted holds a Header and a body, on a link or between an egress and a host.
	FrameRouted FrameType = 3
	// FrameHeartbeat probes a link, or answers a probe.
	FrameHeartbeat FrameType = 4
)

// Flags travel with a frame from end to end. A frame with neither FlagUrgent
// nor FlagBackground is in the data class.
type Flags uint8

const (
	// FlagUrgent selects the signaling class, which overtakes the flow's data.
	FlagUrgent Flags = 1 << iota
	// FlagBackground selects the last class. At each hop the frame may wait
	// MaxBackgroundDelay to share a packet, as FrameRate decides.
	FlagBackground
	// FlagMarked says that the frame was in the longest flow of a standing queue, or see FlagSheddable.
	FlagMarked
	// FlagDatagram lets a scheduler drop the frame once it is stale.
	FlagDatagram
	// FlagRepair marks a copy of what has been sent before, or on the other route. A scheduler
	// drops it once it is stale. Outside an open, it says that the other route left an acknowledgment overdue.
	FlagRepair
	// FlagPing marks a segment that only asks why an acknowledgment is overdue.
	FlagPing
	// FlagSheddable lets a backlogged hop drop the frame. It marks the few that it sends. An egress sets it toward a host.
	FlagSheddable
	// FlagFinal marks a client's close that has nothing left to deliver, as far as the ingress, and the host's
	// acknowledgment of it. The two together end the circuit at the ingress. See Welcome.ends_final_circuits.
	FlagFinal
	// FlagFollowsAttributes marks an open that its ingress has preceded with the caller's attributes. A host creates no stream
	// from it unless that message has arrived. It shares the bit of FlagFinal, which an ingress never passes on.
	FlagFollowsAttributes = FlagFinal
)

// Flow is the key of a scheduler's queues. It is the same in both directions
// of a circuit. The zero value is the connection's own traffic.
type Flow struct {
	Ingress  ids.Router
	Identity ids.Identity
	// Circuit is the circuit's sequence, or its channel on a device's connection.
	Circuit uint64
}

// HashCircuit is the term that a circuit adds to a reconciliation digest.
// It is the SplitMix64 finalizer, and is not cryptographic.
func HashCircuit(sequence uint64) uint64 {
	hash := sequence * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
