package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// A flow keeps its first datagrams for a server's other addresses: at most maxRetainedSize bytes, for retentionTime.
	// That covers the 3 s after which Linux reports a neighbor as unreachable.
	maxRetainedSize = 4 << 10
	retentionTime   = 5 * time.Second
	// unreachableGrace is how long ICMP errors other than a closed port may last for a server that has replied.
	unreachableGrace = 2 * time.Second
	// silenceLimit is how long a flow sends without a reply before it doubts a server that has replied, and resolves its name again.
	silenceLimit = 10 * time.Second
	// promptReplyDelay is negligible beside replyTimeout.
	promptReplyDelay = 100 * time.Millisecond
)

// datagramFlow relays the datagrams of one client. It stays with one address of its target
// until there is evidence against that, and ends when there is evidence against all of them.
type datagramFlow struct {
	backend *Backend
	client  Conn
	caller  string
	target  address.Target
	// ctx ends with the flow.
	ctx    context.Context
	cancel context.CancelFunc
	// socket is written under mutex. close reads it without, since a stalled disk can hold the mutex for seconds.
	socket atomic.Pointer[net.Conn]

	// mutex guards the fields below. Lock order: mutex, then those of the tables.
	mutex sync.Mutex
	// servers holds the target's addresses at resolvedAt. It is nil with Options.Dial.
	servers    []netip.AddrPort
	resolvedAt time.Time
	// unreachable holds the servers that have failed since the last reply.
	unreachable []netip.AddrPort
	// failure is set once no server is left.
	failure error
	// origin is set during a trial, in which socket carries one datagram to another server and origin carries the rest.
	origin *trialOrigin
	// refused is set while the flow awaits ICMP errors on a socket that it has left.
	refused *refusedDatagrams
	// endDirection is set from start until the server's direction has ended.
	endDirection func(err error)
	attempt
}

// trialOrigin is the server that a flow doubts only for its silence. Its reply ends the trial.
type trialOrigin struct {
	socket net.Conn
	attempt
	// held has the datagrams that follow the trial's own, for the server that replies first. After
	// minRepeatDelay, or beyond maxRetainedSize, isReleased is set and socket gets them.
	held       [][]byte
	heldSize   int
	isReleased bool
}

func (o *trialOrigin) releaseHeld() {
	for _, payload := range o.held {
		_, _ = o.socket.Write(slices.Concat(o.header, payload))
	}
	o.held, o.isReleased = nil, true
}

// attempt is a flow's use of one server.
type attempt struct {
	server netip.AddrPort
	// header precedes each datagram.
	header     []byte
	hasReplied bool
	// unansweredSince and unreachableSince date the first datagram and the first ICMP error since the last reply, or are zero.
	unansweredSince, unreachableSince time.Time
	// retained holds all datagrams so far, of retainedSize bytes, or is nil.
	retained     [][]byte
	retainedSize int
}

// openFlow returns a flow with a socket, or the error with which to reject client.
func (b *Backend) openFlow(ctx context.Context, client Conn, target address.Target) (*datagramFlow, error) {
	f := &datagramFlow{backend: b, client: client, caller: client.PeerName(), target: target, resolvedAt: time.Now()}
	f.ctx, f.cancel = context.WithCancel(ctx)
	stopWatching := watchLater(func(stopped <-chan struct{}) {
		select {
		case <-client.Done():
			f.cancel()
		case <-stopped:
		}
	})
	err := f.connectFirst()
	if stopWatching(); err != nil {
		f.cancel()
		return nil, err
	}
	return f, nil
}

func (f *datagramFlow) connectFirst() (err error) {
	history := f.backend.servers
	ranked := []netip.AddrPort{{}}
	if f.backend.options.Dial == nil {
		if f.servers, err = f.backend.resolveServers(f.ctx, f.target); err != nil {
			return newUnreachableError(err)
		}
		ranked = history.rankServers(f.servers)
	}
	if history.getVerdict(ranked[0]) == verdictUnreachable && history.shouldHandOff(f.caller, f.target.Address) {
		refusal := newUnreachableError(fmt.Errorf("an ICMP error has answered each address of %s", f.target.Address))
		refusal.RetryAfter = handoffDelay
		return refusal
	}
	if err := f.connectAny(ranked); err != nil {
		return newUnreachableError(err)
	}
	return nil
}

// resolveServers returns at least one address of target, and only those that the backend may use.
func (b *Backend) resolveServers(ctx context.Context, target address.Target) (servers []netip.AddrPort, err error) {
	hostPort, checkServer := target.Address, func(netip.Addr) error { return nil }
	if b.forwarding != nil {
		if hostPort, checkServer, err = b.forwarding.qualifyDestination(hostPort); err != nil {
			return nil, err
		}
	}
	host, portText, splitError := net.SplitHostPort(hostPort)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if err := errors.Join(splitError, portError); err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	for _, resolved := range addresses {
		ip, _ := netip.AddrFromSlice(resolved.IP)
		server := netip.AddrPortFrom(ip.Unmap().WithZone(resolved.Zone), uint16(port))
		if err = checkServer(server.Addr()); err == nil {
			servers = append(servers, server)
		}
	}
	if len(servers) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("host=%s has no address", host))
	}
	return servers, nil
}

// connectAny replaces the socket with one to the first of servers that has a route. After an error nothing has changed.
func (f *datagramFlow) connectAny(servers []netip.AddrPort) error {
	err := errors.New("no address is left")
	for _, server := range servers {
		if err = f.connect(server); err == nil {
			break
		}
	}
	return err
}

func (f *datagramFlow) connect(server netip.AddrPort) error {
	if origin := f.origin; origin != nil && origin.server == server {
		f.origin = nil
		origin.releaseHeld()
		f.replaceSocket(origin.socket, origin.attempt)
		return nil
	}
	b := f.backend
	socket, err := b.openEvicting(func() (net.Conn, error) {
		return b.flows.leasePort(f.caller, b.options.PortFile, func() (net.Conn, error) { return f.openSocket(server) })
	})
	if err != nil {
		return err
	}
	var header []byte
	if b.options.ProxyProtocol {
		if header, err = formatProxyHeader(b.options.Service, f.client, socket, f.client.PeerAttributes(), 0); err != nil {
			f.closeSocket(socket)
			return err
		}
	}
	enableICMPErrors(socket)
	f.replaceSocket(socket, attempt{server: server, header: header})
	if f.endDirection != nil {
		f.watchReplies(socket)
	}
	return nil
}

// replaceSocket closes the previous socket, unless that is the origin's or awaits ICMP errors.
func (f *datagramFlow) replaceSocket(socket net.Conn, next attempt) {
	f.attempt = next
	if previous := f.socket.Swap(&socket); previous != nil && !f.isOriginSocket(*previous) && !f.isRefusedSocket(*previous) {
		f.closeSocket(*previous)
	}
	if f.ctx.Err() != nil {
		closeConn(socket)
	}
}

func (f *datagramFlow) openSocket(server netip.AddrPort) (net.Conn, error) {
	if dial := f.backend.options.Dial; dial != nil {
		return dialTimed(f.ctx, dial, f.target, connectTimeout)
	}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		if f.backend.forwarding != nil {
			_ = socket.Control(disableBroadcast)
		}
		return errors.Join(resources.CheckHeadroom(socket), prepareOutgoingSocket(socket))
	}}
	return dialer.DialContext(f.ctx, address.UDP, server.String())
}

func (f *datagramFlow) getSocket() net.Conn { return *f.socket.Load() }

func (f *datagramFlow) closeSocket(socket net.Conn) {
	closeConn(socket)
	f.backend.flows.releasePort(socket)
}

// close ends the flow. It is idempotent, and safe for concurrent use.
func (f *datagramFlow) close() {
	f.cancel()
	closeConn(f.getSocket())
}

// releaseSocket must follow openFlow, and the end of a flow that was started.
func (f *datagramFlow) releaseSocket() {
	f.cancel()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closeOrigin()
	f.dropRefused()
	f.closeSocket(f.getSocket())
}

// start copies datagrams both ways until either end has ended, and then calls done. A failed write is a lost datagram.
// Only an unreachable target aborts the client, which tells it so.
func (f *datagramFlow) start(done func(err error)) {
	var (
		endedCount              atomic.Int32
		clientError, replyError error
	)
	endDirection := func(result *error, err error) {
		if *result = err; endedCount.Add(1) == 2 {
			f.backend.flows.remove(f)
			done(errors.Join(clientError, replyError))
		}
	}
	f.backend.flows.add(f)
	f.mutex.Lock()
	f.endDirection = func(err error) { endDirection(&replyError, err) }
	f.watchReplies(f.getSocket())
	f.mutex.Unlock()
	WatchDatagrams(f.client, DatagramHandler{TryHandle: f.trySend, Handle: f.send, HandleError: func(err error) (isDone bool) {
		f.close()
		endDirection(&clientError, err)
		return true
	}})
}

// watchReplies relays the datagrams of socket until that is closed.
func (f *datagramFlow) watchReplies(socket net.Conn) {
	WatchDatagrams(socket, DatagramHandler{
		TryHandle: func(batch *transport.Batch, payload []byte) bool {
			if !f.tryRecordReply(socket) {
				return false
			}
			_, err := TryWrite(batch, f.client, payload)
			return !errors.Is(err, syscall.EAGAIN)
		},
		Handle: func(payload []byte) {
			f.recordReply(socket)
			_, _ = f.client.Write(payload)
		},
		HandleError: func(err error) (isDone bool) { return f.handleReplyError(socket, err) },
	})
}

// handleReplyError ends the flow if socket is its present one, unless err is an ICMP error. err is nil once socket is closed.
func (f *datagramFlow) handleReplyError(socket net.Conn, err error) (isDone bool) {
	f.mutex.Lock()
	if socket != f.getSocket() && f.isRefusedSocket(socket) && isUnreachable(err) {
		defer f.mutex.Unlock()
		f.countRefusals(clearErrorQueue(socket))
		return false
	}
	if socket != f.getSocket() || f.endDirection == nil {
		defer f.mutex.Unlock()
		return f.handleOriginError(socket, err)
	}
	if f.handleICMPError(err) {
		f.mutex.Unlock()
		return false
	}
	endDirection, failure := f.endDirection, f.failure
	f.endDirection = nil
	f.mutex.Unlock()
	if failure != nil {
		Abort(f.client)
	}
	f.client.Close()
	endDirection(cmp.Or(failure, err))
	return true
}

// recordReply returns the flow to socket if that is the origin's. Otherwise only the client's next datagram would end the trial.
func (f *datagramFlow) recordReply(socket net.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isOriginSocket(socket) {
		_ = f.connect(f.origin.server)
	}
	if socket != f.getSocket() {
		return
	}
	f.markAnswered()
	f.keepLease()
	if origin := f.origin; origin != nil {
		held := origin.held
		origin.held = nil
		f.closeOrigin()
		for _, payload := range held {
			f.write(payload)
		}
	}
}

// tryRecordReply is recordReply that reports false where that may block.
func (f *datagramFlow) tryRecordReply(socket net.Conn) bool {
	if !f.mutex.TryLock() {
		return false
	}
	defer f.mutex.Unlock()
	// The datagram that a prompt reply answers has just extended the lease.
	isPrompt := f.origin == nil && time.Since(f.unansweredSince) < promptReplyDelay
	if socket != f.getSocket() || !isPrompt && !f.tryKeepLease() {
		return false
	}
	f.markAnswered()
	return true
}

func (f *datagramFlow) markAnswered() {
	if !f.unansweredSince.IsZero() {
		f.backend.servers.recordVerdict(f.server, verdictReplied)
	}
	f.attempt, f.unreachable = attempt{server: f.server, header: f.header, hasReplied: true}, nil
}

// tryKeepLease reports false where keepLease may block, and during a trial.
func (f *datagramFlow) tryKeepLease() bool {
	return f.origin == nil && f.backend.flows.tryTouch(f, f.getSocket())
}

// keepLease records a datagram. It moves the flow to another port if the present one can no longer be recorded.
func (f *datagramFlow) keepLease() {
	if f.backend.flows.touch(f, f.getSocket()) {
		return
	}
	if err := f.connect(f.server); err != nil {
		f.fail(err)
	}
}

func (f *datagramFlow) fail(cause error) {
	f.failure = cause
	f.close()
}

func (f *datagramFlow) send(payload []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return
	}
	if f.reviewSilence(payload); f.writeToOrigin(payload) {
		return
	}
	f.keepLease()
	f.write(payload)
}

// trySend is send that reports false where that may block.
func (f *datagramFlow) trySend(_ *transport.Batch, payload []byte) (isHandled bool) {
	if !f.mutex.TryLock() {
		return false
	}
	err := error(syscall.EAGAIN)
	if f.ctx.Err() == nil && f.isServerTrusted(f.reviewName()) && f.tryKeepLease() {
		_, err = TryWrite(nil, f.getSocket(), f.prependHeader(payload))
	}
	switch {
	case err == nil:
		f.recordSent(payload)
	case !errors.Is(err, syscall.EAGAIN):
		// The socket reports an ICMP error only once. The mutex keeps later datagrams behind this one.
		go func(payload []byte) {
			defer f.mutex.Unlock()
			if f.handleWriteError(err) {
				f.write(payload)
			}
		}(bytes.Clone(payload))
		return true
	}
	f.mutex.Unlock()
	return err == nil
}

// write sends payload once. A pending ICMP error fails one write without sending its datagram, which is then repeated.
func (f *datagramFlow) write(payload []byte) {
	for range len(f.servers) + 2 {
		_, err := f.getSocket().Write(f.prependHeader(payload))
		if err == nil {
			f.recordSent(payload)
			return
		}
		if !f.handleWriteError(err) {
			return
		}
	}
}

func (f *datagramFlow) handleWriteError(err error) (shouldRepeat bool) {
	if isTransientICMPError(err) {
		clearErrorQueue(f.getSocket())
		return true
	}
	return f.handleICMPError(err)
}

func (f *datagramFlow) prependHeader(payload []byte) []byte {
	if len(f.header) == 0 {
		return payload
	}
	return slices.Concat(f.header, payload)
}

func (f *datagramFlow) recordSent(payload []byte) {
	if f.unansweredSince.IsZero() {
		f.unansweredSince = time.Now()
	}
	f.retainedSize = addRetainedSize(f.retainedSize, payload)
	if f.canRepeatDatagrams() {
		f.retained = append(f.retained, bytes.Clone(payload))
	} else {
		f.retained = nil
	}
}

// addRetainedSize saturates above maxRetainedSize. Each entry also costs a slice header.
func addRetainedSize(size int, payload []byte) int {
	return min(size+len(payload)+32, maxRetainedSize+1)
}

// canRepeatDatagrams reports whether ICMP errors can still show that the server has received nothing of this flow.
func (f *datagramFlow) canRepeatDatagrams() bool {
	isRecent := time.Since(f.unansweredSince) < retentionTime
	return len(f.servers) > 1 && !f.hasReplied && isRecent && f.retainedSize <= maxRetainedSize
}
