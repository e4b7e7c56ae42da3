package gateway

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Values of AuditEvent.Kind.
const (
	AuditLogin      = "login"
	AuditDenial     = "denial"
	AuditTakeover   = "takeover"
	AuditRevocation = "revocation"
	// AuditLostCircuits says that an ingress has gone without reporting the ends of its circuits.
	AuditLostCircuits = "dropped"
	// AuditRenewal concerns the certificate of Identity or, if that is empty, of Router.
	AuditRenewal = "renewal"
)

const maxAuditedNameLength = 256

// AuditEvent leaves empty the fields that do not apply.
type AuditEvent struct {
	Kind string
	// Operation is the request that was allowed or denied.
	Operation string
	Identity  string
	// IdentityID is also set if the identity no longer exists.
	IdentityID ids.Identity
	Router     string
	// Service is as the device wrote it, and may not exist.
	Service string
	// Count is the number of circuits of a takeover or a revocation.
	Count int
	Index uint64
	Err   error
	// HasBadCredentials is set for a denied login that the configuration permits.
	HasBadCredentials bool
}

// auditDecision reports logins, renewals, denials, and dials that found no host.
func (g *Gateway) auditDecision(state *decision.State, operation string, device *wirev1.Device, routerName, service string, err error) {
	event := AuditEvent{Kind: AuditDenial, Operation: operation, Router: routerName, Index: state.Snapshot.Index(), Err: err}
	switch code := apierror.CodeOf(err); {
	case code == 0 && operation == "login":
		event.Kind = AuditLogin
	case code == 0 && operation == "renew":
		event.Kind = AuditRenewal
	case operation == "dial" && (code == apierror.NoTerminator || code == apierror.NoPath):
	case code != apierror.PermissionDenied && code != apierror.Unauthenticated:
		return
	}
	event.IdentityID = ids.Identity(device.GetIdentityId())
	identity, _ := state.Snapshot.Identity(event.IdentityID)
	event.Identity, event.Service = identity.Name, strings.Clone(service[:min(len(service), maxAuditedNameLength)])
	event.HasBadCredentials = err != nil && operation == "login" && identity.HasKey(device.GetPublicKey()) &&
		state.Allows(&decision.Access{Client: decision.NewParty(&identity), Ingress: ids.Router(state.Snapshot.RouterByName(routerName).GetId())})
	g.options.Audit(event)
}

// auditLostCircuits precedes the loss of the records of router, whose mutex it requires.
func (g *Gateway) auditLostCircuits(router *ingress) {
	if router.table != nil && router.table.Len() > 0 {
		g.options.Audit(AuditEvent{
			Kind: AuditLostCircuits, Router: g.options.Store.Current().FormatRouterName(router.id),
			// The router may only be cut off from this controller, so Count, which is of lost events, stays 0.
			Operation: fmt.Sprintf("the router has left this controller with %d circuits open; if it has crashed, they have no end", router.table.Len()),
		})
	}
}
