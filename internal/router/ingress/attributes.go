package ingress

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A host passes on its callers' attributes, and its own routers may reach no informed controller. So an ingress tells it of a
// loss: with the replica's record, and with a controller's statement if it has one. Both precede each open while a token
// may predate the loss, and are repeated for open circuits until the host acknowledges them. Each audit is compared with the record.

// maxAnnouncementCount bounds the attempts, whose delay doubles from protocol.HeartbeatInterval. By the last, an audit is due.
const maxAnnouncementCount = 5

// announcement is the delivery of one identity's last loss to one listener.
type announcement struct {
	requestID    uint64
	attemptCount int
	// dueAt is clock.Never once the listener has acknowledged it, or no attempt is left.
	dueAt clock.Instant
}

func (c *Client) getCaller() policy.Party {
	return policy.Party{ID: c.identity, KeyPrefix: c.keyPrefix}
}

// recordAttributeLoss also compares the token with the replica's record, because no change names
// a loss from before the replica's start, or a gain that a new cluster epoch has undone.
func (c *Client) recordAttributeLoss(now clock.Instant) {
	s, shared, replica := &c.session, c.shared, c.pool.Feed
	lossIndex := replica.FindAttributeLoss(c.identity)
	if record, isValid := replica.FindRecord(c.identity); isValid && s.tokenIndex < replica.Index() && !policy.ContainsAll(record.Attributes, s.attributes) {
		lossIndex = max(lossIndex, s.tokenIndex+1)
	}
	if lossIndex > shared.attributeLossIndex {
		shared.attributeLossIndex, shared.lossExpiresAt = lossIndex, now.Add(protocol.KeySetLifetime)
		shared.discardAnnouncements()
		// A controller lists no loss for a gain that a new cluster epoch has undone.
		if shared.requestsStatement = protocol.IsInEarlierEpoch(lossIndex, replica.Index()); shared.requestsStatement {
			c.ingress.identityChecks.Add(c, now)
		}
	}
}

// storeAttributeStatement takes that of an answer at index, and tells the listeners that the identity has circuits to. Absence removes nothing.
func (c *Client) storeAttributeStatement(now clock.Instant, index uint64, encoded []byte) {
	shared := c.shared
	shared.checkedIndex = max(shared.checkedIndex, index)
	// The answer has brought the record.
	c.recordAttributeLoss(now)
	if len(encoded) > 0 && index >= shared.attributeIndex {
		if !bytes.Equal(encoded, shared.attributeStatement) {
			shared.discardAnnouncements()
		}
		shared.requestsStatement = false
		shared.attributeStatement, shared.attributeIndex, shared.attributeExpiresAt = encoded, index, now.Add(protocol.KeySetLifetime)
	}
	for _, client := range shared.clients {
		client.announceAttributes(now)
	}
}

// hasRecentLoss reports whether a valid token may hold an attribute that the identity has lost.
func (s *identityState) hasRecentLoss(now clock.Instant) bool {
	return now < max(s.lossExpiresAt, s.attributeExpiresAt)
}

// newAttributeMessage returns nil unless the identity has a recent loss that the ingress can describe.
func (c *Client) newAttributeMessage(now clock.Instant) *wirev1.CircuitMessage {
	if !c.shared.hasRecentLoss(now) && !c.pool.Feed.MayHaveUndoneGain(c.identity) {
		return nil
	}
	message := new(wirev1.CircuitMessage)
	if now < c.shared.attributeExpiresAt {
		message.AttributeStatement = c.shared.attributeStatement
	}
	if record := c.pool.Feed.DescribeAttributes(c.getCaller()); record != nil {
		message.AttributeRecords = []*wirev1.AttributeRecord{record}
	} else if message.AttributeStatement == nil {
		return nil
	}
	return message
}

// announceAttributes sends the announcements that are due to the listeners of the client's circuits.
func (c *Client) announceAttributes(now clock.Instant) {
	shared := c.shared
	if !shared.hasRecentLoss(now) {
		shared.discardAnnouncements()
		return
	}
	for _, each := range c.circuits.Values() {
		target := each.listener
		pending := shared.getOrCreateAnnouncement(target)
		if now < pending.dueAt {
			continue
		}
		message := c.newAttributeMessage(now)
		if message == nil {
			return
		}
		message.RequestId, message.Body = pending.requestID, &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}
		for _, current := range target.routes.routes {
			target.sendMessage(now, 0, protocol.Header{Path: current.path, Binding: target.binding}, message)
		}
		// The next heartbeat may be up to one interval later.
		pending.dueAt = now.Add(protocol.HeartbeatInterval << pending.attemptCount / 2)
		if pending.attemptCount++; pending.attemptCount == maxAnnouncementCount {
			target.finishAnnouncement(pending.requestID)
		}
	}
}

func (s *identityState) getOrCreateAnnouncement(target *listener) *announcement {
	if found := s.announcements[target]; found != nil {
		return found
	}
	if s.announcements == nil {
		s.announcements = map[*listener]*announcement{}
	}
	if target.announcements == nil {
		target.announcements = map[uint64]*announcement{}
	}
	added := &announcement{requestID: target.newRequestID()}
	s.announcements[target], target.announcements[added.requestID] = added, added
	return added
}

// discardAnnouncements makes the next announceAttributes start anew.
func (s *identityState) discardAnnouncements() {
	for target, discarded := range s.announcements {
		target.finishAnnouncement(discarded.requestID)
	}
	s.announcements = nil
}

// finishAnnouncement ignores the ID of any other request.
func (l *listener) finishAnnouncement(requestID uint64) {
	if finished := l.announcements[requestID]; finished != nil {
		finished.dueAt = clock.Never
		delete(l.announcements, requestID)
	}
}

// auditAttributes returns the record that corrects what the host holds for the circuit, or nil.
func (c *circuit) auditAttributes(held protocol.HeldAttributes) *wirev1.AttributeRecord {
	client := c.client
	if !client.pool.Feed.MayHaveOutdated(client.getCaller(), held) {
		return nil
	}
	// A host of an earlier release takes only the statement.
	if shared := client.shared; held.TokenIndex < shared.attributeLossIndex && shared.announcements[c.listener].isFinished() {
		delete(shared.announcements, c.listener)
	}
	return client.pool.Feed.DescribeAttributes(client.getCaller())
}

// isFinished is false for nil.
func (a *announcement) isFinished() bool { return a != nil && a.dueAt == clock.Never }
