package intercept

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

const (
	// maxAnnouncedLinesSize bounds announcementBody.Lines. With the certificates, a datagram may need two IP fragments.
	maxAnnouncedLinesSize = 1200
	// maxAnnouncementSize leaves room for the longest certificate chain.
	maxAnnouncementSize = 4096
	// maxVerificationsPerSecond bounds the CPU time that a flood costs. The socket's buffer drops the excess.
	maxVerificationsPerSecond = 200
	// maxAnnouncementSenders bounds announcer.lastSequences.
	maxAnnouncementSenders = 1024
	// announcementInterval separates the datagrams that repeat the table in turn, for a standby that starts late or has missed one.
	announcementInterval = 2 * time.Second
	// maxPendingNames bounds announcer.pending. The repetition delivers the others.
	maxPendingNames = 1024
)

// announcementAddress is a broadcast that no router forwards.
var announcementAddress = netip.MustParseAddrPort("255.255.255.255:18502")

// announcer tells the other gateways of a LAN which address a wildcard's name has, because an address cannot be turned back into a name.
// Any identity of the cluster can sign a datagram, so a sender displaces only its own entries, as a client does by queries.
type announcer struct {
	requests chan struct{}
	// mutex guards pending and clients, and is a leaf.
	mutex sync.Mutex
	// pending holds the answers since the last announcement, and clients who got them.
	pending map[assignment]bool
	clients map[netip.Addr]bool

	// state is nil until the machine forwards packets.
	state atomic.Pointer[gatewayState]
	// startedAt precedes the first announcement that is accepted.
	startedAt time.Time
	// lastSequences holds each identity's greatest announcementBody.Sequence. It belongs to the caller of applyAnnouncement.
	lastSequences *fairtable.Table[uint32, uint32, int64]

	// The fields below belong to the caller of announceNames.
	// socket is nil until the machine forwards packets.
	socket net.PacketConn
	// sequence is the last announcementBody.Sequence that was sent.
	sequence int64
	// remaining is what the present repetition has not sent yet.
	remaining []assignment
	// repeatedAt is when the repetition last advanced.
	repeatedAt time.Time
}

// gatewayState is immutable.
type gatewayState struct {
	credentials *pki.Credentials
	links       []privateLink
	loadedAt    time.Time
}

// privateLink is one of the machine's RFC 1918 addresses, with its prefix length.
type privateLink struct {
	interfaceIndex int
	subnet         netip.Prefix
}

// isOnPrivateLink returns false for the machine's own address, whose broadcasts come back.
func (s *gatewayState) isOnPrivateLink(interfaceIndex int, source netip.Addr) bool {
	return slices.ContainsFunc(s.links, func(link privateLink) bool {
		return link.interfaceIndex == interfaceIndex && link.subnet.Contains(source) && link.subnet.Addr() != source
	})
}

func newAnnouncer() *announcer {
	return &announcer{
		requests: make(chan struct{}, 1), pending: map[assignment]bool{}, clients: map[netip.Addr]bool{},
		startedAt: time.Now(), lastSequences: fairtable.New[uint32, uint32, int64](maxAnnouncementSenders),
	}
}

// RecordAnswer is safe for concurrent use.
func (a *announcer) RecordAnswer(client netip.Addr, answer assignment, isNew bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if client.Is4() && len(a.clients) < maxPendingNames {
		a.clients[client] = true
	}
	if isNew && len(a.pending) < maxPendingNames {
		a.pending[answer] = true
		notify(a.requests)
	}
}

func (a *announcer) takePending() (entries []assignment, clients []netip.Addr) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer clear(a.pending)
	defer clear(a.clients)
	return slices.Collect(maps.Keys(a.pending)), slices.Collect(maps.Keys(a.clients))
}

// announceNames broadcasts the new assignments and some older ones. On a gateway it also starts in tasks the reader of announcements.
func (t *Tunnel) announceNames(ctx context.Context, tasks *sync.WaitGroup) {
	a := t.announcer
	entries, clients := a.takePending()
	if a.socket == nil {
		if a.socket = t.listenOnGateway(); a.socket == nil {
			return
		}
		t.refreshGatewayState()
		context.AfterFunc(ctx, func() { a.socket.Close() })
		tasks.Go(func() { t.readAnnouncements(ctx, a.socket) })
	}
	state := t.refreshGatewayState()
	if state == nil {
		return
	}
	sources := t.updateAnnouncementSources(state, clients)
	if len(sources) == 0 {
		return
	}
	for _, lines := range a.takeDueLines(t.names, entries, time.Now()) {
		a.broadcast(state.credentials, sources, lines)
	}
}

// takeDueLines returns the Lines of each datagram that is due at now: all of entries, and the next part of the repetition once per announcementInterval.
func (a *announcer) takeDueLines(names *nameTable, entries []assignment, now time.Time) (due [][]byte) {
	for len(entries) > 0 {
		due, entries = appendLines(due, names, entries)
	}
	if now.Sub(a.repeatedAt) >= announcementInterval {
		if len(a.remaining) == 0 {
			a.remaining = names.ListAnnounced()
		}
		a.repeatedAt = now
		due, a.remaining = appendLines(due, names, a.remaining)
	}
	return due
}

// appendLines adds up to one datagram's Lines to due, and returns the entries that did not fit.
// It skips an entry that names has dropped, which at a standby would replace the address's present name.
func appendLines(due [][]byte, names *nameTable, entries []assignment) ([][]byte, []assignment) {
	var lines []byte
	for ; len(entries) > 0 && (lines == nil || len(lines)+len(entries[0].String()) <= maxAnnouncedLinesSize); entries = entries[1:] {
		if names.HasAssignment(entries[0]) {
			lines = append(lines, entries[0].String()...)
		}
	}
	if lines != nil {
		due = append(due, lines)
	}
	return due, entries
}

func (t *Tunnel) listenOnGateway() net.PacketConn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.system == nil || t.options.LoadCredentials == nil {
		return nil
	}
	return t.system.ListenOnGateway(announcementAddress)
}

// refreshGatewayState keeps the previous state, which may be nil, if that is recent or the credentials are unreadable.
func (t *Tunnel) refreshGatewayState() *gatewayState {
	if state := t.announcer.state.Load(); state == nil || time.Since(state.loadedAt) >= announcementInterval {
		if credentials, err := t.options.LoadCredentials(); err == nil {
			t.announcer.state.Store(&gatewayState{credentials, listPrivateLinks(t.options.Interface), time.Now()})
		}
	}
	return t.announcer.state.Load()
}

func listPrivateLinks(excludedInterface string) (links []privateLink) {
	interfaces, _ := net.Interfaces()
	for _, link := range interfaces {
		if link.Name == excludedInterface || link.Flags&net.FlagBroadcast == 0 {
			continue
		}
		addresses, _ := link.Addrs()
		for _, local := range addresses {
			if subnet, err := netip.ParsePrefix(local.String()); err == nil && subnet.Addr().Is4() && subnet.Addr().IsPrivate() {
				links = append(links, privateLink{link.Index, subnet})
			}
		}
	}
	return links
}

// updateAnnouncementSources saves the machine's addresses towards clients, and returns the saved ones that it has at present.
func (t *Tunnel) updateAnnouncementSources(state *gatewayState, clients []netip.Addr) []netip.Addr {
	isUnusable := func(source netip.Addr) bool {
		return !slices.ContainsFunc(state.links, func(link privateLink) bool { return link.subnet.Addr() == source })
	}
	var added []netip.Addr
	for _, client := range clients {
		if source := findSourceAddress(client); source != client && !isUnusable(source) {
			added = append(added, source)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sources := slices.DeleteFunc(slices.Clone(t.announcementSources), isUnusable)
	for _, source := range added {
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
			t.announcementSources = sources
			t.requestSave()
		}
	}
	return sources
}

// findSourceAddress returns the zero value if there is no route to client.
func findSourceAddress(client netip.Addr) netip.Addr {
	socket, err := net.DialUDP(address.UDP, nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(client, dnsPort)))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return toClientAddress(socket.LocalAddr()).Addr()
}

// broadcast sends one datagram on the link of each source.
func (a *announcer) broadcast(credentials *pki.Credentials, sources []netip.Addr, lines []byte) {
	a.sequence = max(a.sequence+1, time.Now().UnixMicro())
	for _, source := range sources {
		if socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))); err == nil {
			_, _ = socket.WriteToUDPAddrPort(signAnnouncement(credentials, source, a.sequence, lines), announcementAddress)
			socket.Close()
		}
	}
}

// readAnnouncements returns when socket is closed or ctx ends.
func (t *Tunnel) readAnnouncements(ctx context.Context, socket net.PacketConn) {
	conn, buffer := ipv4.NewPacketConn(socket), make([]byte, maxAnnouncementSize)
	if err := conn.SetControlMessage(ipv4.FlagInterface, true); err != nil {
		return
	}
	limiter := rate.NewLimiter(maxVerificationsPerSecond, maxVerificationsPerSecond)
	for size, control, sender, err := conn.ReadFrom(buffer); err == nil; size, control, sender, err = conn.ReadFrom(buffer) {
		state, source := t.announcer.state.Load(), toClientAddress(sender).Addr()
		if state != nil && control != nil && state.isOnPrivateLink(control.IfIndex, source) && limiter.Wait(ctx) == nil {
			t.applyAnnouncement(state.credentials, source, buffer[:size])
		}
	}
}

// getStartSequence returns startedAt as an announcementBody.Sequence, by the present clock, which may have been set since.
func (a *announcer) getStartSequence() int64 {
	now := time.Now()
	return now.UnixMicro() - now.Sub(a.startedAt).Microseconds()
}

// applyAnnouncement ignores a datagram that is invalid, or not newer than both its signer's last one and this run. It is not safe for concurrent use.
func (t *Tunnel) applyAnnouncement(credentials *pki.Credentials, source netip.Addr, datagram []byte) {
	sender, body, isValid := verifyAnnouncement(credentials, source, datagram)
	if lastSequence, _ := t.announcer.lastSequences.Get(sender.identityID); !isValid || body.Sequence <= max(lastSequence, t.announcer.getStartSequence()) {
		return
	}
	t.announcer.lastSequences.Add(sender.identityID, sender.identityID, body.Sequence)
	// A name that this tunnel does not cover counts too, because it ends the address's former meaning.
	for entry := range parseAssignments(string(body.Lines), t.options.Range) {
		if host, err := address.ParseHost(entry.name); err == nil && host.Name == entry.name && t.names.RecordAnnounced(sender, entry) {
			notify(t.saveRequests)
		}
	}
}
