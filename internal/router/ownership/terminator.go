package ownership

import (
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxTerminatorCount is the limit for one device.
const maxTerminatorCount = 1 << 14

type terminator struct {
	device   *Device
	presence *wirev1.Presence
	// index is the log index that authorized the bind.
	index uint64
}

// Bind brings a terminator online. The same host may move a binding to a new
// connection before the router notices that the old one is dead.
func (t *Egress) Bind(device *Device, presence *wirev1.Presence, index uint64) error {
	binding := ids.Binding(presence.Binding)
	if device.detached {
		return apierror.New(apierror.Unavailable, "the host has disconnected")
	}
	if device.terminatorCount >= maxTerminatorCount {
		return apierror.New(apierror.InvalidArgument, "the host has reached the limit of %d terminators", maxTerminatorCount)
	}
	if previous := t.terminators[binding]; previous != nil {
		if previous.presence.HostId != presence.HostId {
			return apierror.New(apierror.Conflict, "binding %x belongs to another host", presence.Binding)
		}
		t.Unbind(previous.device, binding)
	}
	presence.Online = true
	t.terminators[binding] = &terminator{device: device, presence: presence, index: index}
	device.terminatorCount++
	t.output.AnnouncePresence(presence)
	return nil
}

// Unbind withdraws a terminator of device and leaves its circuits open.
func (t *Egress) Unbind(device *Device, binding ids.Binding) {
	found := t.terminators[binding]
	if found == nil || found.device != device {
		return
	}
	delete(t.terminators, binding)
	device.terminatorCount--
	offline := found.presence.CloneVT()
	offline.Online = false
	t.output.AnnouncePresence(offline)
}

// ListPresence returns the online terminators. The caller must not modify them.
func (t *Egress) ListPresence() []*wirev1.Presence {
	var result []*wirev1.Presence
	for _, terminator := range iterateSorted(t.terminators) {
		result = append(result, terminator.presence)
	}
	return result
}

func (t *terminator) access() access {
	result := access{service: ids.Service(t.presence.ServiceId), host: ids.Identity(t.presence.HostId), index: t.index}
	if len(t.presence.HostKey) >= 8 {
		result.keyPrefix = binary.BigEndian.Uint64(t.presence.HostKey)
	}
	return result
}

// ListAccesses returns, in no particular order, the distinct decisions that the
// circuits and the hosts' terminators rest on, each at its greatest index.
func (t *Egress) ListAccesses() []*wirev1.Access {
	indexes := map[access]uint64{}
	add := func(decision access) {
		index := decision.index
		decision.index = 0
		indexes[decision] = max(indexes[decision], index)
	}
	for _, peer := range t.ingresses {
		for _, circuit := range peer.circuits {
			add(circuit.access)
		}
	}
	for _, terminator := range t.terminators {
		if terminator.presence.HostId != 0 {
			add(terminator.access())
		}
	}
	result := make([]*wirev1.Access, 0, len(indexes))
	for decision, index := range indexes {
		decision.index = index
		result = append(result, decision.toProto())
	}
	return result
}

// RevokeAccesses ends what rests on the decisions that a controller denied at
// index, except what was authorized at a greater index.
func (t *Egress) RevokeAccesses(denied []*wirev1.Access, index uint64) {
	limits := map[access]uint64{}
	for _, entry := range denied {
		key := access{identity: ids.Identity(entry.IdentityId), service: ids.Service(entry.ServiceId), host: ids.Identity(entry.HostId), keyPrefix: entry.IdentityKeyPrefix}
		// A controller that is behind entry.Index denies only a blocked identity.
		limits[key] = max(index, entry.Index)
	}
	isRevoked := func(decision access) bool {
		authorizedAt := decision.index
		decision.index = 0
		limit, found := limits[decision]
		return found && authorizedAt <= limit
	}
	var revoked []*egressCircuit
	for _, peer := range t.ingresses {
		for _, circuit := range peer.circuits {
			if isRevoked(circuit.access) {
				revoked = append(revoked, circuit)
			}
		}
	}
	t.abortCircuits(revoked, newRevokedReason(index))
	for binding, terminator := range iterateSorted(t.terminators) {
		if isRevoked(terminator.access()) {
			t.Unbind(terminator.device, binding)
			terminator.device.Endpoint.SendMessage(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Unbound{Unbound: &wirev1.Unbind{Binding: uint64(binding)}}})
		}
	}
}
