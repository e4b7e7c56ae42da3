package routerapi

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router of v0.4.1 has no feed, and opens circuits by a confirmation of each session.

// attachConfirmation completes the answer to a login.
func (r *Request) attachConfirmation(state *decision.State, reply *wirev1.ControllerMessage) {
	if login := reply.GetLogin(); login != nil {
		login.Confirmation = r.conn.gateway.NewConfirmation(state, ids.Identity(r.device.IdentityId), state.ComputeSessionExpiry().UnixMilli())
	}
}

func (c *Connection) confirmSessions(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	g, request := c.gateway, message.GetConfirm()
	if err := cmp.Or(checkBatchLength("sessions", len(request.Sessions), maxSessionCount), state.CheckLease(lease.Dial)); err != nil {
		return nil, err
	}
	reply := &wirev1.ConfirmReply{Index: state.Snapshot.Index(), Sessions: make([]*wirev1.SessionVerdict, len(request.Sessions))}
	remainingSize := maxFrameSize
	for i, check := range request.Sessions {
		confirmation, err := c.confirmSession(state, check)
		if err != nil {
			reply.Sessions[i] = &wirev1.SessionVerdict{Error: apierror.ToProto(state.AddIndex(err))}
			g.auditDecision(state, "confirm", check.Device, requestOrigin{routerName: c.peer.Name}, "", "", err)
			continue
		}
		remainingSize -= len(confirmation.AttributeStatement)
		reply.Sessions[i] = &wirev1.SessionVerdict{Confirmation: confirmation}
	}
	// A confirmation that lists fewer services is still right: the ingress asks about the others. An ID and its hash take under 8 bytes.
	remainingServiceCount := max(0, remainingSize) / 8
	for _, verdict := range reply.Sessions {
		confirmation := verdict.Confirmation
		if confirmation == nil {
			continue
		}
		confirmation.IsComplete = confirmation.IsComplete && len(confirmation.ServiceIds) <= remainingServiceCount
		confirmation.ServiceIds = confirmation.ServiceIds[:min(len(confirmation.ServiceIds), remainingServiceCount)]
		confirmation.ServiceNameHashes = confirmation.ServiceNameHashes[:len(confirmation.ServiceIds)]
		remainingServiceCount -= len(confirmation.ServiceIds)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Confirm{Confirm: reply}}, nil
}

func (c *Connection) confirmSession(state *decision.State, check *wirev1.SessionCheck) (*wirev1.Confirmation, error) {
	if check.Token != "" {
		if err := c.budgets.admit(check.Device.GetIdentityId(), dialBudget, c.gateway.options.ReadClock()); err != nil {
			return nil, err
		}
	}
	confirmation, err := c.gateway.ConfirmSession(state, c.id, check)
	if err == nil && confirmation.AttributeStatement == nil {
		confirmation.AttributeStatement = c.gateway.SignMissedAttributes(state, ids.Identity(check.Device.GetIdentityId()), c.history, check.MinIndex)
	}
	floor := c.gateway.computeIndexFloor(err, check.MinIndex, check.Token)
	return confirmation, cmp.Or(decision.CheckIndex(state.Snapshot, floor), err)
}
