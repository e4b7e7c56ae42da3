package controller_test

import (
	"context"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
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
