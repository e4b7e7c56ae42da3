package stream

import (
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

const (
	// ResumeTimeout is how long a client tries to replace a lost circuit.
	ResumeTimeout = time.Minute
	// hostResumeTimeout is longer, because the host may notice the loss first.
	hostResumeTimeout = 2 * ResumeTimeout
	// A stream that has been idle for minIdleTime resumes within its idle time
	// or maxResumeDelay, whichever is less, or as soon as it has output.
	minIdleTime    = 2 * time.Second
	maxResumeDelay = 40 * time.Second
	// The first eighth of that time is left to the active streams and the failed router's restart.
	resumeGraceDivisor = 8
	// maxAttachments bounds the circuits of one stream.
	maxAttachments = 3
	// stalledProbeCount is the number of unanswered probes at which a client
	// stops waiting for its routers to repair the circuit, and opens another.
	stalledProbeCount = 3
)

var errSuperseded = apierror.New(apierror.CircuitLost, "the stream moved to another circuit")

// Circuit carries the segments of one stream. Its methods are called with the
// stream's lock held, so they must neither block nor call into this package.
type Circuit interface {
	// SendSegment sends header and payload as one segment, or drops it. It
	// retains neither slice.
	SendSegment(header, payload []byte)
	// ReportStall means that segments are not being acknowledged.
	ReportStall()
	// Close ends the circuit. cause is nil if the stream finished, and an
	// *apierror.Error otherwise. It is the last call, and does not follow
	// Attachment.HandleClose.
	Close(cause error)
}

// Attachment receives the events of one circuit. Its methods are safe for
// concurrent use, and do nothing once the circuit is closed. The caller must
// hold no lock that the Circuit's methods take.
type Attachment struct {
	conn     *Conn
	circuit  Circuit
	older    *Attachment
	detached bool
}

// HandleSegment applies a segment, and does not retain it. It reports whether
// the stream moved to this circuit, which at a client is the host's answer.
func (a *Attachment) HandleSegment(encoded []byte) (moved bool) {
	c := a.conn
	incoming, err := parseSegment(encoded)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if a.detached {
		return false
	}
	now, progress := c.time.Now(), c.machine.countProgress()
	if err == nil {
		err = c.machine.receive(now, &incoming)
	}
	if err != nil {
		c.reset(err)
		return false
	}
	if !c.established || c.machine.countProgress() != progress {
		c.lastActive = now
	}
	// The peer uses this circuit, and never returns to an older one.
	for a.older != nil && !incoming.has(flagOpen) {
		c.closeAttachment(a.older, errSuperseded)
	}
	if moved = !c.isHost && c.current != a; moved {
		if c.established {
			c.machine.changePath()
		}
		c.current, c.established, c.resumeDeadline = a, true, 0
	}
	c.flush()
	c.changed.Broadcast()
	return moved
}

// HandlePathChange retransmits, because segments may have been lost.
func (a *Attachment) HandlePathChange() {
	c := a.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == a {
		c.machine.changePath()
		c.flush()
	}
}

// HandleClose reports that the circuit ended. With CIRCUIT_LOST or REJECTED
// the stream waits for another circuit. Any other cause, or nil, terminates it.
func (a *Attachment) HandleClose(cause error) {
	c := a.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if a.detached {
		return
	}
	wasCurrent := c.current == a
	c.removeAttachment(a)
	switch {
	case cause == nil:
		c.terminate(errPeerClosed, nil)
	case !errors.Is(cause, apierror.CircuitLost) && !errors.Is(cause, apierror.Rejected):
		c.reset(cause)
	case wasCurrent && !c.isHost:
		c.resumeDeadline = c.scheduleResumption()
		c.flush()
	case wasCurrent && c.attachments != nil:
		c.current = c.attachments
		c.machine.changePath()
		c.flush()
	case wasCurrent:
		c.resumeDeadline = c.time.Now().Add(hostResumeTimeout)
		c.flush()
	}
}

// scheduleResumption spreads the idle streams of a failed router over time, so
// that they do not delay active streams and new dials. The delay is uniform, but
// derived from the stream's ID, which keeps simulations deterministic.
func (c *Conn) scheduleResumption() clock.Instant {
	now := c.time.Now()
	idleTime := now.Sub(c.lastActive)
	if idleTime < minIdleTime {
		return now
	}
	random := wire.HashCircuit(c.id.Sequence, c.id.Session+uint64(c.generation))
	latest := min(idleTime, maxResumeDelay)
	earliest := latest / resumeGraceDivisor
	return now.Add(earliest + time.Duration(random%uint64(latest-earliest)))
}

// addAttachment makes circuit the newest one.
func (c *Conn) addAttachment(circuit Circuit) *Attachment {
	count := 0
	var oldestUnused *Attachment
	for attachment := c.attachments; attachment != nil; attachment = attachment.older {
		count++
		if attachment != c.current {
			oldestUnused = attachment
		}
	}
	if count >= maxAttachments {
		c.closeAttachment(oldestUnused, errSuperseded)
	}
	c.attachments = &Attachment{conn: c, circuit: circuit, older: c.attachments}
	return c.attachments
}

func (c *Conn) removeAttachment(attachment *Attachment) {
	link := &c.attachments
	for *link != attachment {
		link = &(*link).older
	}
	*link, attachment.older, attachment.detached = attachment.older, nil, true
	if c.current == attachment {
		c.current = nil
	}
}

func (c *Conn) closeAttachment(attachment *Attachment, cause error) {
	c.removeAttachment(attachment)
	attachment.circuit.Close(cause)
}

// terminate ends the stream once. Data that was received stays readable.
func (c *Conn) terminate(failure, causeForPeer error) {
	if c.failure != nil {
		return
	}
	c.failure = failure
	c.machine.sender.buffer.discard(c.machine.sender.buffer.size())
	for c.attachments != nil {
		c.closeAttachment(c.attachments, causeForPeer)
	}
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
	c.owner.release(c)
	c.changed.Broadcast()
}

// flush sends what is due and arms the timer.
func (c *Conn) flush() {
	if c.failure != nil {
		return
	}
	now := c.time.Now()
	if c.current == nil || !c.established {
		c.awaitCircuit(now)
		return
	}
	if c.machine.isFinished() {
		c.terminate(errPeerClosed, nil)
		return
	}
	for {
		outgoing, isProbe, ok := c.machine.poll(now)
		if !ok {
			break
		}
		c.current.circuit.SendSegment(outgoing.appendHeader(c.header[:0]), outgoing.payload)
		if isProbe {
			c.reportStall()
		}
	}
	c.armTimer(now, c.machine.computeDeadline())
}

func (c *Conn) awaitCircuit(now clock.Instant) {
	switch {
	case c.resumeDeadline == 0:
	case !c.isHost && (now >= c.resumeDeadline || c.machine.hasOutput(now)):
		c.resumeDeadline = 0
		c.owner.requestCircuit()
	case now >= c.resumeDeadline:
		c.reset(fmt.Errorf("%w: the client did not resume within %s", apierror.CircuitLost, hostResumeTimeout))
	default:
		c.armTimer(now, c.resumeDeadline)
	}
}

func (c *Conn) reportStall() {
	sender := &c.machine.sender
	// One probe of a closed window is no sign of loss.
	if sender.next > sender.acked || sender.unansweredProbes > 1 {
		c.current.circuit.ReportStall()
	}
	if sender.unansweredProbes >= stalledProbeCount {
		c.owner.requestCircuit()
	}
}

// armTimer only ever advances the timer. One that fires early is armed again,
// which costs less than a reset for every segment.
func (c *Conn) armTimer(now, deadline clock.Instant) {
	if deadline == 0 || (c.timerDeadline != 0 && c.timerDeadline <= deadline) {
		return
	}
	c.timerDeadline = deadline
	if c.timer == nil {
		c.timer = c.time.AfterFunc(deadline.Sub(now), c.handleTimer)
	} else {
		c.timer.Reset(deadline.Sub(now))
	}
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timerDeadline = 0
	c.flush()
	if c.timerDeadline == 0 {
		c.timer = nil
	}
}

// IsClosed reports whether either end has closed the circuit.
func (a *Attachment) IsClosed() bool {
	a.conn.mutex.Lock()
	defer a.conn.mutex.Unlock()
	return a.detached
}
