package controller_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// skippingClock is the system's clock plus offset.
type skippingClock struct {
	clock.System
	offset atomic.Int64
}

func (c *skippingClock) Now() clock.Instant {
	return c.System.Now().Add(time.Duration(c.offset.Load()))
}
func (c *skippingClock) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.offset.Load())) }

func TestRunningControllersOutliveTheirFirstCertificates(t *testing.T) {
	const elapsed = pki.LeafLifetime + time.Hour
	c, shared := newCluster(t, 3, bootstrap.Plan{}), new(skippingClock)
	for index := range c.Controllers {
		c.StartController(index, controller.Options{Clock: shared})
	}
	c.StartControllers()
	shared.offset.Store(int64(elapsed))
	admin := c.Plan.Admin
	admin = must(c.Plan.Controllers[0].IssueCredentials(admin.Role, admin.ID, admin.Name, admin.Key, shared.Wall()))
	for index := range c.Controllers {
		c.WaitUntil("the controller presents a valid certificate", func() bool {
			conn := must(transport.DialTLS(t.Context(), transport.TCP{}, c.DescribeMember(index).Address, admin.ClientTLS(pki.ProtocolHTTP1, pki.RoleController)))
			defer conn.Close()
			return conn.ConnectionState().PeerCertificates[0].NotAfter.After(shared.Wall())
		})
		c.Admin = c.connect(admin, index)
		c.PutObjects(&apiv1.Identity{Name: c.DescribeMember(index).Name})
	}
}
