package controllers

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Presence and permission are separate knowledge. A controller that is behind a revocation may be the only one that
// hears a listener's egress. It relays where the listener is, and the ingress's feed says whether it is allowed.

// hasInformedOpinion reports whether an informed controller has allowed the request, and only lacked listeners or routes.
func (c *call) hasInformedOpinion() bool {
	isInformed := func(source opinionSource) bool { return c.pool.isInformed(source.session) }
	return slices.ContainsFunc(c.unaware, isInformed) || c.Opinions != nil && slices.ContainsFunc(*c.Opinions, isInformed)
}

// handlePresenceReply takes the reply of a controller that only adds listeners to an informed one's answer. reply may be nil.
func (c *call) handlePresenceReply(now clock.Instant, source *Session, reply *wirev1.ControllerMessage) {
	if reply == nil || reply.GetError() != nil || c.pool.screenReply(now, &c.Call, reply, c.allowedIndex) != reply {
		c.unaware.add(source)
		c.advance(now, c.pool.HasOtherOpinion(&c.unaware))
		return
	}
	if c.Opinions != nil {
		*c.Opinions = append(*c.Opinions, newOpinionSource(source, c.pool.revocationIndex))
	}
	c.finish(now, reply)
}
