package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxConfirmationWaiters bounds firstCheck.waiters. Further requests ask a controller themselves, within the device's budget.
const maxConfirmationWaiters = 256

// firstCheck is the one request that confirms a connection for all the resolves that a device sends after a change of ingress.
type firstCheck struct {
	// isRequested says that the request was sent for the present token.
	isRequested bool
	// waiters is empty unless the request is unanswered.
	waiters []func(now clock.Instant)
}

// lacksOnlyConfirmation reports whether the ticket cached, which may be nil, could answer client after its first check.
func (t *Ingress) lacksOnlyConfirmation(client *Client, cached *service) bool {
	session := &client.session
	if cached == nil || t.isCacheOff || !session.hasNewToken || session.services != nil {
		return false
	}
	waiterCount := len(session.firstCheck.waiters)
	return (waiterCount > 0 || !session.firstCheck.isRequested) && waiterCount < maxConfirmationWaiters
}

// awaitConfirmation calls resume after the client's first check, whatever its outcome, unless the client is detached by then.
func (t *Ingress) awaitConfirmation(now clock.Instant, client *Client, resume func(now clock.Instant)) {
	check := &client.session.firstCheck
	if len(check.waiters) > 0 {
		check.waiters = append(check.waiters, resume)
		return
	}
	check.isRequested = true
	if client.checkRequest(now) != nil {
		resume(now)
		return
	}
	check.waiters = append(check.waiters, resume)
	t.sessionChecks.Remove(client)
	clients := []*Client{client}
	t.pool.Call(now, controllers.Call{
		Need: controllers.NeedDial, MinIndex: client.session.minIndex, Device: client.device, Request: newConfirmRequest(clients),
		Finish: func(now clock.Instant, reply *wirev1.ControllerMessage) {
			waiters := check.waiters
			check.waiters = nil
			if client.isDetached {
				return
			}
			if t.handleConfirmReply(now, clients, reply) == 0 {
				t.sessionChecks.Add(client, now)
			}
			for _, waiter := range waiters {
				waiter(now)
			}
		},
	})
}
