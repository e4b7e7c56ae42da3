package controller_test

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestRouterAddressMustBeUTF8(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	config := c.enroll(&apiv1.Router{Name: "faulty", Region: "east"}).ClientTLS(protocol.Control, pki.RoleController)
	conn := transport.NewConn(must(transport.DialTLS(t.Context(), transport.TCP{}, c.Controllers[0].Address(), config)), transport.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
	defer conn.Close()
	_ = conn.SendMessage(nil, protocol.Flow{}, 0, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: 1, Address: "\xff:1"}}})
	reply := new(wirev1.ControllerMessage)
	if err := must(conn.ReadFrame()).DecodeMessage(reply); err != nil {
		t.Fatal(err)
	}
	// The reply to an enrollment lists the routers' addresses, and protobuf refuses to encode invalid UTF-8.
	c.enroll(&apiv1.Identity{Name: "scanner"})
	requireCode(t, "hello", apierror.FromProto(reply.GetError()), apierror.InvalidArgument)
}
