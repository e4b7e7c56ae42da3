package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Start connects to the known controllers.
func (p *Pool) Start() {
	if config := p.options.State.Config(); config != nil {
		p.options.Handler.HandleConfig(config, true)
	}
	p.updateDialers()
}

// updateDialers runs a connection loop for each address in the configuration
// or the credentials, and disconnects removed members.
func (p *Pool) updateDialers() {
	addresses := slices.Clone(p.options.Credentials().Controllers)
	members := p.options.State.Config().GetControllers()
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, address := range addresses {
		if p.dialers[address] == nil {
			ctx, stop := context.WithCancel(p.ctx)
			p.dialers[address] = stop
			go p.maintainConnection(ctx, address)
		}
	}
	for address, stop := range p.dialers {
		if !slices.Contains(addresses, address) {
			stop()
			delete(p.dialers, address)
		}
	}
	for _, current := range p.sessions {
		if len(members) > 0 && p.options.State.FindController(current.id) == nil {
			current.conn.Close()
		}
	}
}

// isRedundant reports whether every member is connected already.
func (p *Pool) isRedundant() bool {
	members := p.options.State.Config().GetControllers()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(members) > 0 && len(p.sessions) >= len(members)
}

func (p *Pool) maintainConnection(ctx context.Context, address string) {
	// A restarted member waits only 2 s for routers to witness its disk.
	backoff := wire.Backoff{Min: 200 * time.Millisecond, Max: time.Second}
	logged := false
	for ; ctx.Err() == nil; backoff.Wait(ctx) {
		if p.isRedundant() {
			continue
		}
		answered, err := p.runSession(ctx, address)
		if answered {
			backoff.Reset()
		}
		if ctx.Err() == nil && (answered || !logged) {
			logged = true
			p.options.Logger.Warn("no connection to controller", "address", address, "error", err)
		}
	}
}

// runSession returns when the connection fails, and whether the controller answered Hello.
func (p *Pool) runSession(ctx context.Context, address string) (answered bool, err error) {
	config := p.options.Credentials().ClientTLS(wire.ProtocolControl, pki.RoleController)
	transport, err := wire.DialTLS(ctx, p.options.Network, address, config)
	if err != nil {
		return false, err
	}
	conn := wire.NewConn(transport, limits)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	identity, err := pki.ReadPeer(transport.ConnectionState())
	if err != nil {
		return false, err
	}
	current, err := p.addSession(conn, identity)
	if err != nil {
		return false, err
	}
	defer p.removeSession(current)
	helloAt := clock.ReadProcessClock()
	p.options.Handler.ReportPresence(current.id)
	var pendingConfig *wirev1.RouterConfig
	// Only a status shows that the controller is of the current cluster epoch.
	trusted := false
	for {
		message := new(wirev1.ControllerMessage)
		if err := conn.ReadMessage(message); err != nil {
			return answered, err
		}
		switch body := message.Body.(type) {
		case *wirev1.ControllerMessage_Status:
			if err := p.handleStatus(current, body.Status, helloAt); err != nil {
				return false, err
			}
			answered, trusted = true, hasClusterEpoch(body.Status)
		case *wirev1.ControllerMessage_Config:
			pendingConfig = body.Config
		case *wirev1.ControllerMessage_Witness:
			p.answerWitnessRequest(current, body.Witness)
		case *wirev1.ControllerMessage_Revoke:
			if trusted {
				p.options.Handler.HandleRevoke(current.id, body.Revoke)
			}
		default:
			if refusal := message.GetError(); refusal != nil && message.RequestId == 0 {
				return false, apierror.FromProto(refusal)
			}
			p.handleReply(current, message)
		}
		if trusted && pendingConfig != nil {
			p.handleConfig(pendingConfig)
			pendingConfig = nil
		}
	}
}

// hasClusterEpoch is false for a member that started with an empty disk.
func hasClusterEpoch(status *wirev1.Status) bool { return status.Ready || status.ClusterEpoch != nil }

func (p *Pool) addSession(conn *wire.Conn, identity pki.Peer) (*session, error) {
	id, state := ids.Controller(identity.ID), p.options.State
	if state.Config() != nil && !bytes.Equal(state.FindController(id).GetIssuerKey(), identity.IssuerKey) {
		return nil, fmt.Errorf("controller %q is not a member at log index %d", identity.Name, state.Config().Index)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.findSession(id) != nil {
		return nil, errors.New("the controller is connected at another address")
	}
	p.sessionCount++
	added := &session{id: id, number: p.sessionCount, conn: conn, preference: rand.Uint64(), requests: map[uint64]pendingRequest{}}
	p.sessions = append(p.sessions, added)
	p.sendLocked(added, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{
		Incarnation: uint64(p.options.Incarnation), Address: p.options.Address,
		Witness: p.buildWitnessReport(id),
	}}}, pendingRequest{})
	return added, nil
}

func (p *Pool) removeSession(removed *session) {
	p.mutex.Lock()
	p.sessions = slices.DeleteFunc(p.sessions, func(other *session) bool { return other == removed })
	requests := removed.requests
	removed.requests = map[uint64]pendingRequest{}
	p.mutex.Unlock()
	// The controller may have stopped, and its last counter is the one that detects an old disk.
	p.options.State.FlushChanges()
	for _, request := range requests {
		request.handle(nil)
	}
}

func (p *Pool) handleStatus(source *session, status *wirev1.Status, helloAt clock.Instant) error {
	now := p.options.Clock.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasClusterEpoch(status) {
		advanced, err := p.options.State.AcceptClusterEpoch(status.ClusterEpoch)
		if err != nil {
			return err
		}
		for _, other := range p.sessions {
			// The next Hello tells a controller of an older epoch to stop.
			if advanced && other != source {
				other.status = nil
				other.conn.Close()
			}
		}
	}
	p.options.State.RecordDiskCounter(source.id, status.DiskCounter)
	p.witness.ObserveStatus(source.id, status, now)
	if source.minLatency == 0 {
		source.recordLatency(clock.ReadProcessClock().Sub(helloAt))
		p.options.Logger.Info("connected to controller", "controller_id", source.id, "log_index", status.Index)
	}
	source.status = status
	if status.Beacon != nil && (source.isFresh() || !p.beaconIsFresh || now.Sub(p.beaconReceivedAt) > suspectTimeout) {
		p.beacon, p.beaconReceivedAt, p.beaconIsFresh = status.Beacon, now, source.isFresh()
		p.receivedTimeMs = status.Beacon.TimeMs + status.BeaconAgeMs
	}
	return nil
}

func (p *Pool) handleConfig(config *wirev1.RouterConfig) {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	isCurrent := p.options.State.AcceptConfig(config)
	p.options.Handler.HandleConfig(config, isCurrent)
	if isCurrent {
		p.updateDialers()
	}
}

// buildWitnessReport requires mutex.
func (p *Pool) buildWitnessReport(receiver ids.Controller) *wirev1.WitnessReport {
	state := p.options.State
	return p.witness.BuildReport(receiver, state.ClusterEpoch(), state.FindDiskCounter(receiver), p.options.Clock.Now())
}

func (p *Pool) answerWitnessRequest(source *session, request *wirev1.WitnessRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := p.buildWitnessReport(source.id)
	report.Nonce = request.GetNonce()
	p.sendLocked(source, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Witness{Witness: report}}, pendingRequest{})
}

func (p *Pool) handleReply(source *session, reply *wirev1.ControllerMessage) {
	p.mutex.Lock()
	request, found := source.requests[reply.RequestId]
	delete(source.requests, reply.RequestId)
	if request.timed {
		source.recordLatency(clock.ReadProcessClock().Sub(request.sentAt))
	}
	p.mutex.Unlock()
	if found {
		request.handle(reply)
	}
}
