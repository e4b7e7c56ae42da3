package routerapi

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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
	// CertificateName is the name of IdentityID that the router has verified, if the identity does not exist.
	CertificateName string
	Router          string
	// Service and Host are as the device wrote them, and may not exist.
	Service, Host string
	// Count is the number of circuits of a takeover or a revocation.
	Count int
	Index uint64
	Err   error
	// OperationID is as in apiv1.AuditEvent.
	OperationID string
	// HasBadCredentials is set for a denied login that the configuration permits.
	HasBadCredentials bool
	// LostCircuits is set for AuditLostCircuits if the gateway had records, which belong to the receiver. They were open Silence ago.
	LostCircuits *circuit.Table
	Silence      time.Duration
}

// requestOrigin identifies a router's call at every controller. It is zero for a request that no router has relayed.
type requestOrigin struct {
	routerName          string
	incarnation, callID uint64
}

// auditDecision reports logins, renewals, denials, and dials that found no host.
func (g *Gateway) auditDecision(state *decision.State, operation string, device *wirev1.Device, origin requestOrigin, service, host string, err error) {
	event := AuditEvent{Kind: AuditDenial, Operation: operation, Router: origin.routerName, Index: state.Snapshot.Index(), Err: err}
	switch code := apierror.CodeOf(err); {
	case code == 0 && operation == "login":
		event.Kind = AuditLogin
	case code == 0 && operation == "renew":
		event.Kind = AuditRenewal
	case operation == "dial" && IsFailedDial(err):
	case code != apierror.PermissionDenied && code != apierror.Unauthenticated:
		return
	}
	if event.Kind == AuditDenial && origin.callID != 0 {
		event.OperationID = fmt.Sprintf("%x-%d", origin.incarnation, origin.callID)
	}
	event.IdentityID = ids.Identity(device.GetIdentityId())
	identity, _ := state.Snapshot.Identity(event.IdentityID)
	event.Identity, event.Service = identity.Name, strings.Clone(service[:min(len(service), maxAuditedNameLength)])
	event.Host = strings.Clone(host[:min(len(host), maxAuditedNameLength)])
	if name := device.GetName(); identity.Name == "" {
		event.CertificateName = strings.Clone(name[:min(len(name), maxAuditedNameLength)])
	}
	event.HasBadCredentials = err != nil && operation == "login" && identity.HasKey(device.GetPublicKey()) &&
		state.Allows(&decision.Access{Client: decision.NewParty(&identity), Ingress: ids.Router(state.Snapshot.RouterByName(origin.routerName).GetId())})
	g.options.Audit(event)
}

// IsFailedDial reports whether err, the outcome of a dial, says that a permitted caller has found no host.
func IsFailedDial(err error) bool {
	code := apierror.CodeOf(err)
	return code == apierror.NoTerminator || code == apierror.NoPath || code == apierror.NotFound
}

// auditLostCircuits moves the records of router to the audit log. It requires router.mutex.
func (g *Gateway) auditLostCircuits(router *ingress) {
	if router.table != nil && router.table.Len() > 0 {
		g.options.Audit(AuditEvent{
			Kind: AuditLostCircuits, Router: g.options.Store.Current().FormatRouterName(router.id),
			// The router may only be cut off from this controller, so Count, which is of lost events, stays 0.
			Operation:    fmt.Sprintf("the router has left this controller with %d circuits open; if it has crashed, they have no end", router.table.Len()),
			LostCircuits: router.table, Silence: router.measureSilence(g.options.ReadClock()),
		})
		router.table = circuit.NewTable(router.id, router.table.Incarnation())
	}
}

// auditSilentIngresses precedes the loss of all records. A router that is still heard reports its circuits to its next owner.
func (g *Gateway) auditSilentIngresses() {
	for _, router := range g.listIngresses() {
		router.mutex.Lock()
		if conn := router.conn.Load(); conn == nil || g.options.ReadClock().Sub(conn.wire.LastReceived()) > routing.OverdueSilence {
			g.auditLostCircuits(router)
		}
		router.mutex.Unlock()
	}
}

// auditRemovedRouters reports each router that has lost its key while it was silent, because
// it can never report the circuits that it has kept. It belongs to RunTick.
func (g *Gateway) auditRemovedRouters(now clock.Instant) {
	state, previous := g.ReadState(), g.auditedSnapshot
	current := state.Snapshot
	// A controller that catches up passes through removals of long ago.
	if g.auditedSnapshot = current; !state.Status.Ready {
		g.auditedSnapshot = nil
		return
	}
	if previous == nil || previous.Version(apiv1.Kind_KIND_ROUTER) == current.Version(apiv1.Kind_KIND_ROUTER) {
		return
	}
	before, after := previous.Topology(), current.Topology()
	for router := range before.Routers.NotSharedWith(&after.Routers) {
		id := ids.Router(router.Id)
		if len(router.PublicKey) > 0 && !bytes.Equal(router.PublicKey, current.Router(id).GetPublicKey()) && !g.wasHeardAtLastTick(id, now) {
			g.options.Audit(AuditEvent{
				Kind: AuditLostCircuits, Router: router.Name, Index: current.Index(),
				OperationID: fmt.Sprintf("%d-%x", id, protocol.HashName(string(router.PublicKey))),
				Operation:   "the router was deleted or enrolled again while it was disconnected, so any circuits that it had not reported are missing",
			})
		}
	}
}

func (g *Gateway) wasHeardAtLastTick(id ids.Router, now clock.Instant) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.ingresses.Has(id) && g.ingresses.Get(id).measureSilence(now) <= routing.OverdueSilence+2*protocol.StatusInterval
}
