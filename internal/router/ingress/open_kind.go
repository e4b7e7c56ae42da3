package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const maxBindingCount = 1 << 14

// bindingTimes holds a time for each of the last listeners, and is emptied at maxBindingCount of them.
type bindingTimes map[ids.Binding]clock.Instant

func (t *bindingTimes) record(now clock.Instant, binding ids.Binding) {
	if *t == nil || len(*t) >= maxBindingCount {
		*t = bindingTimes{}
	}
	(*t)[binding] = now
}

// isRecent reports whether binding was recorded in the last sweepInterval.
func (t bindingTimes) isRecent(now clock.Instant, binding ids.Binding) bool {
	return t[binding] != 0 && now.Sub(t[binding]) < sweepInterval
}

// openKind tells a new dial from the resumption of a stream.
type openKind struct {
	// isResumption is set if the device has just resolved the listener for a stream.
	isResumption bool
	// isResumed is also set for an open that has waited in the background since an earlier Resolve.
	isResumed bool
}

// classifyOpen returns the kind of request. target may be nil.
//
// A new dial looks like a resumption, and only a recent Resolve excuses the open. An earlier one
// excuses an open that has waited in the background, as no dial does, unless the listener may be dead.
func (c *Client) classifyOpen(now clock.Instant, target *listener, request *open) openKind {
	binding := request.header.Binding
	mayBeDead := target != nil && (target.isRetained || target.isUnreachable() || target.routes.isSuspect)
	isResumption := c.resumedBindings.isRecent(now, binding)
	hasWaited := c.resumedBindings[binding] != 0 && request.flags&protocol.FlagBackground != 0
	return openKind{isResumption: isResumption, isResumed: isResumption || hasWaited && !mayBeDead}
}
