package dataplane

import (
	"errors"
	"os"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// script is a world whose faults a test chooses. The checkers of a random run apply to it too.
// Its client uses the routers 1 and 2, and its host serves alpha through 3 and 4.
type script struct {
	*world
	t            *testing.T
	client, host *device
}

var (
	requestPattern = pattern{earlySize: 256, replySize: 1000}
	idlePattern    = pattern{isKeptOpen: true}
)

// newScript calls each of configure before anything starts.
func newScript(t *testing.T, configure ...func(*script)) *script {
	seed, _ := readSetting(t, "HOLDFAST_SEED", 1)
	s := &script{world: newWorld(t, seed), t: t}
	if os.Getenv("HOLDFAST_TRACE") != "" {
		s.enableTrace()
		s.tracesFrames = os.Getenv("HOLDFAST_TRACE") == "frames"
	}
	s.client = s.addDevice("", 1, 2)
	s.host = s.addDevice("alpha", 3, 4)
	for _, change := range configure {
		change(s)
	}
	s.startAll()
	t.Cleanup(func() {
		if s.failure != nil {
			t.Error(s.failure)
		}
	})
	return s
}

// runWithCacheOnAndOff runs body for both settings of the ticket cache.
func runWithCacheOnAndOff(t *testing.T, body func(s *script)) {
	t.Run("cache on", func(t *testing.T) { body(newScript(t)) })
	t.Run("cache off", func(t *testing.T) { body(newScript(t, func(s *script) { s.isCacheOff = true })) })
}

func (s *script) findRouter(id int) *router { return s.routers[id-1] }

func (s *script) listRouters(routerIDs ...int) (listed []*process) {
	for _, id := range routerIDs {
		listed = append(listed, s.findRouter(id).process)
	}
	return listed
}

func (s *script) getDialPermission() permission {
	return permission{apiv1.Action_ACTION_DIAL, s.client, "alpha"}
}

// waitUntil runs until isDone, and returns how long that took.
func (s *script) waitUntil(description string, timeout time.Duration, isDone func() bool) time.Duration {
	s.t.Helper()
	startedAt := s.now
	for !isDone() {
		if s.now.Sub(startedAt) >= timeout || s.failure != nil {
			s.t.Fatalf("no success within %s: %s", timeout, description)
		}
		s.runFor(5 * time.Millisecond)
	}
	return s.now.Sub(startedAt)
}

// dialAndWait returns once the dial has ended.
func (s *script) dialAndWait(client *device, shape pattern) *transfer {
	s.t.Helper()
	started := client.dial("alpha", shape)
	s.waitUntil("the dial ends", dialTimeout+time.Second, func() bool { return started.dialedAt != 0 })
	return started
}

func (s *script) openStream(shape pattern) *transfer {
	s.t.Helper()
	opened := s.dialAndWait(s.client, shape)
	if opened.dialError != nil {
		s.t.Fatalf("dial: %v", opened.dialError)
	}
	return opened
}

// expectRequest requires that a new stream completes within timeout.
func (s *script) expectRequest(timeout time.Duration) {
	s.t.Helper()
	started := s.client.dial("alpha", requestPattern)
	s.waitUntil("a request is answered", timeout, func() bool { return started.client.hasReadEOF })
}

// expectRefusal requires that a dial fails, and that no host sees it. expected may be nil for any error.
func (s *script) expectRefusal(expected error) {
	s.t.Helper()
	refused := s.dialAndWait(s.client, requestPattern)
	if refused.dialError == nil || len(refused.hosts) > 0 || expected != nil && !errors.Is(refused.dialError, expected) {
		s.t.Fatalf("dial: error = %v at %d hosts, expected %v at none", refused.dialError, len(refused.hosts), expected)
	}
}

// expectDelivery has sender write, and returns how long the other end took to read that.
func (s *script) expectDelivery(sender *streamEnd, timeout time.Duration) time.Duration {
	s.t.Helper()
	sender.write(100)
	return s.waitUntil("the other end reads a write of "+sender.String(), timeout, func() bool { return len(sender.unread) == 0 })
}

func (s *script) expectReset(timeout time.Duration, ends ...*streamEnd) {
	s.t.Helper()
	s.waitUntil("the stream is reset", timeout, func() bool {
		for _, end := range ends {
			if end.err == nil {
				return false
			}
		}
		return true
	})
}

func (s *script) crashControllers() {
	for _, c := range s.controllers {
		c.crash(stateSilent)
	}
}

// findHop returns the router at index of the path that the host last answered on. -1 is the egress.
func (s *script) findHop(opened *transfer, index int) *router {
	path := opened.channel.Route().Path.IDs()
	return s.findRouter(int(path[(index+len(path))%len(path)]))
}
