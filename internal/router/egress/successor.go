package egress

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A restarted listener has a new handshake key and binding, which only a controller can put in a ticket. Until one
// does, the egress names it as the successor of the binding that tickets list, and takes that binding's passes for it.

// SetPredecessor makes the terminator with binding the successor of predecessor, which the same key has bound for the same service.
func (e *Egress) SetPredecessor(now clock.Instant, binding, predecessor ids.Binding) {
	bound := e.terminators.Get(binding)
	if bound == nil || predecessor == binding || e.successors[predecessor] == bound {
		return
	}
	e.removeSuccessor(bound)
	bound.predecessor, e.successors[predecessor] = predecessor, bound
	if !e.terminators.Has(predecessor) {
		e.unannouncedExits[predecessor] = true
		e.Timers.ScheduleBy(&e.exitTimer, now.Add(exitNoticeDelay))
	}
}

func (e *Egress) removeSuccessor(bound *terminator) {
	if e.successors[bound.predecessor] == bound {
		delete(e.successors, bound.predecessor)
	}
}

// findSuccessor returns NoListener.successor for binding, or nil.
func (e *Egress) findSuccessor(binding ids.Binding) *wirev1.Successor {
	if bound := e.successors[binding]; bound != nil && bound.presence.Online && !bound.presence.IsDraining {
		return bound.describeSuccessor()
	}
	return nil
}

// FindOnline returns binding if it is offered to new circuits, or else its successor if that is, or else 0.
func (e *Egress) FindOnline(binding ids.Binding) ids.Binding {
	for _, bound := range [...]*terminator{e.terminators.Get(binding), e.successors[binding]} {
		if bound != nil && bound.presence.Online {
			return bound.own.binding
		}
	}
	return 0
}

func (t *terminator) describeSuccessor() *wirev1.Successor {
	return &wirev1.Successor{HandshakeKey: t.presence.HandshakeKey, Proof: t.presence.Proof}
}

// ListLocally returns the terminator with binding as a ticket for this router's own ingress would list it, or nil.
// statement is the content of encoded, from the controller's answer to the bind.
func (e *Egress) ListLocally(binding ids.Binding, encoded []byte, statement *wirev1.ListenerStatement) *wirev1.TicketListener {
	bound := e.terminators.Get(binding)
	signed, err := token.ParseSigned(encoded)
	if bound == nil || err != nil {
		return nil
	}
	issuer := ids.Controller(signed.ControllerId)
	key := e.findPassKey(issuer)
	if key == nil {
		return nil
	}
	presence, config := bound.presence, e.pool.Config()
	pass := token.Pass{Controller: issuer, Ingress: e.Self, Service: ids.Service(presence.ServiceId), Binding: binding, ExpiresAt: time.UnixMilli(statement.ExpiryMs)}
	listed := &wirev1.TicketListener{
		HostId: presence.HostId, HostKeyPrefix: token.KeyPrefix(presence.HostKey), Binding: presence.Binding, Statement: encoded,
		Egresses: []*wirev1.TicketEgress{{RouterId: uint32(e.Self), Pass: key.AppendSealed(nil, pass), NameHash: protocol.HashName(e.Name), Record: &discovery.Record{
			Binding: presence.Binding, EgressId: uint32(e.Self), Incarnation: uint64(e.Incarnation), Version: presence.Version, HostId: presence.HostId,
			IsDraining: presence.IsDraining, IsUnhealthy: presence.IsUnhealthy,
			Liveness: discovery.Live, IsEgressDraining: config.GetDraining(), RegionHash: protocol.HashName(config.GetRegion()),
		}}},
	}
	if statement.Binding != presence.Binding {
		listed.Successor = bound.describeSuccessor()
	}
	return listed
}

// hostedKey identifies a terminator that the router hosts, and its target, across restarts.
type hostedKey struct {
	terminatorID uint32
	targetHash   uint64
}

func (t *terminator) getHostedKey() hostedKey {
	return hostedKey{t.presence.TerminatorId, token.KeyPrefix(t.presence.HostKey)}
}

func (t *terminator) isHosted() bool { return t.presence.HostId == 0 && !t.presence.IsDraining }

// ListHostedBindings returns the binding that tickets list for each terminator that the router hosts.
func (e *Egress) ListHostedBindings() (bindings []*wirev1.HostedBinding) {
	for _, bound := range e.terminators.Select((*terminator).isHosted) {
		key := bound.getHostedKey()
		binding := cmp.Or(e.hostedPredecessors[key], bound.own.binding)
		bindings = append(bindings, &wirev1.HostedBinding{TerminatorId: key.terminatorID, HostKeyPrefix: key.targetHash, Binding: uint64(binding)})
	}
	return bindings
}

// RestoreHostedBindings takes the result of an earlier start's ListHostedBindings. They hold until a controller has heard of this start's.
func (e *Egress) RestoreHostedBindings(now clock.Instant, bindings []*wirev1.HostedBinding) {
	e.hostedPredecessors = map[hostedKey]ids.Binding{}
	for _, saved := range bindings {
		e.hostedPredecessors[hostedKey{saved.TerminatorId, saved.HostKeyPrefix}] = ids.Binding(saved.Binding)
	}
	for _, bound := range e.terminators.Select((*terminator).isHosted) {
		e.inheritHostedBinding(now, bound)
	}
}

func (e *Egress) inheritHostedBinding(now clock.Instant, bound *terminator) {
	if predecessor := e.hostedPredecessors[bound.getHostedKey()]; predecessor != 0 && bound.isHosted() {
		e.SetPredecessor(now, bound.own.binding, predecessor)
	}
}
