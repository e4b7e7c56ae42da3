package link

import (
	"encoding/binary"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
)

// Flags is the first byte of a routed frame. The path and the body follow.
type Flags uint8

const (
	// FlagReport asks for a notice if the frame meets a link that is down.
	FlagReport Flags = 1 << iota
	// FlagWatch asks for a notice when a link of the path goes down later.
	FlagWatch
	// flagNotice marks a body that holds the router to which the source lost its link.
	flagNotice
	// FlagBackground lets the frame wait at each router for the link's next
	// frame or heartbeat, so that it costs no packet of its own.
	FlagBackground
	// FlagMore says that another frame for the same path is likely to follow at
	// once. The frame waits briefly for it, at its source only.
	FlagMore
)

const (
	// MaxBackgroundDelay is the longest wait of a background frame at one router.
	MaxBackgroundDelay = 300 * time.Millisecond
	maxMoreDelay       = 5 * time.Millisecond
)

func (f Flags) computeMaxDelay() time.Duration {
	switch {
	case f&FlagBackground != 0:
		return MaxBackgroundDelay
	case f&FlagMore != 0:
		return maxMoreDelay
	}
	return 0
}

// Send sends header and payload along path, which starts at this router and
// has at least one link. It returns false if the first link is down. It takes
// no lock of the Manager, and never blocks.
func (m *Manager) Send(path route.Path, flags Flags, header, payload []byte) bool {
	next := m.findLink(path.At(1))
	if next == nil {
		return false
	}
	var buffer [1 + route.MaxEncodedSize]byte
	next.send(flags, path.Append(append(buffer[:0], byte(flags&^FlagMore))), header, payload)
	return next.up.Load()
}

func (m *Manager) findLink(peer ids.Router) *link { return (*m.links.Load())[peer] }

// receiveRouted delivers or forwards a frame, and reports whether it was valid.
// The check of the previous hop means that a router can put a frame only on
// paths that contain itself.
func (m *Manager) receiveRouted(from *link, frame []byte) bool {
	if len(frame) == 0 {
		return false
	}
	flags := Flags(frame[0])
	path, body, err := route.ParsePath(frame[1:])
	index := path.Index(m.options.Self)
	if err != nil || index < 1 || path.At(index-1) != from.peer {
		return false
	}
	switch {
	case index < path.Len()-1:
		if m.transit.Load() {
			m.forward(flags, path.Prefix(index+1), path.At(index+1), frame)
		}
	case flags&flagNotice == 0:
		m.options.Handler.HandleFrame(path, body)
	case len(body) == 4:
		m.options.Handler.HandleLinkDown(route.Link{From: path.Source(), To: ids.Router(binary.BigEndian.Uint32(body))})
	}
	return true
}

// forward also uses a link that is marked down, since it may only be slow.
func (m *Manager) forward(flags Flags, prefix route.Path, nextHop ids.Router, frame []byte) {
	next := m.findLink(nextHop)
	if next != nil {
		if flags&FlagWatch != 0 {
			next.addWatcher(prefix)
		}
		next.send(flags, frame)
		m.forwardedCount.Add(1)
	}
	if flags&FlagReport != 0 && (next == nil || !next.up.Load()) {
		m.sendNotice(prefix, nextHop)
	}
}

func (m *Manager) notifyWatchers(failed *link) {
	for prefix := range failed.takeWatchers() {
		m.sendNotice(prefix, failed.peer)
	}
}

func (m *Manager) sendNotice(prefix route.Path, lost ids.Router) {
	m.Send(prefix.Reverse(), flagNotice, binary.BigEndian.AppendUint32(nil, uint32(lost)), nil)
}
