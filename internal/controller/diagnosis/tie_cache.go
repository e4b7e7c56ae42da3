package diagnosis

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// After a burst of tieSearchBurst, searches run for one part in tieSearchShare of the time.
	tieSearchBurst = time.Second
	tieSearchShare = 10
	// A status is part of a block, so it waits only briefly for a search.
	statusTieTimeout = 100 * time.Millisecond
	maxTieResultAge  = time.Minute
	dryRunTieTimeout = 2 * time.Second
)

// TieCache runs one search for ties at a time, at a limited rate, since a search takes time in proportion to all services.
// A caller whose search is late or not allowed gets a warning that says so. The zero value is empty. It is safe for concurrent use.
type TieCache struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// last is the last finished search of a committed snapshot.
	last tieSearch
	// running is nil between searches.
	running *tieSearch
	// refilledAt is when a whole burst is allowed again.
	refilledAt time.Time
}

type tieSearch struct {
	serviceVersion, version uint64
	// currentAt is the last time at which version was known to be the latest.
	currentAt time.Time
	// done is closed once candidates and warnings are set. candidates outlasts warnings, which every enrollment outdates.
	done       chan struct{}
	candidates tieCandidates
	warnings   []string
}

func newTieSearch(snapshot *store.Snapshot) *tieSearch {
	serviceVersion := max(snapshot.Version(apiv1.Kind_KIND_SERVICE), snapshot.EpochStartIndex())
	dialerVersion := max(snapshot.Version(apiv1.Kind_KIND_IDENTITY), snapshot.Version(apiv1.Kind_KIND_ENROLLMENT_KEY))
	return &tieSearch{
		serviceVersion: serviceVersion, version: max(serviceVersion, dialerVersion, snapshot.ViewVersion()),
		currentAt: time.Now(), done: make(chan struct{}),
	}
}

// ListRecentWarnings describes the ties of a committed snapshot. While searches are near their rate limit,
// and so cannot catch up, it may describe one that was the latest within maxTieResultAge.
func (c *TieCache) ListRecentWarnings(ctx context.Context, snapshot *store.Snapshot) []string {
	if warnings, isFinished := c.awaitSearch(ctx, snapshot, false, statusTieTimeout); isFinished {
		return warnings
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRateLimited := time.Until(c.refilledAt) > tieSearchBurst*tieSearchShare/2
	if !isRateLimited || time.Since(c.last.currentAt) > maxTieResultAge {
		return []string{advice.UnfinishedTieSearch}
	}
	return slices.Clone(c.last.warnings)
}

// ListWarnings describes the ties of snapshot, or of a later one. isPreview says that snapshot is not committed.
func (c *TieCache) ListWarnings(ctx context.Context, snapshot *store.Snapshot, isPreview bool) []string {
	if warnings, isFinished := c.awaitSearch(ctx, snapshot, isPreview, dryRunTieTimeout); isFinished {
		return warnings
	}
	return []string{advice.UnfinishedTieSearch}
}

// awaitSearch leaves a search running at timeout, for the next caller.
func (c *TieCache) awaitSearch(ctx context.Context, snapshot *store.Snapshot, isPreview bool, timeout time.Duration) (_ []string, isFinished bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		search, isSufficient := c.selectSearch(snapshot, isPreview)
		if search == nil {
			return nil, false
		}
		select {
		case <-ctx.Done():
			return nil, false
		case <-search.done:
		}
		if isSufficient {
			return slices.Clone(search.warnings), true
		}
	}
}

// selectSearch returns a search that is sufficient for snapshot, or the running one, or nil if the rate allows no new one.
func (c *TieCache) selectSearch(snapshot *store.Snapshot, isPreview bool) (_ *tieSearch, isSufficient bool) {
	search := newTieSearch(snapshot)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !isPreview && c.last.done != nil && c.last.version >= search.version:
		c.last.currentAt = search.currentAt
		return new(c.last), true
	case c.running != nil:
		return c.running, false
	case time.Until(c.refilledAt) > tieSearchBurst*tieSearchShare:
		return nil, false
	}
	// Another write may have been committed at the index of a preview.
	hasPreviewServices := isPreview && search.serviceVersion == snapshot.Index()
	if search.serviceVersion == c.last.serviceVersion && !hasPreviewServices {
		search.candidates = c.last.candidates
	}
	c.running = search
	go c.runSearch(search, snapshot, isPreview)
	return search, true
}

func (c *TieCache) runSearch(search *tieSearch, snapshot *store.Snapshot, isPreview bool) {
	defer close(search.done)
	if search.candidates == nil {
		search.candidates = listTieCandidates(snapshot)
	}
	search.warnings = describeTies(snapshot, search.candidates)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refilledAt.Before(search.currentAt) {
		c.refilledAt = search.currentAt
	}
	c.running, c.refilledAt = nil, c.refilledAt.Add(tieSearchShare*time.Since(search.currentAt))
	if !isPreview {
		c.last = *search
	}
}
