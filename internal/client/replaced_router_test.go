package client

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRefusalOfLastKnownRouterWaitsForDirectory(t *testing.T) {
	refusal := &apierror.Error{Code: apierror.PermissionDenied, Reason: apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN}
	for name, test := range map[string]struct {
		isRemoved, isControllerSilent bool
		routerNames                   []string
	}{
		"forbidden":                          {},
		"removed":                            {isRemoved: true},
		"removed with named routers":         {isRemoved: true, routerNames: []string{"edge-1", "edge-2"}},
		"forbidden with a silent controller": {isControllerSilent: true},
		"removed with a silent controller":   {isRemoved: true, isControllerSilent: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan, lan)
			host := n.startHost("edge-2")
			credentials := n.issueCredentials()
			credentials.Routers = credentials.Routers[:1]
			device := n.startDevice(credentials, nil, test.routerNames...)
			channel := device.dial()
			device.directoryDelay = 300 * time.Millisecond
			if test.isControllerSilent {
				device.directoryDelay = time.Hour
			}
			n.routers[0].isForbidden = true
			if conn := device.getIngressConn(); test.isRemoved {
				conn.reply(0, newErrorMessage(refusal))
			} else {
				conn.closeChannel(conn.lastChannel, refusal, false)
			}
			n.runFor(2 * time.Second)
			if !test.isControllerSilent {
				n.requireNoError(channel.Stream().Err())
				n.transfer(channel.Stream(), host.accepted[0])
			} else if err := channel.Stream().Err(); !errors.Is(err, apierror.PermissionDenied) {
				t.Errorf("error=%v, expected PERMISSION_DENIED", err)
			}
		})
	}
}

func TestStreamReturnsToRouterThatIsPermittedAgain(t *testing.T) {
	refusal := &apierror.Error{Code: apierror.PermissionDenied, Reason: apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN}
	for name, routerNames := range map[string][]string{"any router": nil, "named routers": {"edge-1", "edge-2"}} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan, lan)
			host := n.startHost("edge-2")
			device := n.startDevice(n.issueCredentials(), nil, routerNames...)
			channel := device.dial()
			for range 4 {
				conn := device.getIngressConn()
				conn.router.isForbidden = true
				conn.closeChannel(conn.lastChannel, refusal, false)
				n.runFor(10 * time.Second)
				n.requireNoError(channel.Stream().Err())
				conn.router.isForbidden = false
				n.transfer(channel.Stream(), host.accepted[0])
			}
		})
	}
}

// The second refusal makes the client try edge-1 again, and only the directory has edge-3.
func TestRepeatedRefusalWaitsForDirectory(t *testing.T) {
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	credentials := n.issueCredentials()
	credentials.Routers = credentials.Routers[:2]
	device := n.startDevice(credentials, nil)
	channel := device.dial()
	device.directoryDelay = 300 * time.Millisecond
	for range 2 {
		n.index++
		conn := device.getIngressConn()
		conn.router.isForbidden = true
		conn.closeChannel(conn.lastChannel, &apierror.Error{Code: apierror.PermissionDenied, Reason: apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN, Index: n.index}, false)
		n.runFor(5 * time.Second)
		n.requireNoError(channel.Stream().Err())
	}
	n.transfer(channel.Stream(), host.accepted[0])
}
