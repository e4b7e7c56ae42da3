package client

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestStaffHostLogsInJustAfterUnblock(t *testing.T) {
	for duration := 15 * time.Minute; duration < 16*time.Minute; duration += 7 * time.Second {
		n := newTestNetwork(t, lan)
		host := n.newDevice(func(config *Config) { config.NeedsIDToken = true })
		host.listen()
		denial := apierror.New(apierror.PermissionDenied, "blocked").WithIndex(n.index)
		n.answerWith(func(message *wirev1.DeviceMessage) bool { return message.GetBind() != nil || message.GetLogin() != nil }, func() error { return denial })
		bound := n.terminators[0]
		bound.conn.reply(0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Unbound{Unbound: &wirev1.Unbind{Binding: uint64(bound.binding), Error: apierror.ToProto(denial)}}})
		n.runFor(duration)
		n.intercept = nil
		n.index++
		welcome := host.selector.Ingress().Welcome().CloneVT()
		welcome.ViewIndex = n.index
		host.selector.Ingress().Conn().(*testConn).reply(0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Welcome{Welcome: welcome}})
		n.expectWithin(time.Second, "the host has a session and is bound", func() bool { return host.session.HasToken() && len(n.terminators) == 1 })
	}
}
