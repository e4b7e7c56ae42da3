package endpoint

import (
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
)

// The networks of a stream.
const (
	NetworkTCP = "tcp"
	NetworkUDP = "udp"
)

// Stream is a stream.Machine with its encryption. It is part of a clientEnd or of a hostEnd.
type Stream struct {
	stream.Machine
	id  secure.StreamID
	key secure.StreamKey
}

// HandleIdle implements stream.Side.
func (s *Stream) HandleIdle() { s.key.Evict() }

// Network returns NetworkTCP or NetworkUDP.
func (s *Stream) Network() string { return getNetwork(s.IsPacketFlow()) }

func getNetwork(isPacketFlow bool) string {
	if isPacketFlow {
		return NetworkUDP
	}
	return NetworkTCP
}

// workspacePool is shared by all endpoints, so that an idle one holds no buffer.
var workspacePool = sync.Pool{New: func() any { return &secure.Workspace{} }}

func acquireWorkspace() *secure.Workspace { return workspacePool.Get().(*secure.Workspace) }

// seal leaves the encryption of segment in a workspace, which the caller returns to workspacePool.
func seal(key *secure.StreamKey, direction secure.Direction, envelope secure.Envelope, segment *stream.Segment) *secure.Workspace {
	workspace := acquireWorkspace()
	envelope.Counter = segment.Counter
	workspace.Buffer = envelope.AppendHeader(workspace.Buffer[:0])
	headerSize := len(workspace.Buffer)
	workspace.Buffer = segment.Append(workspace.Buffer)
	key.Seal(workspace, direction, segment.Counter, headerSize)
	return workspace
}

// openSegment decrypts envelope into workspace, parses it into incoming, and reports whether it is authentic.
func openSegment(key *secure.StreamKey, direction secure.Direction, workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	return key.Open(workspace, direction, envelope) && incoming.Parse(envelope.Counter, workspace.Buffer) == nil
}
