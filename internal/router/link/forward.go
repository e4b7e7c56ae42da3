package link

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// transitHop is what forwarding reads of a link that is up.
type transitHop struct {
	conn protocol.Conn
	// isTransit is the peer's role.
	isTransit bool
}

// publishHops follows each change of the configuration, or of a link's state or connection.
func (t *Table) publishHops() {
	hops := map[ids.Router]transitHop{}
	for _, link := range t.links.Values() {
		if t.isTransit && link.isUp {
			hops[link.peer] = transitHop{link.conn, t.peers[link.peer].GetTransit()}
		}
	}
	t.hops.Store(&hops)
}

// TakeForwarding returns the connection on which the caller must send a FrameRouted from source, unchanged. It returns
// nil if the frame needs Receive: all but a valid segment between two links that are up. Unlike
// the other methods it is safe for concurrent use, so that a transit router forwards on all of its cores.
func (t *Table) TakeForwarding(source *Link, flags protocol.Flags, frame []byte) (protocol.Conn, protocol.Flow) {
	hops := *t.hops.Load()
	previous := hops[source.peer]
	var header protocol.Header
	if previous.conn != source.conn || flags&protocol.FlagRepair != 0 {
		return nil, protocol.Flow{}
	}
	_, err := header.Parse(frame)
	index := header.Path.Index(t.Self)
	isPassing := err == nil && index >= 1 && index < header.Path.Len()-1 && header.Path.At(index-1) == source.peer
	if !isPassing || header.Kind != protocol.KindSegment || index > 1 && !previous.isTransit {
		return nil, protocol.Flow{}
	}
	next := hops[header.Path.At(index+1)].conn
	if next != nil {
		t.forwardedCount.Add(1)
	}
	return next, header.Flow()
}
