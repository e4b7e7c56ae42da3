package decision

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxHandshakeKeySize bounds a listener's public key, which a controller does not parse.
const MaxHandshakeKeySize = 128

// ListenerClaim is what a router says about a listener, before any check. It is comparable.
type ListenerClaim struct {
	Service ids.Service
	Binding ids.Binding
	// Host and Proof are zero if Router hosts the configured Terminator, and those two otherwise. HostKey is as in Presence.
	Host         ids.Identity
	Router       ids.Router
	Terminator   uint32
	HostKey      string
	HandshakeKey string
	Proof        string
}

// NewAccess returns the question of whether the listener may serve through egress.
func (c *ListenerClaim) NewAccess(egress ids.Router) Access {
	return Access{Service: c.Service, Egress: egress, Terminator: c.Terminator, Host: Party{ID: c.Host, KeyPrefix: token.KeyPrefix([]byte(c.HostKey))}}
}

// findOwnerKey returns the key from which the binding follows.
func (c *ListenerClaim) findOwnerKey(state *State) []byte {
	if c.Host == 0 {
		return state.Snapshot.Router(c.Router).GetPublicKey()
	}
	return []byte(c.HostKey)
}

// Listener is a claim and the results of its public-key work. It is safe for concurrent use.
type Listener struct {
	ListenerClaim
	// proofCheck sets isProven.
	proofCheck sync.Once
	isProven   bool
	statement  atomic.Pointer[Statement]
}

// SignListener returns the statement for a listener that Check has allowed in state. The error is
// INVALID_ARGUMENT if the host did not make the claim.
func (a *Authority) SignListener(state *State, listener *Listener) (*Statement, error) {
	service := state.Snapshot.Service(listener.Service)
	if !a.verifyListener(state, listener, service.GetName()) {
		return nil, state.NewError(apierror.InvalidArgument, "binding=%x of service %q does not match its keys or its proof", uint64(listener.Binding), service.GetName())
	}
	last := listener.statement.Load()
	statement, err := a.renewStatement(state, last, service, func(key token.SigningKey, expiryMs int64) []byte {
		var hostName string
		if service.Addressable {
			hostName = state.Snapshot.FormatIdentityName(listener.Host)
		}
		return token.Encode(token.SignListenerStatement(key, a.clusterID, &wirev1.ListenerStatement{
			ServiceId:        service.Id,
			ServiceName:      service.Name,
			HostId:           uint32(listener.Host),
			HostName:         hostName,
			RouterId:         uint32(listener.Router),
			Binding:          uint64(listener.Binding),
			HandshakeKey:     []byte(listener.HandshakeKey),
			HostKey:          listener.findOwnerKey(state),
			ExpiryMs:         expiryMs,
			CurrentAtMs:      max(0, expiryMs-state.Limits().ServeLimit().Milliseconds()),
			Index:            state.Snapshot.Index(),
			DestinationsHash: token.HashDestinations(service.Addresses, service.Ports),
			ResumeTimeoutMs:  service.ResumeTimeoutMs,
		}))
	})
	if statement != last {
		listener.statement.Store(statement)
	}
	return statement, err
}

func (a *Authority) verifyListener(state *State, listener *Listener, serviceName string) bool {
	ownerKey := listener.findOwnerKey(state)
	if host, _ := state.Snapshot.Identity(listener.Host); listener.Host != 0 && !bytes.Equal(host.PublicKey[:], ownerKey) {
		return false
	}
	listener.proofCheck.Do(func() {
		handshakeKey := []byte(listener.HandshakeKey)
		hasOwnBinding := len(handshakeKey) <= MaxHandshakeKeySize && protocol.DeriveBinding(ownerKey, handshakeKey) == listener.Binding
		// A router's own listener needs no proof, because its control connection authenticates it.
		listener.isProven = hasOwnBinding &&
			(listener.Host == 0 || token.VerifyListener(ownerKey, a.clusterID, serviceName, listener.Binding, handshakeKey, []byte(listener.Proof)))
	})
	return listener.isProven
}

// AuthorizeBind decides a bind through egress. It needs no lease, and a session only for staff.
func (a *Authority) AuthorizeBind(state *State, egress ids.Router, request *wirev1.BindRequest) (*wirev1.BindReply, error) {
	identity, err := state.AuthorizeDevice(lease.Bind, request.Device, 0)
	if err != nil {
		return nil, err
	}
	host, sessionExpiryMs := a.describeParty(state, &identity, request.Token)
	access := Access{Host: host, Egress: egress, Service: state.findService(request.Service)}
	if err := state.Authorize(&access, request.Service); err != nil {
		return nil, err
	}
	if state.Snapshot.Service(access.Service).GetAddressable() {
		if err := address.CheckHostIdentity(identity.Name); err != nil {
			return nil, state.NewError(apierror.InvalidArgument, "%v", err)
		}
	}
	statement, err := a.SignListener(state, &Listener{ListenerClaim: ListenerClaim{
		Service:      access.Service,
		Binding:      ids.Binding(request.Binding),
		Host:         identity.ID,
		HostKey:      string(request.Device.PublicKey),
		HandshakeKey: string(request.HandshakeKey),
		Proof:        string(request.Proof),
	}})
	if err != nil {
		return nil, err
	}
	return &wirev1.BindReply{
		ServiceId:       uint32(access.Service),
		Index:           state.Snapshot.Index(),
		Statement:       statement.Encoded,
		Addresses:       statement.service.Addresses,
		Ports:           statement.service.Ports,
		RequiresSession: identity.Staff != nil,
		SessionExpiryMs: sessionExpiryMs,
	}, nil
}
