package routerapi

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	mutex sync.Mutex
	// fullAt holds the time at which each bucket is full again. Unlike a rate.Limiter, it has no pointer for the garbage collector to follow.
	fullAt map[budgetKey]clock.Instant
	// purgeCount is the size of fullAt at which the full ones are deleted.
	purgeCount int
}

// admit takes one request from the identity's budget of kind, or returns OVERLOADED.
func (b *budgets) admit(identity uint32, kind budgetKind, now clock.Instant) error {
	if kind == noBudget {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, checked := range [...]budgetKind{replyByteBudget, kind} {
		if limit := budgetLimits[checked]; b.fullAt[budgetKey{identity, checked}].Sub(now) > checked.computeRefillTime(limit.burst-1) {
			return &apierror.Error{
				Code: apierror.Overloaded, RetryAfter: budgetRetryDelay,
				Message: fmt.Sprintf("identity_id=%d exceeds its budget of %d %s a second", identity, limit.perSecond, limit.unit),
			}
		}
	}
	b.takeTokens(budgetKey{identity, kind}, 1, now)
	return nil
}

// chargeReply may overdraw the identity's budget of bytes, which admit then waits for.
func (b *budgets) chargeReply(identity uint32, size int, now clock.Instant) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.takeTokens(budgetKey{identity, replyByteBudget}, size, now)
}

func (k budgetKind) computeRefillTime(tokenCount int) time.Duration {
	return time.Duration(tokenCount) * time.Second / time.Duration(budgetLimits[k].perSecond)
}

func (b *budgets) takeTokens(key budgetKey, count int, now clock.Instant) {
	if len(b.fullAt) >= b.purgeCount {
		// A map never shrinks, so the survivors move to a new one.
		maps.DeleteFunc(b.fullAt, func(_ budgetKey, fullAt clock.Instant) bool { return fullAt <= now })
		b.fullAt = maps.Collect(maps.All(b.fullAt))
		b.purgeCount = minPurgeCount + 2*len(b.fullAt)
	}
	b.fullAt[key] = max(b.fullAt[key], now).Add(key.kind.computeRefillTime(count))
}
