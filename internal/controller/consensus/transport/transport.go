// Package transport carries messages and snapshots between controllers over mutual TLS.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// idleTimeout replaces a connection to a silent peer, which TCP would retry for minutes.
	idleTimeout = 3 * time.Second
	dialTimeout = 2 * time.Second
	redialDelay = 100 * time.Millisecond
	// messageLaneCount counts LANE_CONTROL and LANE_LOG.
	messageLaneCount = 2
	// logQueueLength exceeds the appends that Raft keeps in flight to one peer.
	logQueueLength = 8192
)

// errNotMember means that a certificate of the cluster's CA, or of a removed controller, names a controller whose keys are unknown.
var errNotMember = errors.New("its keys are not in the committed configuration")

// Options configures a Transport. The callbacks run on its goroutines.
type Options struct {
	Credentials      *pki.Credentials
	AdvertiseAddress string
	Network          transport.Network
	Logger           *slog.Logger
	// Joining means that there is no committed state to check peers against.
	// Until FinishJoining, a certificate of the cluster's CA then admits an unknown controller that is not removed.
	Joining bool
	// MinRevision is the least max_revision that a peer may report.
	MinRevision uint32

	Receive func(core.Message)
	// Disconnected reports the end of a peer's control connection.
	Disconnected func(ids.Controller)
	// OpenSnapshot opens the file that a peer of the given cluster epoch may copy.
	OpenSnapshot func(epochTag uint64) (io.ReadCloser, error)
	// BuildProof returns what is shown to every controller, even one that is then refused.
	BuildProof func() *wirev1.MembershipProof
	// ObserveProof receives a controller's proof, with signatures unverified. isMember says that its sender is authenticated.
	ObserveProof func(proof *wirev1.MembershipProof, isMember bool)
}

// Transport keeps two outbound connections to each peer. It is safe for concurrent use.
type Transport struct {
	options     Options
	ctx         context.Context
	credentials atomic.Pointer[pki.Credentials]
	// olderPeerWarning paces the log of refusals for MinRevision.
	olderPeerWarning rate.Sometimes

	// mutex is a leaf in every lock order.
	mutex   sync.Mutex
	joining bool
	links   map[ids.Controller]*link
	// peerDataSeenAt is the last Status of a controller with data, or the start. Both fields matter only while joining. See removal.go.
	peerDataSeenAt        time.Time
	mayHaveUndoneRemovals bool
}

// link is the state for one peer. Cancelling ctx closes its connections in both directions.
type link struct {
	ctx    context.Context
	cancel context.CancelFunc
	// info is immutable except for Address.
	info *wirev1.ControllerInfo
	// announcedAddress is from the peer's last Hello, and relayedAddress from another member. Transport.mutex guards both and info.Address.
	announcedAddress, relayedAddress string
	outbound, inbound                [messageLaneCount]atomic.Pointer[frameConn]
	// logQueue holds the messages of LANE_LOG until they are encoded. Their entries are shared with the log.
	logQueue chan queuedMessage
}

type queuedMessage struct {
	conn    *frameConn
	message core.Message
}

// New returns a Transport that stops when ctx is done.
func New(ctx context.Context, options Options) *Transport {
	t := &Transport{options: options, ctx: ctx, joining: options.Joining, links: make(map[ids.Controller]*link), peerDataSeenAt: time.Now()}
	t.olderPeerWarning.Interval = time.Minute
	t.credentials.Store(options.Credentials)
	if options.Joining {
		for _, address := range options.Credentials.Controllers {
			go t.discoverPeer(address)
		}
	}
	return t
}

// SetCredentials replaces the certificates for later connections.
func (t *Transport) SetCredentials(credentials *pki.Credentials) { t.credentials.Store(credentials) }

// SetPeers replaces the known members, and disconnects those that are gone or have new keys.
func (t *Transport) SetPeers(controllers []*wirev1.ControllerInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, existing := range t.links {
		i := slices.IndexFunc(controllers, func(controller *wirev1.ControllerInfo) bool { return ids.Controller(controller.Id) == id })
		switch {
		case i >= 0 && existing.hasKeys(controllers[i].NodeKey, controllers[i].IssuerKey):
			existing.info.Address = controllers[i].Address
		case !t.joining:
			existing.cancel()
			delete(t.links, id)
		}
	}
	for _, controller := range controllers {
		if t.links[ids.Controller(controller.Id)] == nil && controller.Id != t.options.Credentials.ID {
			t.addLink(controller.CloneVT())
		}
	}
}

// FinishJoining makes the next SetPeers drop every controller that it does not list.
func (t *Transport) FinishJoining() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.joining = false
}

func (l *link) hasKeys(nodeKey, issuerKey []byte) bool {
	return bytes.Equal(l.info.NodeKey, nodeKey) && bytes.Equal(l.info.IssuerKey, issuerKey)
}

// addLink requires mutex.
func (t *Transport) addLink(info *wirev1.ControllerInfo) *link {
	added := &link{info: info, logQueue: make(chan queuedMessage, logQueueLength)}
	added.ctx, added.cancel = context.WithCancel(t.ctx)
	t.links[ids.Controller(info.Id)] = added
	go t.maintainLane(added, peerv1.Lane_LANE_CONTROL)
	go t.maintainLane(added, peerv1.Lane_LANE_LOG)
	go t.drainLogQueue(added)
	return added
}

func (t *Transport) findLink(id ids.Controller) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.links[id]
}

// authenticate returns the link of the controller at the other end of conn.
func (t *Transport) authenticate(conn *tls.Conn) (*link, error) {
	peer, err := pki.ReadPeer(conn.ConnectionState())
	if err != nil {
		return nil, err
	}
	if peer.Role != pki.RoleController || peer.ID == t.options.Credentials.ID {
		return nil, fmt.Errorf("role=%s id=%d is not another controller", peer.Role, peer.ID)
	}
	if _, err := t.credentials.Load().VerifyPeer(conn.ConnectionState()); err != nil {
		return nil, fmt.Errorf("controller_id=%d name=%q: %w: %w", peer.ID, peer.Name, errNotMember, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.links[ids.Controller(peer.ID)]
	switch {
	case found == nil && t.joining && !t.isRemoved(peer.IssuerKey):
		return t.addLink(&wirev1.ControllerInfo{Id: peer.ID, Name: peer.Name, NodeKey: peer.PublicKey, IssuerKey: peer.IssuerKey}), nil
	case found == nil || !found.hasKeys(peer.PublicKey, peer.IssuerKey):
		return nil, fmt.Errorf("controller_id=%d name=%q: %w", peer.ID, peer.Name, errNotMember)
	}
	return found, nil
}

// Send queues message, or drops it if its connection is down or its queue is full. It does not block.
func (t *Transport) Send(message core.Message) {
	receiver := t.findLink(message.Peer)
	if receiver == nil {
		return
	}
	lane := message.Lane()
	switch conn := receiver.outbound[lane].Load(); {
	case conn == nil:
	case lane == peerv1.Lane_LANE_CONTROL:
		t.encodeAndSend(conn, message)
	default:
		select {
		case receiver.logQueue <- queuedMessage{conn, message}:
		default:
		}
	}
}

// drainLogQueue keeps the encoding of entries off the caller of Send. Copying a large
// transaction for every peer can take longer than an election timeout during a garbage collection.
func (t *Transport) drainLogQueue(peer *link) {
	for {
		select {
		case <-peer.ctx.Done():
			return
		case queued := <-peer.logQueue:
			t.encodeAndSend(queued.conn, queued.message)
		}
	}
}

func (t *Transport) encodeAndSend(conn *frameConn, message core.Message) {
	if message.Raft != nil {
		encoded, err := proto.Marshal(message.Raft)
		if err != nil {
			t.options.Logger.Error("encode a Raft message", "error", err)
			return
		}
		message.Body.Body = &peerv1.Message_Raft{Raft: encoded}
	}
	// An error closes the connection, and maintainLane replaces it.
	_ = conn.sendMessage(message.Body)
}
