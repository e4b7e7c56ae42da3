package controller_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// drawValue prefers the IDs that exist, and boundary values.
func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor) protoreflect.Value {
	number := []uint64{0, 1, 1, 2, 2, 2, 3, 1 << 20, math.MaxInt32, math.MaxUint64}[random.IntN(10)]
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(number%2 == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(number))
	case protoreflect.StringKind:
		return protoreflect.ValueOf([]string{"", "echo", "a.b.c", "\xff"}[random.IntN(4)])
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(make([]byte, []int{0, 1, 32, 64}[random.IntN(4)]))
	default:
		return protoreflect.ValueOf(number)
	}
}

func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, index := range random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case random.IntN(8) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range []int{1, 1, 2, 3, 9, 16}[random.IntN(6)] {
				if field.Message() != nil {
					fillMessage(random, list.AppendMutable().Message())
				} else {
					list.Append(drawValue(random, field))
				}
			}
		case field.Message() != nil:
			fillMessage(random, message.Mutable(field).Message())
		default:
			message.Set(field, drawValue(random, field))
		}
	}
}

// sendRandomMessages returns once the peer has answered a last request, so it has read all that came before.
func sendRandomMessages[Request interface {
	protocol.Message
	ProtoReflect() protoreflect.Message
}](t *testing.T, connect func() *transport.Conn, last Request, isLastReply func(payload []byte) bool) {
	const messageCount = 10_000
	random := rand.New(rand.NewPCG(1, 2))
	// Drawing takes several times as long as serving, so it precedes the timeout.
	messages := make([]Request, messageCount)
	for index := range messages {
		message := last.ProtoReflect().New()
		fillMessage(random, message)
		// The protocol has a router disconnect a device that misses a keepalive of a few milliseconds.
		if device, ok := message.Interface().(*wirev1.DeviceMessage); ok && device.GetPing() != nil && device.GetPing().KeepaliveMs < 1000 {
			device.GetPing().KeepaliveMs *= 10_000
		}
		messages[index] = message.Interface().(Request)
	}
	conn := connect()
	go func() {
		for _, message := range append(messages, last) {
			_ = conn.SendMessage(nil, protocol.Flow{}, 0, message)
		}
	}()
	defer time.AfterFunc(testcluster.WaitTimeout, conn.Close).Stop()
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			t.Fatalf("no reply to the last request: %v", err)
		}
		if frame.Type == protocol.FrameMessage && isLastReply(frame.Payload) {
			return
		}
	}
}

// TestRandomMessagesStopNoNode sends well-formed messages with arbitrary
// content from an enrolled router and an enrolled device.
func TestRandomMessagesStopNoNode(t *testing.T) {
	const lastRequestID = 12345
	c := startCluster(t, 1)
	c.startNetwork()
	connect := func(credentials *pki.Credentials, address, protocolName string, role pki.Role) *transport.Conn {
		secured := must(transport.DialTLS(t.Context(), transport.TCP{}, address, credentials.ClientTLS(protocolName, role)))
		conn := transport.NewConn(secured, transport.Limits{MaxFrameSize: 1 << 24, MaxQueueSize: 1 << 28})
		t.Cleanup(conn.Close)
		return conn
	}
	identity := c.enroll(&apiv1.Identity{Name: "scanner"})
	var edge *transport.Conn
	connectEdge := func() *transport.Conn {
		edge = connect(identity, identity.Routers[0].Address, protocol.Edge, pki.RoleRouter)
		return edge
	}
	sendRandomMessages(t, connectEdge, &wirev1.DeviceMessage{RequestId: lastRequestID}, func(payload []byte) bool {
		reply := new(wirev1.EdgeMessage)
		return reply.UnmarshalVT(payload) == nil && reply.RequestId == lastRequestID
	})
	edge.Close()

	connectControl := func() *transport.Conn {
		control := connect(c.enroll(&apiv1.Router{Name: "faulty", Region: "east", Transit: true}), c.Controllers[0].Address(), protocol.Control, pki.RoleController)
		_ = control.SendMessage(nil, protocol.Flow{}, 0, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: 1}}})
		return control
	}
	last := &wirev1.RouterMessage{RequestId: lastRequestID, Body: &wirev1.RouterMessage_Circuits{Circuits: &wirev1.CircuitReport{}}}
	sendRandomMessages(t, connectControl, last, func(payload []byte) bool {
		reply := new(wirev1.ControllerMessage)
		return reply.UnmarshalVT(payload) == nil && reply.RequestId == lastRequestID
	})
	must(c.Admin.ListTerminators(t.Context(), &apiv1.ListRuntimeRequest{}))
	must(c.Admin.ListLinks(t.Context(), &apiv1.ListRuntimeRequest{}))
	must(c.Admin.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{}))
	must(c.Admin.GetNetwork(t.Context(), &apiv1.GetNetworkRequest{}))
	device := testcluster.NewClient(t, identity)
	defer device.Close()
	testcluster.RetryTransient(t, device.Services)
}
