package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxWaiterSize bounds the waiters of one connection's dials. Each counts as its service's name plus waiterOverhead.
	maxWaiterSize  = 2 * MaxCircuitCount * waiterOverhead
	waiterOverhead = 128
)

// dialKey names a service by name or else by ID, and a listener that its ticket must list, or 0.
type dialKey struct {
	name    string
	service ids.Service
	binding ids.Binding
	// hasFailed is Resolve.has_failed.
	hasFailed bool
	// isFirstCheck asks only for the confirmation of the session.
	isFirstCheck bool
}

func (k dialKey) computeWaiterSize() int { return waiterOverhead + len(k.name) }

// dial is one miss of the cache. Each waiter gets its answer, which may be an error.
type dial struct {
	key     dialKey
	token   string
	waiters []controllers.ReplyHandler
	asked   controllers.Opinions
	// granted is nil until a controller has allowed the dial.
	granted *wirev1.ControllerMessage
}

// dialController asks for a ticket, and caches the answer before it calls finish.
// The misses of one connection for one key and token share a request.
func (t *Ingress) dialController(now clock.Instant, client *Client, key dialKey, finish controllers.ReplyHandler) {
	if client.waiterSize+key.computeWaiterSize() > maxWaiterSize {
		finish(now, controllers.NewErrorReply(newError(apierror.Overloaded,
			"too many requests of the connection wait for a controller: waiter_size=%d limit=%d", client.waiterSize, maxWaiterSize)))
		return
	}
	if pending := client.dials[key]; pending != nil && pending.token == client.session.token {
		client.waiterSize += key.computeWaiterSize()
		pending.waiters = append(pending.waiters, finish)
		return
	}
	if refusal := client.checkRequest(now); refusal != nil {
		finish(now, controllers.NewErrorReply(refusal))
		return
	}
	if client.dials == nil {
		client.dials = map[dialKey]*dial{}
	}
	client.waiterSize += key.computeWaiterSize()
	client.dials[key] = &dial{key: key, token: client.session.token, waiters: []controllers.ReplyHandler{finish}}
	if key.isFirstCheck {
		t.sendFirstCheck(now, client, client.dials[key])
	} else {
		t.sendDial(now, client, client.dials[key])
	}
}

func (t *Ingress) sendDial(requestedAt clock.Instant, client *Client, started *dial) {
	key, cached := started.key, t.tickets.byID.Get(started.key.service)
	if key.name != "" {
		cached = t.tickets.byName[key.name]
	}
	request := &wirev1.DialRequest{
		Device: client.device, Token: started.token, Service: key.name, ServiceId: uint32(key.service), Binding: uint64(key.binding),
		MinIndex: max(client.session.minIndex, client.session.index), Held: appendHeld(nil, cached), HasFailed: key.hasFailed,
	}
	t.pool.Call(requestedAt, controllers.Call{
		Need: controllers.NeedDial, MinIndex: request.MinIndex, Device: client.device, Opinions: &started.asked,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: request}},
		Finish: func(now clock.Instant, answer *wirev1.ControllerMessage) {
			if client.isDetached {
				return
			}
			if reply := answer.GetDial(); reply.GetTicket() != nil {
				stored := t.storeDialReply(now, requestedAt, client, request, reply)
				if answer = t.screenDialAnswer(client, stored, answer); answer.GetDial() != nil {
					started.granted = answer
				}
				if started.granted != nil && t.needsSecondOpinion(stored, reply.Ticket) && t.pool.HasOtherOpinion(&started.asked) {
					t.sendDial(now, client, started)
					return
				}
			} else if started.granted != nil && !controllers.IsDenial(answer.GetError()) {
				answer = started.granted
			}
			t.finishDial(now, client, started, answer)
		},
	})
}

func (t *Ingress) finishDial(now clock.Instant, client *Client, finished *dial, answer *wirev1.ControllerMessage) {
	if client.dials[finished.key] == finished {
		delete(client.dials, finished.key)
	}
	if len(client.dials) == 0 {
		client.dials = nil
	}
	client.waiterSize -= len(finished.waiters) * finished.key.computeWaiterSize()
	for _, waiter := range finished.waiters {
		waiter(now, answer)
	}
}

func (t *Ingress) storeDialReply(now, requestedAt clock.Instant, client *Client, request *wirev1.DialRequest, reply *wirev1.DialReply) *service {
	stored := t.tickets.getOrCreate(now, ids.Service(reply.Ticket.ServiceId))
	t.tickets.store(now, stored, &ticketAnswer{Ticket: reply.Ticket, index: reply.Index, verdicts: indexVerdicts(request.Held, reply.Verdicts)})
	t.storeRoutes(now, reply.Routes, false)
	if stored.isOvertaken(requestedAt) {
		t.tickets.refreshes.Add(stored, now)
	}
	t.storeConfirmation(now, client, reply.Index, reply.Confirmation)
	if session := &client.session; reply.Index >= session.index || !session.isComplete {
		session.allowService(stored.id)
	}
	return stored
}

// screenDialAnswer returns answer, or the denial of a newer confirmation that omits the service.
func (t *Ingress) screenDialAnswer(client *Client, granted *service, answer *wirev1.ControllerMessage) *wirev1.ControllerMessage {
	if session := &client.session; session.services != nil && !session.allowsService(granted.id) {
		return controllers.NewErrorReply(controllers.Denial{Index: session.index}.NewError())
	}
	return answer
}

// needsSecondOpinion reports whether a device would otherwise get no reachable listener, or one that may be gone.
func (t *Ingress) needsSecondOpinion(cached *service, ticket *wirev1.Ticket) bool {
	mayBeGone := func(listed *wirev1.TicketListener) bool {
		return !listed.IsRetained && isUnheard(listed) && t.findListener(cached, ids.Binding(listed.Binding)) != nil
	}
	return t.findBestRank(cached) >= retainedRank || slices.ContainsFunc(ticket.Listeners, mayBeGone)
}
