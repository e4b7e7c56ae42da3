package apiclient

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The client's process stops just after it has sent the request to a controller that falls silent.
func TestPausedClientAsksAnotherController(t *testing.T) {
	for name, policy := range map[string]retryPolicy{"read": selectReadPolicy(true), "write": writePolicy} {
		for pause := time.Duration(0); pause <= 2*quorumTimeout; pause += 5 * monitorInterval {
			t.Run(fmt.Sprintf("%s/pause=%s", name, pause), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					fakes, identityFile := startFakes(t, 2)
					c := openConnectedClient(t, identityFile)
					c.pool.preferred.Load().lastCommitted.Store(int64(clock.ReadProcessClock()))
					fakes[0].silent.Store(true)
					request := startFailover(t.Context(), c.pool, policy, func(ctx context.Context, e *endpoint) (*apiv1.ListResponse, error) {
						return e.config.List(ctx, &apiv1.ListRequest{})
					})
					if request.attemptCount != 1 {
						t.Fatalf("attempt_count=%d before the pause, expected 1", request.attemptCount)
					}
					time.Sleep(pause)
					if _, err := request.run(t.Context()); err != nil {
						t.Errorf("error = %v, expected the other controller's answer", err)
					}
				})
			})
		}
	}
}
