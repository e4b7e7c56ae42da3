package relay

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectToSilentTargetTimesOut(t *testing.T) {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for _, target := range []string{"192.0.2.1:5432", "db.example:5432"} {
		synctest.Test(t, func(t *testing.T) {
			backend, startedAt := mustSucceed(NewBackend(Options{Target: target, Dial: dial})), time.Now()
			_, err := backend.connect(t.Context(), &fakeConn{network: "tcp"}, backend.target)
			expected := "connect to " + target + ": " + context.DeadlineExceeded.Error()
			if elapsed := time.Since(startedAt); elapsed != connectTimeout || err == nil || !strings.HasSuffix(err.Error(), expected) {
				t.Errorf("elapsed=%s error = %v, expected %s and %q", elapsed, err, connectTimeout, expected)
			}
		})
	}
}
