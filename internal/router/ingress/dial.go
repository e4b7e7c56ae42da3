package ingress

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxWaitingSize bounds Client.waitingSize. A waiter counts as its service's name plus waiterOverhead, and an open as its segment.
	maxWaitingSize = 2 * MaxCircuitCount * waiterOverhead
	waiterOverhead = 128
)

// dialKey is one miss of the cache. It names a service by name or else by ID, and a listener that its ticket must list, or 0.
type dialKey struct {
	name    string
	service ids.Service
	host    string
	binding ids.Binding
	// hasFailed and prefersLeader are as in Resolve.
	hasFailed, prefersLeader bool
	// token is set by askController.
	token string
}

// askController caches the answer, which may be an error, before it calls finish. The misses of one connection for one key share a request.
func (c *Client) askController(now clock.Instant, key dialKey, finish controllers.ReplyHandler) {
	c.pool.JudgeBlocks(now, c.identity, func(now clock.Instant) {
		if !c.isDetached {
			c.addWaiter(now, key, finish)
		}
	})
}

func (c *Client) addWaiter(now clock.Instant, key dialKey, finish controllers.ReplyHandler) {
	key.token = c.session.token
	waitingSize := c.waitingSize + waiterOverhead + len(key.name) + len(key.host)
	isFirst := !c.waiters.Has(key)
	refusal := checkBudget("waiting_size", waitingSize, maxWaitingSize)
	if refusal == nil && isFirst {
		refusal = c.checkRequest(now)
	}
	if refusal != nil {
		finish(now, controllers.NewErrorReply(refusal))
		return
	}
	c.waiters.Set(key, append(c.waiters.Get(key), finish))
	c.waitingSize = waitingSize
	if isFirst {
		c.sendDial(now, key, new(controllers.Opinions), nil)
	}
}

// checkBudget returns nil unless value exceeds limit.
func checkBudget(name string, value, limit int) *apiv1.Error {
	if value <= limit {
		return nil
	}
	message := fmt.Sprintf("the identity is over its budget at this router: %s=%d limit=%d", name, value, limit)
	return apierror.ToProto(&apierror.Error{Code: apierror.Overloaded, RetryAfter: time.Second, Message: message})
}

// finishWaiters gives answer to the waiters of key, of which the first coveredCount preceded the request.
// The others may follow a grant that a denial lacks, so they share a new request.
func (c *Client) finishWaiters(now clock.Instant, key dialKey, coveredCount int, answer *wirev1.ControllerMessage) {
	waiters := c.waiters.Get(key)
	c.waiters.Delete(key)
	if coveredCount < len(waiters) && controllers.IsDenial(answer.GetError()) && !c.isDetached {
		c.waiters.Set(key, waiters[coveredCount:])
		waiters = waiters[:coveredCount]
		c.sendDial(now, key, new(controllers.Opinions), nil)
	}
	c.waitingSize -= len(waiters) * (waiterOverhead + len(key.name) + len(key.host))
	for _, finish := range waiters {
		if !c.isDetached {
			finish(now, answer)
		}
	}
}

func (c *Client) newDialRequest(key dialKey) *wirev1.DialRequest {
	request := &wirev1.DialRequest{
		Device: c.device, Token: key.token, Service: key.name, ServiceId: uint32(key.service), Binding: uint64(key.binding),
		MinIndex: max(c.session.minIndex, c.session.tokenIndex), HasFailed: key.hasFailed, Host: key.host,
	}
	if cached := cmp.Or(c.ingress.tickets.byID.Get(ticketKey{key.service, key.host}), c.ingress.tickets.byName[ticketName{key.name, key.host}]); cached != nil {
		request.Held = cached.appendHeld(nil)
	}
	return request
}

// sendDial asks a controller that asked does not cover. granted is nil until one has allowed the dial.
func (c *Client) sendDial(requestedAt clock.Instant, key dialKey, asked *controllers.Opinions, granted *wirev1.ControllerMessage) {
	request, coveredCount := c.newDialRequest(key), len(c.waiters.Get(key))
	c.pool.Call(requestedAt, controllers.Call{
		Need: controllers.NeedDial, MinIndex: request.MinIndex, Device: c.device, Opinions: asked, IsAwaited: key.prefersLeader,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: request}},
		Finish: func(now clock.Instant, answer *wirev1.ControllerMessage) {
			if reply := answer.GetDial(); reply.GetTicket() != nil {
				stored := c.storeDialReply(now, requestedAt, request, reply)
				if c.pool.IsOutdatedAnswer(asked.FindPermissionIndex(reply.Index)) {
					stored.cache.refreshes.Defer(stored)
				}
				switch {
				case stored.name != reply.Ticket.ServiceName:
					answer = controllers.NewErrorReply(newError(apierror.Unavailable, "controllers with diverged histories have given service_id=%d to two services", stored.id))
				case len(stored.listeners) == 0:
					// The feed denies every listener of a controller that is behind.
					answer = controllers.NewErrorReply(newError(apierror.NoTerminator, "%s has no online terminator", stored.getName()))
				default:
					granted = answer
				}
				if granted != nil && !c.isDetached && stored.mayFailDial(reply.Ticket) && c.pool.HasOtherOpinion(asked) {
					c.sendDial(now, key, asked, granted)
					return
				}
			} else if granted != nil && !controllers.IsDenial(answer.GetError()) {
				answer = granted
			}
			c.finishWaiters(now, key, coveredCount, answer)
		},
	})
}

func (c *ticketCache) storeDialReply(now, requestedAt clock.Instant, request *wirev1.DialRequest, reply *wirev1.DialReply) *service {
	stored := c.getOrCreate(now, getTicketKey(reply.Ticket))
	unlisted := indexRecords(append(reply.HeldRecords, deriveHeldRecords(request.Held, reply.Verdicts)...))
	stored.store(now, &ticketAnswer{Ticket: reply.Ticket, index: reply.Index, unlisted: unlisted})
	c.routes.store(now, reply.Routes, false)
	if stored.reapplyNews(now, requestedAt) {
		c.refreshes.Add(stored, now)
	}
	return stored
}

func (c *Client) storeDialReply(now, requestedAt clock.Instant, request *wirev1.DialRequest, reply *wirev1.DialReply) *service {
	stored := c.ingress.tickets.storeDialReply(now, requestedAt, request, reply)
	if !c.isDetached {
		c.storeAttributeStatement(now, reply.Index, append(reply.AttributeStatement, reply.Confirmation.GetAttributeStatement()...))
		c.trustToken(now, request.Token, reply.Index)
	}
	return stored
}

// mayFailDial reports whether, after answer, a device would get no reachable listener, or one that may be gone.
func (s *service) mayFailDial(answer *wirev1.Ticket) bool {
	return s.findBestRank() >= retainedRank || slices.ContainsFunc(answer.Listeners, func(listed *wirev1.TicketListener) bool {
		return mayBeGone(listed) && s.findListener(ids.Binding(listed.Binding)) != nil
	})
}

// readDialAnswer returns the stored ticket of an answer to askController, or else its error.
func (c *Client) readDialAnswer(answer *wirev1.ControllerMessage) (*service, *apiv1.Error) {
	if granted := c.ingress.tickets.byID.Get(getTicketKey(answer.GetDial().GetTicket())); granted != nil {
		return granted, nil
	}
	return nil, cmp.Or(answer.GetError(), newError(apierror.Internal, "the controller's answer to a dial has no ticket"))
}
