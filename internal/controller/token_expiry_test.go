package controller_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// rebootedClock is the system's clock in another boot, with an error in its wall clock.
type rebootedClock struct {
	clock.System
	wallOffset time.Duration
}

func (rebootedClock) BootID() string { return "rebooted" }

func (c rebootedClock) Wall() time.Time { return c.System.Wall().Add(c.wallOffset) }

func (c *testCluster) loginAt(index int) string {
	client := c.connect(c.Plan.Admin, index)
	return testcluster.RetryTransient(c, func(ctx context.Context) (string, error) {
		session, err := client.Login(ctx, "")
		return session.GetToken(), err
	})
}

// No router knows the time, and no two wall clocks agree, so the outage may have outlasted every token.
func TestColdStartWithoutAWitnessEndsEarlierSessions(t *testing.T) {
	for name, memberCount := range map[string]int{"one controller": 1, "two controllers": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, memberCount)
			var earlier []string
			for index := range memberCount {
				earlier = append(earlier, c.loginAt(index))
			}
			for index := range memberCount {
				c.StopControllers(index)
			}
			for index := range memberCount {
				c.StartController(index, controller.Options{Clock: rebootedClock{wallOffset: -time.Duration(index) * time.Hour}})
			}
			for index := range memberCount {
				later := c.loginAt(index)
				if err := c.verifyWithJWKS(earlier[index]); err == nil {
					t.Errorf("the token that controller %d issued before the outage is still valid", index+1)
				}
				testcluster.WaitUntil(t, "a new token is valid", func() bool { return c.verifyWithJWKS(later) == nil })
			}
		})
	}
}

// steppingClock is the system's clock, with an error in its monotonic time.
type steppingClock struct {
	clock.System
	offset atomic.Int64
}

func (c *steppingClock) Now() clock.Instant {
	return c.System.Now().Add(time.Duration(c.offset.Load()))
}

func TestSurvivorThatMissedARevocationIssuesSessions(t *testing.T) {
	c, requesterClock := newCluster(t, 5, bootstrap.Plan{}), new(steppingClock)
	c.StartController(1, controller.Options{Clock: requesterClock})
	c.StartControllers()
	earlier := c.loginAt(4)
	c.ApplyTransaction(store.BuildActivation())
	// The requester ignores the keys in a status until its own first renewal. Only a later status can make the survivor ready again.
	isSurvivorReady := func() bool { return c.Controllers[1].Status().Members[4].Ready }
	c.StopControllers(4)
	c.WaitUntil("the requester has lost the survivor", func() bool { return !isSurvivorReady() })
	c.StartControllers()
	c.WaitUntil("the requester has a new status of the survivor", isSurvivorReady)
	c.StopControllers(4)
	c.WaitUntil("another controller leads", func() bool {
		_, err := c.Admin.TransferLeader(t.Context(), "c1")
		return err == nil
	})
	// The next renewal steps its cluster time back.
	requesterClock.offset.Store(int64(time.Minute))
	c.WaitUntil("the keys are revoked", func() bool { return c.verifyWithJWKS(earlier) != nil })
	c.PutObjects(&apiv1.Identity{Name: "printer"})
	c.loseQuorum(0, 1, 2)
	c.StartController(4, controller.Options{})
	c.waitForReplication()
	session := c.loginAt(4)
	c.StartControllers()
	if err := c.verifyWithJWKS(session); err != nil {
		t.Errorf("the survivor's session is invalid: %v", err)
	}
}
