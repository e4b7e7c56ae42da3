package controllers

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func expectDenied(t *testing.T, pool *Pool, access Access, allowedIndex uint64, expected bool) {
	t.Helper()
	if _, isDenied := pool.FindDenial(access, allowedIndex); isDenied != expected {
		t.Errorf("access=%+v allowed_index=%d: is_denied=%t, expected %t", access, allowedIndex, isDenied, expected)
	}
}

// restartPool saves the pool's state, and returns a second pool that has loaded it from directory.
func (w *world) restartPool(t *testing.T, directory string) *Pool {
	t.Helper()
	saveState(w.pool.StateStore)
	state, err := LoadStateStore(directory, &pki.Credentials{})
	if err != nil {
		t.Fatal(err)
	}
	return NewPool(w.now, &w.Environment, state, w)
}

func TestRevocationWithoutFeedIsSuspectedAcrossRestart(t *testing.T) {
	w, directory := newWorld(t), t.TempDir()
	w.pool.path, w.pool.feedFile.path = filepath.Join(directory, stateFileName), filepath.Join(directory, feedFileName)
	w.controllers[1].status.Index, w.controllers[1].status.Changes = 11, &wirev1.Changes{RevocationIndex: 11, Identities: []uint32{7}}
	w.runFor(time.Second)
	if len(w.pool.feedFile.saveSoon) == 0 {
		t.Error("no save was requested for a new loss")
	}
	for _, pool := range []*Pool{w.pool, w.restartPool(t, directory)} {
		expectDenied(t, pool, Access{Party: Party{Identity: 7}}, 10, true)
		expectDenied(t, pool, Access{Party: Party{Identity: 7}}, 11, false)
		expectDenied(t, pool, Access{Party: Party{Identity: 8}}, 10, false)
	}
}

// The first controller to announce index 11 names no identity, and the others then repeat that index.
func TestRevocationOfEverythingWithoutFeedIsSuspectedAcrossRestart(t *testing.T) {
	w, directory := newWorld(t), t.TempDir()
	w.pool.path, w.pool.feedFile.path = filepath.Join(directory, stateFileName), filepath.Join(directory, feedFileName)
	for index, changes := range []*wirev1.Changes{
		{RevocationIndex: 11, Everything: true},
		{RevocationIndex: 11, Identities: []uint32{7}, Denials: []*wirev1.Denial{{IdentityId: 7}}},
		{RevocationIndex: 11, Identities: []uint32{7}, Denials: []*wirev1.Denial{{IdentityId: 7}}},
	} {
		w.controllers[index].status.Index, w.controllers[index].status.Changes = 11, changes
		w.runFor(time.Second)
	}
	for _, pool := range []*Pool{w.pool, w.restartPool(t, directory)} {
		expectDenied(t, pool, Access{Party: Party{Identity: 7}}, 10, true)
		expectDenied(t, pool, Access{Party: Party{Identity: 7}}, 11, false)
		expectDenied(t, pool, Access{Party: Party{Identity: 8}}, 10, true)
	}
}

func TestDenialsThatV041HasSavedHoldUntilTheFeedArrives(t *testing.T) {
	w := newWorld(t)
	state := w.pool.StateStore
	state.state.Denials = []*wirev1.SavedDenial{{Index: 11, Denial: &wirev1.Denial{ServiceId: 2}}}
	state.state.Refusals = []*wirev1.SavedDenial{{Index: 11, Denial: &wirev1.Denial{IdentityId: 7, ServiceId: 3}}}
	upgraded := NewPool(w.now, &w.Environment, state, w)
	expectDenied(t, upgraded, Access{Service: 2}, 10, true)
	expectDenied(t, upgraded, Access{Party: Party{Identity: 7}, Service: 3}, 10, true)
	expectDenied(t, upgraded, Access{Party: Party{Identity: 8}, Service: 3}, 10, false)
	if err := upgraded.Feed.ReceiveNotice(w.now, newSourceAt(11).NewNotice(0, 1000)); err != nil {
		t.Fatal(err)
	}
	expectDenied(t, upgraded, Access{Service: 2}, 10, false)
}

func TestDirectLinkNeedsListedKeyThatNoControllerHasRevoked(t *testing.T) {
	w, listed, other := newWorld(t), pki.GenerateKey()[32:], pki.GenerateKey()[32:]
	expectLinks := func(description string, expected [3]bool) {
		t.Helper()
		w.runFor(time.Second)
		allows := w.pool.Feed.AllowsDirectLink
		if allowed := [3]bool{allows(2, listed), allows(2, other), allows(3, other)}; allowed != expected {
			t.Errorf("%s: the listed key, another key and another router are allowed=%v, expected %v", description, allowed, expected)
		}
	}
	expectLinks("no feed", [3]bool{})
	record := &wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_ROUTER, Id: 2, KeyPrefix: feed.TruncateRouterKey(listed)}
	source := feed.Source{Log: new(feed.LoadLog([]*wirev1.FeedRecord{record}, 10, 0, nil)), Index: 10}
	w.controllers[0].status.Feed = source.NewNotice(0, 1000)
	expectLinks("a current feed", [3]bool{true, false, false})
	ahead := w.controllers[1].status
	ahead.Index, ahead.Changes = 11, &wirev1.Changes{RevocationIndex: 11, Routers: []uint32{2}}
	expectLinks("a later deletion without a feed", [3]bool{})
}
