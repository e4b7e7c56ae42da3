package controller_test

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// expectReset waits until conn ends with an error that is neither EOF nor a timeout.
func expectReset(t *testing.T, conn *sdk.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout))
	if _, err := io.Copy(io.Discard, conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the stream ended with error = %v, expected a reset", err)
	}
}

func TestDeletedRouterClosesItsLocalCircuits(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	conn := dialEcho(t, c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"})))
	c.DeleteObject(apiv1.Kind_KIND_ROUTER, "edge")
	testcluster.WaitUntil(t, "the stream carries no more data", func() bool {
		_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
		_, _ = conn.Write([]byte("x"))
		_, err := conn.Read(make([]byte, 1))
		return err != nil && c.Controllers[0].Stats().ConnectedRouters == 0
	})
}

func TestSessionExpirySetLaterReachesOpenCircuits(t *testing.T) {
	c := newCluster(t, 1, bootstrap.Plan{SessionTTL: 5 * time.Second})
	c.StartControllers()
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	device := c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"}))
	conn := dialEcho(t, device)
	ticketCount := countRequests(c, "tickets")
	c.PutObjects(&apiv1.Service{Name: "echo", CloseOnSessionExpiry: true})
	testcluster.WaitUntil(t, "the ingress has asked for the ticket again", func() bool { return countRequests(c, "tickets") > ticketCount })
	// The report of a later open leaves time for the ticket to arrive.
	dialEcho(t, device)
	testcluster.WaitUntil(t, "the ingress has reported the second circuit", func() bool { return c.Controllers[0].Stats().Circuits == 2 })
	c.StopControllers(0)
	expectReset(t, conn)
}

func countRequests(c *testCluster, operation string) uint64 {
	for _, stats := range c.Controllers[0].Stats().Operations {
		if stats.Name == operation {
			return stats.Outcomes[0]
		}
	}
	return 0
}

// Each round leaves an ingress's cache and an egress's denial in some state of the round before.
func TestDialRightAfterItsGrantSucceeds(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	device, all := c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"})), &apiv1.Selector{All: true}
	for range 30 {
		c.DeleteObject(apiv1.Kind_KIND_POLICY, "dial")
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		if conn, err := device.DialEarly(ctx, "echo", []byte("x")); err == nil {
			_ = conn.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout))
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
		cancel()
		c.PutObjects(&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all})
		_ = dialEcho(t, device).Close()
	}
}
