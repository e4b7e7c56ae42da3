package dataplane

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// traceFrame omits heartbeats, and statuses with no change.
func (w *world) traceFrame(conn *connection, sent *frame) {
	if w.logf == nil || !w.tracesFrames || sent.kind == protocol.FrameHeartbeat {
		return
	}
	var description string
	var message proto.Message
	content := sent.payload
	switch receiver := conn.peer.owner; {
	case sent.kind == protocol.FrameChannel:
		var header protocol.ChannelHeader
		segment, _ := header.Parse(content)
		description = fmt.Sprintf("%+v size=%d", header, len(segment))
	case sent.kind == protocol.FrameRouted:
		var header protocol.Header
		content, _ = header.Parse(content)
		description = fmt.Sprintf("kind=%d path=%v sequence=%d binding=%x size=%d", header.Kind, header.Path, header.Sequence, header.Binding, len(content))
		if header.Kind == protocol.KindMessage {
			message = new(wirev1.CircuitMessage)
		}
	case conn.owner.device != nil:
		message = new(wirev1.DeviceMessage)
	case conn.owner.controller != nil:
		message = new(wirev1.ControllerMessage)
	case receiver.device != nil:
		message = new(wirev1.EdgeMessage)
	default:
		message = new(wirev1.RouterMessage)
	}
	if message != nil && proto.Unmarshal(content, message) == nil {
		if isRoutine(message) {
			return
		}
		description += " " + summarize(message)
	}
	w.trace("%s > %s flags=%d %s", conn.owner.name, conn.peer.owner.name, sent.flags, description)
}

func isRoutine(message proto.Message) bool {
	switch message := message.(type) {
	case *wirev1.ControllerMessage:
		return message.Body == nil || message.GetStatus() != nil && message.GetStatus().Changes == nil
	case *wirev1.RouterMessage:
		return message.GetHeartbeat() != nil || message.GetDevices() != nil
	}
	return false
}

// summarize clears the keys, signatures and tokens of message, and formats the rest.
func summarize(message proto.Message) string {
	check(protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		if inner, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			for field := range inner.Range {
				if field.Kind() == protoreflect.BytesKind || field.Name() == "token" || field.Name() == "beacon" {
					inner.Clear(field)
				}
			}
		}
		return nil
	}))
	return fmt.Sprint(message)
}
