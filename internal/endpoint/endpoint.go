// Package endpoint is either end of a circuit: a device, or a router for a
// service that it hosts. It opens, accepts, encrypts and repairs streams.
//
// Endpoint, Stream and Listener are sans-I/O and deterministic, and share one
// lock that their owner holds. Driver supplies that lock and a real timer, and
// Conn and AcceptQueue add blocking calls.
package endpoint

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

const (
	// DefaultMemoryLimit is the default of Config.MemoryLimit.
	DefaultMemoryLimit = 256 << 20
	// DefaultStreamLimit is the default of Config.StreamLimit.
	DefaultStreamLimit = 32 << 10
	// maxStreamCount bounds the streams that all identities together hold at one endpoint's listeners.
	maxStreamCount = 2 << 20
	// keyRefreshSpacing is the least time between two calls of Config.RefreshKeys.
	keyRefreshSpacing = time.Second
)

// Config holds an Endpoint's dependencies and limits.
type Config struct {
	// Credentials is safe for concurrent use.
	Credentials func() *pki.Credentials
	// Clock measures the age of cluster time and of signing keys. It counts suspend.
	Clock  clock.Clock
	Timers *clock.Queue
	Random *rand.Rand
	// MemoryLimit bounds the buffers of all streams, in bytes.
	MemoryLimit int64
	// IsAckManual is as in stream.Budget.
	IsAckManual bool
	// StreamLimit bounds one identity's streams at this endpoint's listeners.
	StreamLimit int
	// Offload runs work without the lock, and then done with it. If it is nil, both run at once.
	Offload func(work func(), done func(now clock.Instant))
	// AfterInput is as in overload.Config.
	AfterInput overload.AfterInput
	// RefreshKeys asks for a KeysRequest, because a listener could not verify a caller's signing key.
	RefreshKeys func(now clock.Instant)
}

// Endpoint holds the streams and listeners of one identity or router.
type Endpoint struct {
	config Config
	trust  *secure.Trust
	budget stream.Budget

	// token is the session token for new handshakes, and targets holds those made with it.
	token   string
	targets map[ids.Binding]*target
	// renewals outlasts tokens.
	renewals dialedRenewals

	listeners ordered.Map[ids.Binding, *Listener]
	// accounts holds each identity that has a stream, a session or a renewal secret at a listener.
	accounts ordered.Map[ids.Identity, *account]
	// usage is the sum over accounts.
	usage usage
	// scheduler admits handshakes and new streams. It is nil until the first listener.
	scheduler *overload.Scheduler
	// firstBinding is the first listener's. It names the process in a Load.
	firstBinding ids.Binding
	// attributeLosses corrects the attributes of tokens. attributeTimer applies new entries to open streams.
	attributeLosses map[ids.Identity]attributeLoss
	attributeTimer  clock.Timer
	suspensions     suspensionTable
	// keyRefreshAt is the earliest time of the next Config.RefreshKeys.
	keyRefreshAt clock.Instant
}

// New returns an Endpoint whose Trust is not yet valid.
func New(config Config) *Endpoint {
	config.StreamLimit = cmp.Or(config.StreamLimit, DefaultStreamLimit)
	return &Endpoint{
		config: config,
		trust:  secure.NewTrust(config.Credentials, config.Clock),
		budget: stream.Budget{Timers: config.Timers, Limit: cmp.Or(config.MemoryLimit, DefaultMemoryLimit), IsAckManual: config.IsAckManual},
	}
}

// Trust returns the endpoint's cluster time and signing keys, which its owner keeps current.
func (e *Endpoint) Trust() *secure.Trust { return e.trust }

// HasHostedStream reports whether any listener has a stream that has not ended.
func (e *Endpoint) HasHostedStream() bool { return e.usage.streamCount > 0 }

// PrepareShutdown is stream.Machine.PrepareShutdown for each stream of each listener.
func (e *Endpoint) PrepareShutdown(now clock.Instant) {
	for _, listener := range e.listeners.CloneValues() {
		for _, host := range listener.streams.CloneValues() {
			host.PrepareShutdown(now)
		}
	}
}

// CheckShutdown is as in stream.Budget.
func (e *Endpoint) CheckShutdown() (lingeringCount int, err error) { return e.budget.CheckShutdown() }

func (e *Endpoint) requestKeyRefresh(now clock.Instant) {
	if e.config.RefreshKeys != nil && now >= e.keyRefreshAt {
		e.keyRefreshAt = now.Add(keyRefreshSpacing)
		e.config.RefreshKeys(now)
	}
}

// usage counts what callers hold at listeners.
type usage struct {
	streamCount  int32
	sessionCount int32
	renewalCount int32
}

// account is one calling identity's share of an Endpoint.
type account struct {
	stream.Account
	usage
	identity ids.Identity
}

// charge adds change to the usage of identity and returns its account, which exists while it has some.
func (e *Endpoint) charge(identity ids.Identity, change usage) *account {
	payer := e.accounts.Get(identity)
	if payer == nil {
		payer = &account{Account: stream.Account{Budget: &e.budget}, identity: identity}
		e.accounts.Set(identity, payer)
	}
	for _, total := range [...]*usage{&payer.usage, &e.usage} {
		total.streamCount += change.streamCount
		total.sessionCount += change.sessionCount
		total.renewalCount += change.renewalCount
	}
	if payer.usage == (usage{}) {
		e.accounts.Delete(identity)
	}
	return payer
}

// isWithinShare reports whether an identity that holds used of a resource may
// take more. Its share shrinks as the total nears totalLimit, so that some
// always remains for an identity that holds none.
func isWithinShare(used int32, limit int, totalUsed int32, totalLimit int) bool {
	return int(used) < min(limit, totalLimit-int(totalUsed))
}
