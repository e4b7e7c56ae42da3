package intercept

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

const (
	// maxAnnouncementSize fits any link's MTU.
	maxAnnouncementSize = 1200
	// announcementInterval separates the datagrams that repeat the table in turn, for a standby that starts late or has missed one.
	announcementInterval = 2 * time.Second
	// maxPendingNames bounds announcer.pending. The repetition delivers the others.
	maxPendingNames = 1024
)

// announcementAddress is a broadcast that no router forwards.
var announcementAddress = netip.MustParseAddrPort("255.255.255.255:18502")

// announcer tells the other gateways of a LAN which address a wildcard's name has, because an address cannot be turned back into a name.
// A datagram has the format of Options.NamesFile. It is not authenticated, so a sender displaces only its own entries, as a client does by queries.
type announcer struct {
	requests chan struct{}
	// mutex guards pending and clients, and is a leaf.
	mutex sync.Mutex
	// pending holds the answers since the last announcement, and clients who got them.
	pending map[assignment]bool
	clients map[netip.Addr]bool

	// The fields below belong to the caller of announceNames.
	// socket is nil until the machine forwards packets.
	socket net.PacketConn
	// sources holds the machine's address towards each client that has got an answer.
	sources map[netip.Addr]bool
	// remaining is what the present repetition has not sent yet.
	remaining []assignment
}

func newAnnouncer() *announcer {
	return &announcer{requests: make(chan struct{}, 1), pending: map[assignment]bool{}, clients: map[netip.Addr]bool{}, sources: map[netip.Addr]bool{}}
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

// announceNames broadcasts the new assignments, or else some older ones. On a gateway it also starts in tasks the reader of announcements.
func (t *Tunnel) announceNames(ctx context.Context, tasks *sync.WaitGroup) {
	a := t.announcer
	entries, clients := a.takePending()
	if a.socket == nil {
		if a.socket = t.listenOnGateway(); a.socket == nil {
			return
		}
		context.AfterFunc(ctx, func() { a.socket.Close() })
		tasks.Go(func() { t.readAnnouncements(a.socket) })
	}
	for _, client := range clients {
		if source := findSourceAddress(client); source.IsGlobalUnicast() && source != client && !t.options.Range.Contains(source) {
			a.sources[source] = true
		}
	}
	if len(a.sources) == 0 {
		return
	}
	if len(entries) == 0 {
		if len(a.remaining) == 0 {
			a.remaining = t.names.ListAnnounced()
		}
		a.remaining = a.broadcast(a.remaining)
	}
	for len(entries) > 0 {
		entries = a.broadcast(entries)
	}
}

func (t *Tunnel) listenOnGateway() net.PacketConn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.system == nil {
		return nil
	}
	return t.system.ListenOnGateway(announcementAddress)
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

// broadcast sends one datagram on the link of each source, and returns the entries that did not fit.
func (a *announcer) broadcast(entries []assignment) []assignment {
	if len(entries) == 0 {
		return nil
	}
	datagram := []byte(namesFileHeader + entries[0].String())
	for entries = entries[1:]; len(entries) > 0 && len(datagram)+len(entries[0].String()) <= maxAnnouncementSize; entries = entries[1:] {
		datagram = append(datagram, entries[0].String()...)
	}
	for source := range a.sources {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)))
		if err != nil {
			// The machine has lost that address.
			delete(a.sources, source)
			continue
		}
		_, _ = socket.WriteToUDPAddrPort(datagram, announcementAddress)
		socket.Close()
	}
	return entries
}

// readAnnouncements returns when socket is closed.
func (t *Tunnel) readAnnouncements(socket net.PacketConn) {
	buffer := make([]byte, maxAnnouncementSize)
	for size, sender, err := socket.ReadFrom(buffer); err == nil; size, sender, err = socket.ReadFrom(buffer) {
		t.applyAnnouncement(toClientAddress(sender).Addr(), string(buffer[:size]))
	}
}

func (t *Tunnel) applyAnnouncement(sender netip.Addr, datagram string) {
	lines, hasHeader := strings.CutPrefix(datagram, namesFileHeader)
	if !hasHeader {
		return
	}
	for entry := range parseAssignments(lines, t.options.Range) {
		if host, err := address.ParseHost(entry.name); err == nil && host.Name == entry.name && t.isCoveredName(entry.name) {
			t.names.RecordAnnounced(sender, entry)
		}
	}
}
