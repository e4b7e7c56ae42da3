package controllers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newSourceAt returns a feed that has only the service with ID 2.
func newSourceAt(index uint64) feed.Source {
	return feed.Source{Log: new(feed.LoadLog([]*wirev1.FeedRecord{{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 2}}, index, 0)), Index: index}
}

func TestFeedSurvivesRestart(t *testing.T) {
	w, directory := newWorld(t), t.TempDir()
	w.pool.path, w.pool.feedFile.path = filepath.Join(directory, stateFileName), filepath.Join(directory, feedFileName)
	w.controllers[0].status.Index, w.controllers[0].status.Feed = 11, newSourceAt(11).NewNotice(0, 1000)
	w.runFor(time.Second)
	saveState(w.pool.StateStore)
	isDeniedAfterRestart := func(service Access) bool {
		state, err := LoadStateStore(directory, &pki.Credentials{})
		if err != nil {
			t.Fatal(err)
		}
		_, isDenied := NewPool(w.now, &w.Environment, state, w).FindDenial(service, 10)
		return isDenied
	}
	if !isDeniedAfterRestart(Access{Service: 1}) || isDeniedAfterRestart(Access{Service: 2}) {
		t.Error("expected that the restarted router denies only the service that its feed lacks")
	}
	if err := os.WriteFile(w.pool.feedFile.path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadStateStore(directory, &pki.Credentials{}); err == nil || !strings.Contains(err.Error(), feedFileName+" is corrupt; delete it") {
		t.Errorf("error = %v, expected that it names the damaged file", err)
	}
	if err := os.Remove(w.pool.path); err != nil {
		t.Fatal(err)
	}
	if isDeniedAfterRestart(Access{Service: 1}) {
		t.Error("a router without its state uses a saved feed")
	}
}

func TestFeedIsFetchedFromAnotherControllerAfterFailure(t *testing.T) {
	for name, fail := range map[string]func(*fakeController){
		"silence": func(c *fakeController) { c.isSilent = true },
		"error":   func(c *fakeController) { c.refuseAll(apierror.NotReady) },
	} {
		w, source := newWorld(t), newSourceAt(11)
		hasFailed := false
		for _, c := range w.controllers {
			c.status.Index, c.status.Feed = 11, &wirev1.FeedNotice{Page: &wirev1.FeedPage{Head: source.NewHead()}}
			c.answer = func(request *wirev1.RouterMessage) *wirev1.ControllerMessage {
				if !hasFailed {
					hasFailed = true
					fail(c)
					return c.answer(request)
				}
				return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Feed{Feed: source.ReadPage(request.GetFeed(), 1000)}}
			}
		}
		if w.runFor(4 * time.Second); !hasFailed || w.pool.Feed.Index() != 11 {
			t.Errorf("%s: has_failed=%t index=%d, expected 11", name, hasFailed, w.pool.Feed.Index())
		}
	}
}

// A controller of v0.4.1 sends no feed, so the replica lacks the routers that it enrolls.
func TestDirectLinkNeedsListedKeyUnlessControllerWithoutFeedIsAhead(t *testing.T) {
	w, listed, other := newWorld(t), pki.GenerateKey()[32:], pki.GenerateKey()[32:]
	expectLinks := func(description string, expected [3]bool) {
		t.Helper()
		w.runFor(time.Second)
		if allowed := [3]bool{w.pool.AllowsDirectLink(2, listed), w.pool.AllowsDirectLink(2, other), w.pool.AllowsDirectLink(3, other)}; allowed != expected {
			t.Errorf("%s: the listed key, another key and another router are allowed=%v, expected %v", description, allowed, expected)
		}
	}
	expectLinks("no feed", [3]bool{true, true, true})
	record := &wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_ROUTER, Id: 2, KeyPrefix: feed.TruncateRouterKey(listed)}
	source := feed.Source{Log: new(feed.LoadLog([]*wirev1.FeedRecord{record}, 10, 0)), Index: 10}
	w.controllers[0].status.Feed = source.NewNotice(0, 1000)
	expectLinks("a current feed", [3]bool{true, false, false})
	ahead := w.controllers[1].status
	ahead.Index, ahead.Changes = 11, &wirev1.Changes{RevocationIndex: 11, Denials: []*wirev1.Denial{{RouterId: 2}}}
	expectLinks("a later deletion without a feed", [3]bool{false, false, true})
}
