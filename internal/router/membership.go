package router

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// formerDialInterval spaces the connections to a former controller's address.
const formerDialInterval = 5 * time.Second

// maxHintedAddressCount bounds Router.hintedAddresses.
const maxHintedAddressCount = 16

var proofLimits = transport.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20}

// saveControllerAddresses makes the credentials follow the members of config, because the data directory may
// be lost. It keeps an address that was no member's, which may be another route to one. It requires the lock.
func (r *Router) saveControllerAddresses(config *wirev1.RouterConfig) {
	previous := r.memberAddresses
	r.memberAddresses = nil
	for _, member := range config.GetControllers() {
		r.memberAddresses = append(r.memberAddresses, member.Address)
	}
	updated := *r.credentials.Load()
	addresses := slices.DeleteFunc(slices.Clone(updated.Controllers), func(address string) bool {
		return slices.Contains(previous, address) && !slices.Contains(r.memberAddresses, address)
	})
	for _, address := range r.memberAddresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if !slices.Equal(addresses, updated.Controllers) {
		updated.Controllers = addresses
		r.replaceCredentials(&updated)
	}
}

// recordHintedAddresses lets a router find controllers that have all moved while it heard none. It requires the lock.
// A hint grants nothing, because a controller must prove its membership at any address.
func (r *Router) recordHintedAddresses(addresses []string) {
	for _, address := range addresses[:min(len(addresses), maxHintedAddressCount)] {
		if r.controllerDialers[address] == nil && !slices.Contains(r.hintedAddresses, address) {
			r.hintedAddresses = append(r.hintedAddresses, address)
		}
	}
	r.hintedAddresses = r.hintedAddresses[max(0, len(r.hintedAddresses)-maxHintedAddressCount):]
	r.updateControllerDialers()
}

// shouldDialController requires the lock. A former address is dialed to fence its controller after
// a recovery, or while a member is missing, which may have returned to that address. A hinted one is dialed only while no controller answers.
func (r *Router) shouldDialController(address string, dialedAt time.Time) bool {
	if slices.Contains(r.node.Pool.FormerAddresses(), address) {
		return (r.node.Pool.ClusterEpoch() != nil || !r.node.Pool.IsComplete()) && time.Since(dialedAt) >= formerDialInterval
	}
	if !slices.Contains(r.credentials.Load().Controllers, address) {
		return !r.node.Pool.IsAvailable() && time.Since(dialedAt) >= formerDialInterval
	}
	return !r.node.Pool.IsComplete()
}

// checkMembership returns nil if the controller at the other end of secured is a known member. Otherwise it shows that
// controller the cluster epoch, takes its proof of membership for the next connection, and closes secured.
func (r *Router) checkMembership(ctx context.Context, secured *tls.Conn) error {
	peer, err := pki.ReadPeer(secured.ConnectionState())
	var request *wirev1.RouterMessage
	var index uint64
	r.runStep(func(clock.Instant) {
		if pool := r.node.Pool; err == nil && !pool.IsMember(ids.Controller(peer.ID), peer.IssuerKey) {
			request, index = pool.BuildMembershipRequest(), pool.Config().GetIndex()
		}
	})
	if request == nil {
		return nil
	}
	proof, err := requestMembershipProof(ctx, secured, request)
	r.runStep(func(clock.Instant) { r.node.Pool.ObserveMembershipProof(proof) })
	return errors.Join(fmt.Errorf("controller_id=%d is not a member at log index %d", peer.ID, index), err)
}

// sendEpochToFormerController fences an excluded controller at address whose root is retired.
// The receiver is no member, so its reply is discarded.
func (r *Router) sendEpochToFormerController(ctx context.Context, address string) {
	var request *wirev1.RouterMessage
	var issuerKeys [][]byte
	r.runStep(func(clock.Instant) {
		if pool := r.node.Pool; pool.ClusterEpoch() != nil && slices.Contains(pool.FormerAddresses(), address) {
			request, issuerKeys = pool.BuildMembershipRequest(), pool.FormerIssuerKeys()
		}
	})
	if request == nil {
		return
	}
	secured, err := transport.DialTLS(ctx, redialer{r.network}, address, r.credentials.Load().FormerControllerTLS(protocol.Control, issuerKeys))
	if err != nil {
		return
	}
	if _, err := requestMembershipProof(ctx, secured, request); err == nil {
		return
	}
	// A controller that has missed two rotations refuses this router's certificate.
	anonymous := r.credentials.Load().FormerControllerTLS(pki.ProtocolHTTP1, issuerKeys)
	anonymous.GetClientCertificate = nil
	if secured, err := transport.DialTLS(ctx, redialer{r.network}, address, anonymous); err == nil {
		_ = postEpochs(secured, address, request.GetHello().GetWitness())
	}
}

// postEpochs sends report to protocol.EpochPath, waits for the start of the answer, and closes secured.
func postEpochs(secured *tls.Conn, address string, report *wirev1.WitnessReport) error {
	defer secured.Close()
	body, err := report.MarshalVT()
	if err != nil {
		return err
	}
	request := http.Request{
		Method: http.MethodPost, URL: &url.URL{Host: address, Path: protocol.EpochPath},
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	if err := errors.Join(secured.SetDeadline(time.Now().Add(protocol.CloseTimeout)), request.Write(secured)); err != nil {
		return err
	}
	_, err = secured.Read(make([]byte, 1))
	return err
}

// requestMembershipProof closes secured.
func requestMembershipProof(ctx context.Context, secured *tls.Conn, request *wirev1.RouterMessage) (*wirev1.MembershipProof, error) {
	conn := transport.NewConn(secured, proofLimits)
	ctx, cancel := context.WithTimeout(ctx, protocol.CloseTimeout)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	if err := conn.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, request); err != nil {
		return nil, err
	}
	reply := new(wirev1.ControllerMessage)
	frame, err := conn.ReadFrame()
	if err == nil {
		err = frame.DecodeMessage(reply)
	}
	return reply.GetMembership(), err
}
