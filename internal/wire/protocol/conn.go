package protocol

import "github.com/wirrin-logistics/holdfast/internal/clock"

// Message is a protobuf message with generated marshaling.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Sender is the sending side of a connection as a sans-I/O state machine sees it. No method blocks,
// retains its arguments or calls the state machine.
type Sender interface {
	// Send queues one frame, header and body concatenated, and may drop it.
	Send(flow Flow, frameType FrameType, flags Flags, header, body []byte)
	// SendMessage queues a FrameMessage, which is lost only with the connection.
	SendMessage(flow Flow, flags Flags, message Message)
}

// Conn is the whole connection, under the same rules.
type Conn interface {
	Sender
	// DropFlow discards the flow's queued frames, and keeps its messages.
	DropFlow(flow Flow)
	// LastReceived returns when the last byte arrived.
	LastReceived() clock.Instant
	// Close ends the connection. Its reader reports that later.
	Close()
}

// LimitFlags returns the flags with which a router passes on an endpoint's frame whose body has size bytes.
func LimitFlags(flags Flags, size int) Flags {
	if size > MaxUrgentSegmentSize {
		return flags &^ FlagUrgent
	}
	return flags
}
