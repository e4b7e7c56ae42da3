package dialer

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// NeedsResetAnswer implements endpoint.ResetOwner. The ingress of an answered circuit reports its close to the host unless that ingress
// fails, and the host's default timeout covers that case. So such an abort releases its circuit at once, which matters under overload.
func (c *Channel) NeedsResetAnswer() bool {
	return !c.isAnswered || protocol.ComputeResumeExtension(c.remote.ResumeTimeoutMs) > 0
}

// ReplaceStream implements endpoint.ResetOwner.
func (c *Channel) ReplaceStream(now clock.Instant, successor *endpoint.Stream) {
	c.stream = successor
	if c.attachment != nil {
		c.attachment.Conn().DropFlow(protocol.Flow{Circuit: c.number})
	}
	c.HandleWrite(now)
}
