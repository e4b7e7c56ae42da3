package routerapi

import (
	"fmt"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// One round of statuses carries about maxRoundFeedSize bytes of changes, and each between minNoticeSize and feedPageSize.
	maxRoundFeedSize = 8 << 20
	minNoticeSize    = 2 << 10
	feedPageSize     = 64 << 10
	// A controller sends feedByteRate bytes of pages a second, in bursts of up to feedBurstDuration.
	feedByteRate      = 32 << 20
	feedBurstDuration = 250 * time.Millisecond
)

// readFeed takes no index for common to the histories from before a divergence.
func (g *Gateway) readFeed(snapshot *store.Snapshot) feed.Source {
	source := snapshot.Feed()
	if source.CommonIndex != 0 && protocol.EndsDivergence(g.options.Witness.ClusterEpoch()) {
		source.CommonIndex = 0
	}
	return source
}

// feedSubscriber is one connection's part of the feed.
type feedSubscriber struct {
	// heardIndex is the index up to which notices have covered the log, and hasHead says that one was sent.
	// Both belong to the status loop.
	heardIndex uint64
	hasHead    bool
	// reservedAt is when the connection's next page is due, or 0. feedPacer.mutex guards it.
	reservedAt clock.Instant
}

// feedNotices builds the notices of one snapshot. The routers that have heard the same share one.
type feedNotices struct {
	source       feed.Source
	maxSize      int
	byHeardIndex map[uint64]*wirev1.FeedNotice
}

func (g *Gateway) newFeedNotices(snapshot *store.Snapshot) feedNotices {
	return feedNotices{g.readFeed(snapshot), computeNoticeSize(snapshot), map[uint64]*wirev1.FeedNotice{}}
}

// computeNoticeSize returns one router's share of maxRoundFeedSize.
func computeNoticeSize(snapshot *store.Snapshot) int {
	return min(max(minNoticeSize, maxRoundFeedSize/max(1, snapshot.Count(apiv1.Kind_KIND_ROUTER))), feedPageSize)
}

// takeNotice returns what the router has not been told, or nil.
func (n feedNotices) takeNotice(conn *Connection) *wirev1.FeedNotice {
	subscriber := &conn.feed
	if conn.lacksFeed() || subscriber.hasHead && subscriber.heardIndex >= n.source.Index {
		return nil
	}
	heardIndex := min(subscriber.heardIndex, n.source.Index)
	subscriber.heardIndex, subscriber.hasHead = max(subscriber.heardIndex, n.source.Index), true
	if n.byHeardIndex[heardIndex] == nil {
		n.byHeardIndex[heardIndex] = n.source.NewNotice(heardIndex, n.maxSize)
	}
	return n.byHeardIndex[heardIndex]
}

// feedPacer holds the pages of all routers to feedByteRate. A router that has to wait gets a
// reservation, so it asks once more for each page however many others wait.
type feedPacer struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// nextAt is when the pages that were sent or reserved have used their time.
	nextAt clock.Instant
}

// admitPage returns how long subscriber must wait for a page of size bytes, or 0.
func (p *feedPacer) admitPage(now clock.Instant, subscriber *feedSubscriber, size int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if subscriber.reservedAt == 0 {
		subscriber.reservedAt = max(p.nextAt, now.Add(-feedBurstDuration))
		p.nextAt = subscriber.reservedAt.Add(time.Duration(size) * time.Second / feedByteRate)
	}
	delay := max(0, subscriber.reservedAt.Sub(now))
	if delay == 0 {
		subscriber.reservedAt = 0
	}
	return delay
}

func (c *Connection) readFeedPage(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	if err := state.CheckLease(lease.Maintain); err != nil {
		return nil, err
	}
	g := c.gateway
	page := g.readFeed(state.Snapshot).ReadPage(message.GetFeed(), feedPageSize)
	if delay := g.feedPacer.admitPage(g.options.ReadClock(), &c.feed, page.SizeVT()); delay > 0 {
		return nil, &apierror.Error{
			Code: apierror.Overloaded, RetryAfter: delay + time.Millisecond,
			Message: fmt.Sprintf("other routers are fetching the feed: limit=%d bytes a second", feedByteRate),
		}
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Feed{Feed: page}}, nil
}
