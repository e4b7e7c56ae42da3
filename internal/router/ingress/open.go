package ingress

import (
	"bytes"
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// open is the first segment of a channel.
type open struct {
	flags   protocol.Flags
	header  protocol.ChannelHeader
	segment []byte
	// allowedIndex is the log index at which the client may dial the service.
	allowedIndex uint64
	// hasCredit says that the open has waited for credit.
	hasCredit bool
}

func (c *Client) handleOpen(now clock.Instant, request *open) {
	t := c.ingress
	channel := request.header.Channel
	binding := request.header.Binding
	if refusal := c.checkOpenLimits(len(request.segment)); refusal != nil {
		c.SendClose(channel, refusal, true)
		return
	}
	key := dialKey{service: request.header.Service, host: c.findHost(binding)}
	if _, isResumed := c.resumedBindings[binding]; isResumed {
		key.binding = binding
	}
	cached := t.tickets.byID.Get(ticketKey{key.service, key.host})
	request.allowedIndex = c.findAllowedIndex(now, cached)
	_, isRefused := c.findRefusal(binding, request.allowedIndex)
	isAllowed := request.allowedIndex != 0 && !isRefused && !cached.findListener(binding).hasDeniedPass()
	if isAllowed && (key.binding == 0 || cached.canOffer(binding)) {
		t.hitCount++
		c.openCircuit(now, cached, request)
		return
	}
	t.missCount++
	c.addWaitingOpen(*request)
	c.askController(now, key, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		granted, failure := c.readDialAnswer(answer)
		denial, isRefused := c.findRefusal(binding, answer.GetDial().GetIndex())
		switch waiting := c.takeWaitingOpen(channel); {
		case waiting == nil:
		case granted == nil:
			c.SendClose(channel, failure, true)
		case isRefused && !c.pool.HasCurrent():
			c.SendClose(channel, denial.NewCloseReason(), true)
		default:
			t.refusals.Remove(refusalKey{c.getParty(), binding})
			waiting.allowedIndex = c.selectAllowedIndex(granted, answer)
			c.openCircuit(now, granted, waiting)
		}
	})
}

// checkOpenLimits counts the channels of each key, because one that the identity no longer has must not use up the budget of its successor.
func (c *Client) checkOpenLimits(size int) *apiv1.Error {
	if size > protocol.MaxOpenSize {
		return newError(apierror.InvalidArgument, "the open is too large: size=%d limit=%d", size, protocol.MaxOpenSize)
	}
	count := 1
	for _, other := range c.shared.clients {
		if other.keyPrefix == c.keyPrefix {
			count += other.circuits.Len() + other.waitingOpens.Len()
		}
	}
	return cmp.Or(checkBudget("circuit_count", count, MaxCircuitCount), checkBudget("waiting_size", c.waitingSize+size, maxWaitingSize))
}

func (c *Client) addWaitingOpen(request open) {
	request.segment = bytes.Clone(request.segment)
	c.waitingOpens.Set(request.header.Channel, &request)
	c.waitingSize += len(request.segment)
}

// takeWaitingOpen removes and returns the open of channel. It returns nil if the channel or the connection has closed.
func (c *Client) takeWaitingOpen(channel uint64) *open {
	waiting := c.waitingOpens.Get(channel)
	if waiting == nil || c.isDetached {
		return nil
	}
	c.waitingOpens.Delete(channel)
	c.waitingSize -= len(waiting.segment)
	return waiting
}

// openCircuit opens a circuit that policy allows, unless the device should choose another listener or wait.
func (c *Client) openCircuit(now clock.Instant, granted *service, request *open) {
	granted.recordDial(now)
	channel := request.header.Channel
	if refusal := c.authorizeOpen(); refusal != nil {
		c.SendClose(channel, refusal, true)
		return
	}
	target := granted.findListener(request.header.Binding)
	kind := c.classifyOpen(now, target, request)
	refusal, isHeld := c.checkListener(now, granted, target, request, kind)
	if refusal == nil && !isHeld {
		refusal, isHeld = c.admitOpen(now, target, request)
	}
	if isHeld {
		return
	}
	if refusal != nil {
		c.SendClose(channel, refusal, true)
		return
	}
	c.addCircuit(now, target, channel, request.allowedIndex).sendForward(now, request.flags, &request.header, request.segment)
}
