package controllers

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newSourceAt returns a feed that has only the service with ID 2.
func newSourceAt(index uint64) feed.Source {
	return feed.Source{Log: new(feed.LoadLog([]*wirev1.FeedRecord{{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 2}}, index, 0, nil)), Index: index}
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

// The replica's own file waits for feedSaveByteRate, which for a large one takes minutes.
// announceUnsavedLoss returns a world whose router has saved index 10 and applied the deletion of service 2 at index 11.
// restart loads what is on its disk.
func announceUnsavedLoss(t *testing.T) (w *world, restart func() *Pool) {
	w, directory, source := newWorld(t), t.TempDir(), newSourceAt(10)
	w.pool.path, w.pool.feedFile.path = filepath.Join(directory, stateFileName), filepath.Join(directory, feedFileName)
	w.controllers[0].status.Feed = source.NewNotice(0, 1000)
	w.runFor(time.Second)
	saveState(w.pool.StateStore)
	edit := source.Log.StartEdit(persistent.NewOwner(), 11, 0)
	edit.PutRecord(&wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 2, IsDeleted: true})
	source.Index = 11
	w.controllers[0].status.Index, w.controllers[0].status.Feed = 11, source.NewNotice(10, 1000)
	w.runFor(time.Second)
	return w, func() *Pool {
		state, err := LoadStateStore(directory, &pki.Credentials{})
		if err != nil {
			t.Fatal(err)
		}
		return NewPool(w.now, &w.Environment, state, w)
	}
}

func TestKnownIssueCrashBeforeLossIsSavedForgetsIt(t *testing.T) {
	w, restart := announceUnsavedLoss(t)
	_, wasDenied := w.pool.FindDenial(Access{Service: 2}, 10)
	if _, isDenied := restart().FindDenial(Access{Service: 2}, 10); !wasDenied || isDenied {
		t.Fatalf("was_denied=%t is_denied=%t: the known issue no longer shows", wasDenied, isDenied)
	}
	t.Skip("expected failure: the router enforces a loss before its disk has it")
}

func TestLossSurvivesCrashBeforeFeedIsSaved(t *testing.T) {
	w, restart := announceUnsavedLoss(t)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	w.pool.feedFile.saveLosses(ended, new(sync.Mutex), w.pool.Logger)
	restarted := restart()
	if denial, isDenied := restarted.FindDenial(Access{Service: 2}, 10); restarted.Feed.Index() != 10 || !isDenied || !denial.IsSuspected {
		t.Errorf("index=%d denial=%+v, expected the replica of index=10 to suspect the deleted service", restarted.Feed.Index(), denial)
	}
	saveState(w.pool.StateStore)
	if _, isDenied := restart().FindDefiniteDenial(Access{Service: 2}, 10); !isDenied {
		t.Error("the saved replica does not deny the deleted service")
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

func TestAnswerBringsTheChangesThatItsRouterLacks(t *testing.T) {
	w := newWorld(t)
	source := newSourceAt(10)
	for _, c := range w.controllers {
		c.status.Feed = source.NewNotice(0, 1000)
		c.answer = func(request *wirev1.RouterMessage) *wirev1.ControllerMessage {
			reply := NewErrorReply(Denial{Index: 11}.NewError())
			reply.FeedNotice = source.NewNotice(request.FeedIndex, 1000)
			return reply
		}
	}
	w.runFor(time.Second)
	edit := source.Log.StartEdit(persistent.NewOwner(), 11, 0)
	edit.PutRecord(&wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 2, IsDeleted: true})
	source.Index = 11
	var isDenied bool
	w.pool.Call(w.now, Call{Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: &wirev1.DialRequest{}}}, Finish: func(clock.Instant, *wirev1.ControllerMessage) {
		_, isDenied = w.pool.FindDefiniteDenial(Access{Service: 2}, 10)
	}})
	if w.runFor(time.Second); !isDenied {
		t.Errorf("index=%d: the replica did not deny when the refusal from index=11 was handled", w.pool.Feed.Index())
	}
}
