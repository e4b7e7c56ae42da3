package hosting

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// minKeysRetryDelay is the first delay between requests. The greatest is protocol.CloseTimeout.
	minKeysRetryDelay = 200 * time.Millisecond
	// maxKeysRequestCount bounds the requests whose late answers still count.
	maxKeysRequestCount = 8
)

// keyRefresher keeps the endpoint's cluster time and signing keys current while the router hosts anything.
type keyRefresher struct {
	host    *Host
	random  *rand.Rand
	backoff liveness.Backoff
	// requests holds those sent since the last valid answer, oldest first.
	requests []keysRequest
	timer    clock.Timer
}

type keysRequest struct {
	id        uint64
	challenge secure.Challenge
}

func (k *keyRefresher) initialize(host *Host, random *rand.Rand) {
	k.host = host
	k.random = random
	k.backoff = liveness.Backoff{Min: minKeysRetryDelay, Max: protocol.CloseTimeout}
	k.timer.Fire = func(now clock.Instant) {
		if len(host.terminators) > 0 {
			k.sendRequest(now)
		}
	}
}

// start sends the first request, unless one is already scheduled.
func (k *keyRefresher) start(now clock.Instant) {
	if !k.timer.IsScheduled() {
		k.sendRequest(now)
	}
}

// sendRequest sends a request, and schedules its repetition.
func (k *keyRefresher) sendRequest(now clock.Instant) {
	challenge := k.host.endpoint.Trust().NewChallenge()
	request := &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash}
	id := k.host.sendRequest(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Keys{Keys: request}})
	k.requests = append(k.requests[max(0, len(k.requests)+1-maxKeysRequestCount):], keysRequest{id, challenge})
	k.host.driver.Timers().Schedule(&k.timer, now.Add(k.backoff.Next(k.random)))
}

func (k *keyRefresher) handleReply(now clock.Instant, message *wirev1.EdgeMessage) {
	index := slices.IndexFunc(k.requests, func(request keysRequest) bool { return request.id == message.RequestId })
	if index < 0 || message.GetKeys() == nil {
		return
	}
	if err := k.host.endpoint.Trust().AcceptKeys(k.requests[index].challenge, message.GetKeys()); err != nil {
		k.host.options.Logger.Warn("signing keys were not accepted", "error", err)
		return
	}
	k.requests = nil
	k.backoff.Reset()
	k.host.driver.Timers().Schedule(&k.timer, now.Add(protocol.KeySetRefreshInterval))
	for _, each := range k.host.terminators {
		each.enableListener()
	}
}
