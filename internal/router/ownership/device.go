// Package ownership holds a router's circuit tables. Ingress arbitrates between
// controllers and chooses paths, and Egress admits circuits by ticket.
//
// Both tables are sans-I/O: they use no socket, goroutine or clock, and they
// act in a deterministic order. Neither is safe for concurrent use. Their
// outputs must not block and must not call back into the table before they return.
package ownership

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Endpoint is where a circuit ends: a device's connection, or the router's
// own stream host. Byte slices are valid only during a call.
type Endpoint interface {
	SendSegment(channel uint64, segment []byte)
	SendMessage(message *wirev1.EdgeMessage)
}

// Device is the tables' state for one Endpoint.
type Device struct {
	Endpoint Endpoint
	// ClosedByPeer says that the device's end closed its connection. Set it before DetachDevice.
	ClosedByPeer bool

	// These fields belong to the Ingress.
	dialed        map[uint64]*ingressCircuit
	dialingCount  int
	sessionExpiry clock.Instant

	// These fields belong to the Egress.
	accepted        map[uint64]*egressCircuit
	lastChannel     uint64
	terminatorCount int
	detached        bool
}

// SendClose tells the device that channel is closed.
func (d *Device) SendClose(channel uint64, reason *apiv1.Error) {
	d.Endpoint.SendMessage(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{
		Close: &wirev1.CloseChannel{Channel: channel, Error: reason},
	}})
}

func (d *Device) sendPathChanged(channel uint64) {
	d.Endpoint.SendMessage(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_PathChanged{
		PathChanged: &wirev1.ChannelEvent{Channel: channel},
	}})
}

// access is the comparable form of wirev1.Access.
type access struct {
	identity  ids.Identity
	service   ids.Service
	host      ids.Identity
	keyPrefix uint64
	index     uint64
}

func readAccess(ticket *wirev1.Ticket) access {
	return access{
		identity:  ids.Identity(ticket.IdentityId),
		service:   ids.Service(ticket.ServiceId),
		host:      ids.Identity(ticket.HostId),
		keyPrefix: ticket.IdentityKeyPrefix,
		index:     ticket.Index,
	}
}

func (a access) toProto() *wirev1.Access {
	return &wirev1.Access{
		IdentityId:        uint32(a.identity),
		IdentityKeyPrefix: a.keyPrefix,
		ServiceId:         uint32(a.service),
		HostId:            uint32(a.host),
		Index:             a.index,
	}
}

func newReason(code apierror.Code, message string) *apiv1.Error {
	return &apiv1.Error{Code: apiv1.ErrorCode(code), Message: message}
}

func newLostReason(message string) *apiv1.Error { return newReason(apierror.CircuitLost, message) }

func newRevokedReason(index uint64) *apiv1.Error {
	reason := newReason(apierror.PermissionDenied, "access was revoked")
	reason.Index = index
	return reason
}

func encodeReason(reason *apiv1.Error) []byte {
	// Marshaling scalar fields cannot fail.
	encoded, _ := reason.MarshalVT()
	return encoded
}

func decodeReason(payload []byte) *apiv1.Error {
	if len(payload) == 0 {
		return nil
	}
	reason := new(apiv1.Error)
	if err := reason.UnmarshalVT(payload); err != nil {
		return newLostReason("malformed close frame: " + err.Error())
	}
	return reason
}

// iterateSorted yields the entries of table by ascending key, and skips those
// that are deleted meanwhile.
func iterateSorted[Key cmp.Ordered, Value any](table map[Key]Value) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for _, key := range slices.Sorted(maps.Keys(table)) {
			if value, ok := table[key]; ok && !yield(key, value) {
				return
			}
		}
	}
}
