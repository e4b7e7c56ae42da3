package names

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// Each gateway connects to each other one, with mutual TLS. The server sends a line with its layout, all of its entries
// and then each new one. An empty line follows each batch, and says that the client has everything so far.
const (
	protocolName = "holdfast-names/1"
	// connectTimeout bounds the TCP connect, and again the handshake.
	connectTimeout    = 2 * time.Second
	retryInterval     = time.Second
	heartbeatInterval = 5 * time.Second
	idleTimeout       = 3 * heartbeatInterval
	// maxBatchSize bounds the entries of one write, each of which has idleTimeout.
	maxBatchSize = 1024
	// maxEntries bounds the table. It leaves room for entries from before the join.
	maxEntries = 4 * maxNames
)

// Transport connects a gateway to the others of its Group.
type Transport struct {
	// Listener has Group.Port.
	Listener net.Listener
	// Dial connects to an IP:PORT.
	Dial func(ctx context.Context, hostPort string) (net.Conn, error)
	// LoadCredentials returns the gateway's current credentials.
	LoadCredentials func() (*pki.Credentials, error)
}

// Replicate exchanges entries with the other gateways until ctx ends, and then closes transport.Listener.
func (t *Table) Replicate(ctx context.Context, transport Transport) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, peer := range t.options.Group.listPeers() {
		tasks.Go(func() { t.followPeer(ctx, transport, peer) })
	}
	context.AfterFunc(ctx, func() { transport.Listener.Close() })
	go t.followRoots(ctx, transport)
	t.acceptPeers(ctx, transport, &tasks)
}

// followRoots ends the connections under a root that the gateway no longer trusts.
func (t *Table) followRoots(ctx context.Context, transport Transport) {
	for ; ctx.Err() == nil; sleep(ctx, heartbeatInterval) {
		if credentials, err := transport.LoadCredentials(); err == nil {
			t.peerMonitor.SetRoots(credentials.Roots)
		}
	}
}

// acceptPeers serves a bounded number of connections for each listed address, and none for any other.
func (t *Table) acceptPeers(ctx context.Context, transport Transport, tasks *sync.WaitGroup) {
	slots := map[netip.Addr]chan struct{}{}
	for _, peer := range t.options.Group.listPeers() {
		slots[peer.Address.Addr().WithZone("")] = make(chan struct{}, maxGateways)
	}
	warning := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		conn, err := transport.Listener.Accept()
		if err != nil {
			sleep(ctx, retryInterval)
			continue
		}
		remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
		slot := slots[remote.Addr().Unmap().WithZone("")]
		select {
		case slot <- struct{}{}:
			tasks.Go(func() {
				defer func() { <-slot }()
				// The client logs the failure.
				_ = t.servePeer(ctx, transport, conn)
			})
		default:
			conn.Close()
			warning.Do(func() {
				t.options.Logger.Warn("refusing a connection for the table of names", "source", remote.Addr(), "is_in_gateways", slot != nil)
			})
		}
	}
}

func (t *Table) servePeer(ctx context.Context, transport Transport, conn net.Conn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	credentials, err := transport.LoadCredentials()
	if err != nil {
		return err
	}
	secured := tls.Server(conn, credentials.ServerTLS(protocolName))
	if err := authenticate(secured, credentials, t.options.Group.listIdentities()); err != nil {
		return err
	}
	defer t.peerMonitor.Watch(secured.ConnectionState(), func() { conn.Close() })()
	lines := []byte(t.options.Group.describeLayout(t.options.Range) + "\n")
	for sentCount := 0; ctx.Err() == nil; lines = lines[:0] {
		unsent, saved := t.listSavedEntries(sentCount)
		batch := unsent[:min(len(unsent), maxBatchSize)]
		for _, current := range batch {
			lines = current.appendLine(lines)
		}
		sentCount += len(batch)
		isComplete := len(batch) == len(unsent)
		if isComplete {
			lines = append(lines, '\n')
		}
		_ = conn.SetDeadline(time.Now().Add(idleTimeout))
		if _, err := secured.Write(lines); err != nil {
			return err
		}
		if isComplete {
			select {
			case <-saved:
			case <-ctx.Done():
			case <-time.After(heartbeatInterval):
			}
		}
	}
	return nil
}

// listSavedEntries returns the entries from index start on, and a channel that is closed when there are more.
// It omits the unsaved ones, which this table would allocate again after a crash.
func (t *Table) listSavedEntries(start int) ([]entry, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[start:t.savedCount], t.saved
}

// authenticate completes the handshake, and returns an error unless the peer has one of identities.
func authenticate(conn *tls.Conn, credentials *pki.Credentials, identities []string) error {
	_ = conn.SetDeadline(time.Now().Add(connectTimeout))
	if err := conn.Handshake(); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	peer, err := credentials.VerifyPeer(conn.ConnectionState())
	if err == nil && (peer.Role != pki.RoleIdentity || !slices.Contains(identities, peer.Name)) {
		return fmt.Errorf("the peer has role=%q name=%q, expected one of identities=%q", peer.Role, peer.Name, identities)
	}
	return err
}

// followPeer logs when it starts and stops to get the entries of peer.
func (t *Table) followPeer(ctx context.Context, transport Transport, peer Gateway) {
	logger := t.options.Logger.With("gateway", peer.Identity, "address", peer.Address)
	warning := &rate.Sometimes{Interval: time.Minute}
	for ; ctx.Err() == nil; sleep(ctx, retryInterval) {
		result, err := t.copyFromPeer(ctx, transport, peer, sync.OnceFunc(func() {
			t.recordOutcome(peer, outcomeCopied)
			logger.Info("copied the names of another gateway")
			warning = &rate.Sometimes{Interval: time.Minute}
		}))
		if ctx.Err() == nil {
			t.recordOutcome(peer, result)
			warning.Do(func() { logger.Warn("cannot copy the names of another gateway", "error", err) })
		}
	}
}

// copyFromPeer returns when the connection fails. It calls onComplete after each complete batch.
func (t *Table) copyFromPeer(ctx context.Context, transport Transport, peer Gateway, onComplete func()) (outcome, error) {
	credentials, err := transport.LoadCredentials()
	if err != nil {
		return outcomeFailed, err
	}
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := transport.Dial(dialContext, peer.Address.String())
	if err != nil {
		return outcomeAbsent, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	secured := tls.Client(conn, credentials.ClientTLS(protocolName, pki.RoleIdentity))
	if err := authenticate(secured, credentials, []string{peer.Identity}); err != nil {
		return classifyFailure(err), err
	}
	defer t.peerMonitor.Watch(secured.ConnectionState(), func() { conn.Close() })()
	reader := lineReader{secured, bufio.NewReader(secured)}
	layout, err := reader.readLine()
	if classifyFailure(err) == outcomeRejected {
		return outcomeRejected, errors.New("it has closed the connection: check that its --gateways lists this gateway")
	} else if err != nil {
		return outcomeFailed, err
	}
	if expected := t.options.Group.describeLayout(t.options.Range); layout != expected {
		return outcomeRejected, fmt.Errorf("it has %s, expected %s", layout, expected)
	}
	return outcomeFailed, t.readEntries(reader, onComplete)
}

// classifyFailure takes an error before the layout has arrived. A gateway closes the connection of one that it does not list.
func classifyFailure(err error) outcome {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return outcomeRejected
	}
	return outcomeFailed
}

type lineReader struct {
	conn   net.Conn
	buffer *bufio.Reader
}

// readLine fails for a line without its end, which would hold a truncated name.
func (r lineReader) readLine() (string, error) {
	_ = r.conn.SetDeadline(time.Now().Add(idleTimeout))
	line, err := r.buffer.ReadSlice('\n')
	if err != nil {
		return "", err
	}
	return string(line[:len(line)-1]), nil
}

func (t *Table) readEntries(reader lineReader, onComplete func()) error {
	for {
		line, err := reader.readLine()
		if err != nil {
			return err
		}
		if line == "" {
			onComplete()
			t.Save()
		} else if err := t.mergeLine(line); err != nil {
			return err
		}
	}
}

func (t *Table) mergeLine(line string) error {
	received, isEntry := parseEntry(line)
	if !isEntry {
		return fmt.Errorf("it sent line=%q, expected an address and a name", line)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= maxEntries && t.isFree(received.ip) {
		return fmt.Errorf("the table has reached max_entries=%d", maxEntries)
	}
	if t.options.Range.Contains(received.ip) {
		t.merge(received)
	}
	return nil
}

// recordOutcome gives the listed names their addresses once the table may allocate.
func (t *Table) recordOutcome(peer Gateway, result outcome) {
	t.mutex.Lock()
	hadTriedAll, couldAllocate := t.membership.hasTriedAll(), t.membership.checkJoined() == nil
	t.membership.recordOutcome(peer.Identity, result)
	if !hadTriedAll && t.membership.hasTriedAll() {
		close(t.started)
	}
	if !couldAllocate {
		t.reserveListed()
	}
	t.mutex.Unlock()
	t.Save()
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
