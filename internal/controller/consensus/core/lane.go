package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// laneMark identifies the messages sent to a peer so far, by the number of the next barrier. 0 identifies none.
type laneMark uint64

// logLane keeps a large message from being repeated while its first copy is in transit. No timeout can tell
// a slow line from a loss, and a repeat that precedes the arrival makes the line slower still. So the sender
// repeats only a barrier, which follows the message on its connection, until the peer answers one.
type logLane struct {
	// A barrier's nonce is nonceBase plus its number, so that a reply to an earlier process matches none.
	nonceBase                 uint64
	lastBarrier, lastAnswered laneMark
	nextBarrierAt             clock.Instant
	// receivedNonce is that of the peer's barrier which awaits its reply, or 0.
	receivedNonce uint64

	// The last MsgApp with entries held those after appendedAfter through appendedThrough.
	appendedAfter, appendedThrough uint64
	appendMark                     laneMark
	catchUpReply, tailReply        sentReply
}

// sentReply is the last reply to a request for the entries after a position.
type sentReply struct {
	after position
	mark  laneMark
}

func (l *logLane) getMark() laneMark { return l.lastBarrier + 1 }

// pollLane reports whether the messages before mark, and the peer's replies to them, have arrived or are lost.
// Until then it sends barriers.
func (c *Core) pollLane(receiver *peer, mark laneMark) bool {
	lane := &receiver.lane
	if lane.lastAnswered >= mark {
		return true
	}
	if lane.lastBarrier < mark || c.now >= lane.nextBarrierAt {
		if lane.nonceBase == 0 {
			lane.nonceBase = c.drawNonce()
		}
		lane.lastBarrier, lane.nextBarrierAt = lane.lastBarrier+1, c.now.Add(heartbeatInterval)
		c.sendMessage(receiver, &peerv1.Message{Body: &peerv1.Message_TimeRequest{
			TimeRequest: &peerv1.TimeRequest{Nonce: lane.nonceBase + uint64(lane.lastBarrier), Barrier: true},
		}})
	}
	return false
}

// answerBarriers follows Raft's output for the earlier messages. A reply waits for the disk, as the
// acknowledgement of an append does, so that it does not overtake that.
func (c *Core) answerBarriers() {
	for _, sender := range c.peers {
		nonce := sender.lane.receivedNonce
		if nonce == 0 {
			continue
		}
		sender.lane.receivedNonce = 0
		sendReply := func() {
			if !c.isSuspended() {
				c.sendMessage(sender, &peerv1.Message{Body: &peerv1.Message_TimeReply{TimeReply: &peerv1.TimeReply{Nonce: nonce, Barrier: true}}})
			}
		}
		if c.isDiskStalled() {
			sendReply()
		} else {
			c.runAfterSync(sendReply)
		}
	}
}

// observeReply ignores a nonce that belongs to no barrier.
func (l *logLane) observeReply(nonce uint64) {
	if number := laneMark(nonce - l.nonceBase); number <= l.lastBarrier {
		l.lastAnswered = max(l.lastAnswered, number)
	}
}

// admitAppend reports whether a MsgApp repeats no entry that may be in transit. Raft treats one that is withheld as lost.
func (c *Core) admitAppend(receiver *peer, message *raftpb.Message) bool {
	lane := &receiver.lane
	if len(message.Entries) == 0 {
		return true
	}
	if message.GetIndex() < lane.appendedThrough && !c.pollLane(receiver, lane.appendMark) {
		return false
	}
	lane.appendedAfter, lane.appendedThrough, lane.appendMark = message.GetIndex(), message.GetIndex()+uint64(len(message.Entries)), lane.getMark()
	return true
}

// observeAppendResponse saves a barrier when the peer rejects the last append, which has therefore arrived.
func (l *logLane) observeAppendResponse(message *raftpb.Message) {
	if message.GetReject() && message.GetIndex() == l.appendedAfter {
		l.appendMark = 0
	}
}

// admitReply reports whether a request for the entries after a position may be answered, and records the reply in last.
func (c *Core) admitReply(receiver *peer, last *sentReply, after position) bool {
	if last.after == after && !c.pollLane(receiver, last.mark) {
		return false
	}
	*last = sentReply{after, receiver.lane.getMark()}
	return true
}
