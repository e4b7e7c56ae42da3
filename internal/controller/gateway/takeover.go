package gateway

import (
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxBatchLength bounds the circuits of one message, and so one turn of a worker.
const maxBatchLength = 8192

func checkBatch(state *decision.State, length int) error {
	if length > maxBatchLength {
		return apierror.New(apierror.InvalidArgument, "the batch is too large: length=%d limit=%d", length, maxBatchLength)
	}
	return state.CheckLease(lease.Maintain)
}

// adoptCircuits records delegated circuits. The caller holds the ingress's mutex.
func (c *connection) adoptCircuits(state *decision.State, delegate *wirev1.DelegateRequest) (*wirev1.DelegateReply, error) {
	if err := checkBatch(state, len(delegate.Circuits)); err != nil {
		return nil, err
	}
	batch := c.startAdoption(state)
	for _, delegated := range delegate.Circuits {
		if _, err := batch.adoptCircuit(delegated); err != nil {
			return nil, err
		}
	}
	return &wirev1.DelegateReply{Revoke: batch.finish()}, nil
}

// rerouteCircuits adopts circuits and returns new paths for them. The caller holds the ingress's mutex.
func (c *connection) rerouteCircuits(state *decision.State, reroute *wirev1.RerouteRequest) (*wirev1.RerouteReply, error) {
	if err := checkBatch(state, len(reroute.Circuits)); err != nil {
		return nil, err
	}
	batch := c.startAdoption(state)
	tickets := make([][]byte, len(reroute.Circuits))
	for i, entry := range reroute.Circuits {
		authorized, err := batch.adoptCircuit(entry.Circuit)
		if err != nil {
			return nil, err
		}
		if authorized {
			tickets[i] = c.sealRerouteTicket(state, entry, reroute.AvoidLinks)
		}
		if tickets[i] != nil {
			c.gateway.metrics.reroutedCircuits.Add(1)
		}
	}
	return &wirev1.RerouteReply{SealedTickets: tickets, Revoke: batch.finish()}, nil
}

// sealRerouteTicket returns nil if there is no new path.
func (c *connection) sealRerouteTicket(state *decision.State, entry *wirev1.Reroute, avoidLinks []*wirev1.Link) []byte {
	g, current := c.gateway, entry.Circuit.Path
	primary, backup := g.network.Reroute(current, entry.KeepPath, avoidLinks)
	var paths []*wirev1.Path
	switch {
	case primary.IsEmpty() && backup.IsEmpty():
		return nil
	case entry.KeepPath:
		paths = []*wirev1.Path{{Routers: current}, {Routers: backup.Routers()}}
	case backup.IsEmpty():
		paths = []*wirev1.Path{{Routers: primary.Routers()}, {Routers: current}}
	default:
		paths = []*wirev1.Path{{Routers: primary.Routers()}, {Routers: backup.Routers()}, {Routers: current}}
	}
	egress := current[len(current)-1]
	key := g.network.FindTicketKey(ids.Router(egress))
	if key == nil {
		return nil
	}
	return key.Seal(&wirev1.Ticket{
		ControllerId:       uint32(g.id),
		IngressId:          uint32(c.id),
		IngressIncarnation: uint64(c.ingress.table.Incarnation()),
		Sequence:           entry.Circuit.Sequence,
		Epoch:              entry.Circuit.Epoch,
		// A controller that is behind must not lower the index that authorized the circuit.
		Index:             max(state.Snapshot.Index(), entry.Circuit.Access.GetIndex()),
		EgressId:          egress,
		EgressIncarnation: entry.EgressIncarnation,
		Paths:             paths,
		RoundTripUs:       primary.RoundTripUs,
	})
}

// adoption authorizes and records one batch of circuits.
type adoption struct {
	conn        *connection
	state       *decision.State
	checkAccess circuit.AccessCheck
	// initialLength is the size of the table before the batch.
	initialLength int
	revoked       []*wirev1.CircuitEpoch
}

func (c *connection) startAdoption(state *decision.State) adoption {
	return adoption{conn: c, state: state, checkAccess: c.gateway.newAccessCheck(state, c.id), initialLength: c.ingress.table.Len()}
}

func (a *adoption) adoptCircuit(delegated *wirev1.CircuitRecord) (authorized bool, err error) {
	if err := circuit.CheckPath(a.conn.id, delegated.GetPath()); err != nil {
		return false, err
	}
	adopted := circuit.Circuit{Sequence: delegated.Sequence, Epoch: ids.Epoch(delegated.Epoch), Access: decision.DecodeAccess(delegated.Access), Path: delegated.Path}
	if adopted.Access.Client.ID == 0 {
		return false, apierror.New(apierror.InvalidArgument, "the circuit with sequence=%d has no identity_id", adopted.Sequence)
	}
	verdict := a.checkAccess(adopted.Access, ids.Router(adopted.Path[len(adopted.Path)-1]))
	if verdict == decision.Revoked {
		a.revoked = append(a.revoked, &wirev1.CircuitEpoch{Sequence: delegated.Sequence, Epoch: delegated.Epoch})
	} else {
		// The next sweep must know which snapshot last allowed the circuit.
		adopted.Access.Index = max(adopted.Access.Index, a.state.Snapshot.Index())
	}
	return verdict != decision.Revoked, a.conn.ingress.table.Put(&adopted, verdict)
}

// finish accounts for the batch, and returns nil if it revoked nothing.
func (a *adoption) finish() *wirev1.Revoke {
	g, index := a.conn.gateway, a.state.Snapshot.Index()
	if addedCount := a.conn.ingress.table.Len() - a.initialLength; addedCount > 0 {
		g.metrics.delegatedCircuits.Add(uint64(addedCount))
		g.emitAudit(AuditEvent{Kind: AuditTakeover, Router: a.conn.peer.Name, Count: addedCount, Index: index})
	}
	if len(a.revoked) == 0 {
		return nil
	}
	g.countRevocations(a.conn.peer.Name, len(a.revoked), index)
	return &wirev1.Revoke{Index: index, Circuits: a.revoked}
}
