package controllers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// readHedgeDelay is how long a read waits for its first controller before it asks all of them.
	readHedgeDelay = 250 * time.Millisecond
	// readCheckInterval is how often a read that has asked all controllers looks for silent ones.
	readCheckInterval = 50 * time.Millisecond
	// readTimeout exceeds the time in which a controller answers, or the failure detector suspects it.
	readTimeout = 5 * time.Second
)

// readResult is the outcome of a read. Without a source, every responsive controller has said that it has no quorum.
type readResult struct {
	// source has applied index, which includes every write that was acknowledged before the read began.
	source *Session
	index  uint64
	// unsupportedLeader is nil unless a controller of v0.4.1, which cannot confirm an index, reports that it leads.
	unsupportedLeader *Session
}

type readHandler func(now clock.Instant, result readResult)

// indexReader finds the index from which a denial is final. It has at most one read in progress, and all handlers that
// arrive meanwhile share the next. It does not go by statuses, because an election and a write can precede the next one.
type indexReader struct {
	pool    *Pool
	current *indexRead
	next    []readHandler
}

type indexRead struct {
	reader    *indexReader
	startedAt clock.Instant
	handlers  []readHandler
	// pending holds those of asked that have not answered.
	asked, pending []*Session
	result         readResult
	timer          clock.Timer
}

// readIndex calls handle once, and never from within this call.
func (r *indexReader) readIndex(now clock.Instant, handle readHandler) {
	if r.next = append(r.next, handle); r.current == nil {
		r.startRead(now)
	}
}

// startRead asks the nearest current controller, or all of them if none is current.
func (r *indexReader) startRead(now clock.Instant) {
	read := &indexRead{reader: r, startedAt: now, handlers: r.next}
	read.timer.Fire = read.advance
	r.current, r.next = read, nil
	candidates := slices.DeleteFunc(r.pool.listResponsive(), func(session *Session) bool { return !session.isYoungerThan(currentAge) })
	if len(candidates) == 0 {
		r.pool.Timers.Schedule(&read.timer, now)
		return
	}
	read.askController(now, slices.MinFunc(candidates, func(a, b *Session) int {
		return cmp.Or(preferTrue(!a.isOverdue(), !b.isOverdue()), compareKnowledge(a, b), compareDistance(a, b))
	}))
	r.pool.Timers.Schedule(&read.timer, now.Add(readHedgeDelay))
}

// askController measures no latency, so the duration of a round does not change where calls go.
func (r *indexRead) askController(now clock.Instant, target *Session) {
	r.asked, r.pending = append(r.asked, target), append(r.pending, target)
	request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_ReadIndex{ReadIndex: &wirev1.ReadIndexRequest{}}}
	target.sendRequest(protocol.Flow{}, protocol.FlagUrgent, request, pendingRequest{
		sentAt: now, handle: func(now clock.Instant, reply *wirev1.ControllerMessage) { r.handleReply(now, target, reply) },
	})
}

func (r *indexRead) handleReply(now clock.Instant, source *Session, message *wirev1.ControllerMessage) {
	reply := message.GetReadIndex()
	source.readIndex = max(source.readIndex, reply.GetIndex())
	if r.reader.current != r {
		return
	}
	if reply.GetIsConfirmed() {
		r.result = readResult{source: source, index: reply.Index}
		r.finish(now)
		return
	}
	if apierror.Code(message.GetError().GetCode()) == apierror.InvalidArgument && source.status.IsLeader {
		r.result.unsupportedLeader = source
	}
	r.pending = slices.DeleteFunc(r.pending, func(other *Session) bool { return other == source })
	r.advance(now)
}

// advance asks the remaining controllers, and ends the read once no responsive one can still confirm an index.
func (r *indexRead) advance(now clock.Instant) {
	pool := r.reader.pool
	for _, session := range pool.listResponsive() {
		if !slices.Contains(r.asked, session) {
			r.askController(now, session)
		}
	}
	for _, session := range r.pending {
		if session.conn.LastReceived() < r.startedAt && now.Sub(r.startedAt) >= session.detector.Latency.Timeout(readCheckInterval) {
			session.expectAnswer(now)
		}
	}
	if slices.ContainsFunc(r.pending, (*Session).IsResponsive) && now.Sub(r.startedAt) < readTimeout {
		pool.Timers.Schedule(&r.timer, now.Add(readCheckInterval))
	} else {
		r.finish(now)
	}
}

func (r *indexRead) finish(now clock.Instant) {
	reader := r.reader
	reader.pool.Timers.Cancel(&r.timer)
	for _, handle := range r.handlers {
		handle(now, r.result)
	}
	if reader.current = nil; len(reader.next) > 0 {
		reader.startRead(now)
	}
}
