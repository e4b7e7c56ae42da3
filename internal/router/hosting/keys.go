package hosting

import (
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// minKeysRetryDelay is the first delay after a failed request. The greatest is protocol.CloseTimeout.
const minKeysRetryDelay = 200 * time.Millisecond

// keyRefresher keeps the endpoint's cluster time and signing keys current while the router hosts anything.
type keyRefresher struct {
	host    *Host
	random  *rand.Rand
	backoff liveness.Backoff
	timer   clock.Timer
	// isPending says that a request is unanswered.
	isPending bool
}

// sendRequest does nothing while a request is unanswered, or nothing is hosted. The answer schedules the next.
func (k *keyRefresher) sendRequest(clock.Instant) {
	if k.isPending || len(k.host.terminators) == 0 {
		return
	}
	k.isPending = true
	h := k.host
	challenge := h.endpoint.Trust().NewChallenge()
	request := &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash}
	h.callController(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: request}}, func(now clock.Instant, reply *wirev1.ControllerMessage) {
		k.isPending = false
		h.driver.Timers().Schedule(&k.timer, now.Add(k.backoff.Next(k.random)))
		if reply.GetKeys() == nil {
			return
		}
		if err := h.endpoint.Trust().AcceptKeys(challenge, reply.GetKeys()); err != nil {
			h.options.Logger.Warn("signing keys were not accepted", "error", err)
			return
		}
		k.backoff.Reset()
		h.driver.Timers().Schedule(&k.timer, now.Add(protocol.KeySetRefreshInterval))
		for _, each := range h.terminators {
			each.enableListener()
		}
	})
}
