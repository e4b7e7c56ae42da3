package gateway

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

// budgetKind is a resource of which each identity has its own share.
type budgetKind uint8

const (
	noBudget budgetKind = iota
	loginBudget
	dialBudget
	bindBudget
	lookupBudget
	replyByteBudget
)

// budgetLimits is far above what a gateway for 10,000 flows, or a host of 10,000 services, needs.
var budgetLimits = [...]struct {
	unit             string
	perSecond, burst int
}{
	loginBudget:     {"logins", 50, 1000},
	dialBudget:      {"dials", 1000, 20_000},
	bindBudget:      {"binds", 500, 20_000},
	lookupBudget:    {"lookups", 100, 1000},
	replyByteBudget: {"reply bytes", 4 << 20, 16 << 20},
}

const (
	// minPurgeCount is the number of buckets below which the full ones are kept.
	minPurgeCount = 64
	// budgetRetryDelay is long enough for every budget to regain many requests.
	budgetRetryDelay = 250 * time.Millisecond
)

type budgetKey struct {
	identity uint32
	kind     budgetKind
}

// budgets holds a token bucket for each identity that one source of requests has recently named.
// Each router is a source of its own, so that it cannot spend what an identity has at another.
// The zero value is ready, and safe for concurrent use.
type budgets struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	buckets map[budgetKey]*rate.Limiter
	// purgeCount is the size of buckets at which the full ones are deleted.
	purgeCount int
}

// admit takes one request from the identity's budget of kind, or returns OVERLOADED.
func (b *budgets) admit(identity uint32, kind budgetKind, now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if bytes := b.buckets[budgetKey{identity, replyByteBudget}]; bytes != nil && bytes.TokensAt(now) <= 0 {
		kind = replyByteBudget
	} else if b.findBucket(budgetKey{identity, kind}, now).AllowN(now, 1) {
		return nil
	}
	limit := budgetLimits[kind]
	err := apierror.New(apierror.Overloaded, "identity_id=%d exceeds its budget of %d %s a second", identity, limit.perSecond, limit.unit)
	err.RetryAfter = budgetRetryDelay
	return err
}

// chargeReply may overdraw the identity's budget of bytes, which admit then waits for.
func (b *budgets) chargeReply(identity uint32, size int, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.findBucket(budgetKey{identity, replyByteBudget}, now).ReserveN(now, size)
}

func (b *budgets) findBucket(key budgetKey, now time.Time) *rate.Limiter {
	if bucket := b.buckets[key]; bucket != nil {
		return bucket
	}
	if b.buckets == nil {
		b.buckets = map[budgetKey]*rate.Limiter{}
	}
	if len(b.buckets) >= b.purgeCount {
		maps.DeleteFunc(b.buckets, func(_ budgetKey, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		b.purgeCount = minPurgeCount + 2*len(b.buckets)
	}
	limit := budgetLimits[key.kind]
	b.buckets[key] = rate.NewLimiter(rate.Limit(limit.perSecond), limit.burst)
	return b.buckets[key]
}
