package sdk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// initialAnswerTimeout is how long a routed circuit may go unanswered before
	// another is opened beside it. It doubles each time.
	initialAnswerTimeout = 200 * time.Millisecond
	maxAnswerTimeout     = 10 * time.Second
	// hostAbsenceTimeout is how long a stream waits for an offline host, whose
	// routers may be restarting.
	hostAbsenceTimeout = 15 * time.Second
	// closedHostTimeout applies instead if the host's end closed its router connection.
	closedHostTimeout = 3 * time.Second
	// openAbsenceTimeout is shorter, because the caller of DialEarly may know
	// that its request is safe to repeat at another host.
	openAbsenceTimeout = 3 * time.Second
)

var errUnanswered = apierror.New(apierror.Unavailable, "the host did not answer")

// terminator names the listener that holds a stream.
type terminator struct {
	binding uint64
	hostID  uint32
}

// circuitSearch is the state that passes from one attempt to the next.
type circuitSearch struct {
	backoff       backoff
	answerTimeout time.Duration
	avoidEgress   uint32
	avoidBindings []uint64
}

// dialer opens the circuits of one stream. It implements stream.Dialer. One
// goroutine at a time opens circuits: first the caller of Dial, then resume.
type dialer struct {
	conn   Conn
	client *Client
	stream *stream.Conn

	// Lock order: the stream's lock, then mutex.
	mutex sync.Mutex
	// wake is non-nil while a goroutine opens circuits. Only that goroutine assigns it.
	wake chan struct{}
	// requested records a RequestCircuit that the goroutine has not seen yet.
	requested bool
	// current is the channel of the last answer, or else the first routed one.
	current      *channel
	target       terminator
	attemptCount uint32
	// deliveryCount counts the opening segments that may have reached the host.
	deliveryCount int32
}

func (c *Client) newDialer(service string, earlyData []byte) (*dialer, error) {
	d := &dialer{client: c}
	id := stream.ID{Session: c.streamSession, Sequence: c.streamSequence.Add(1)}
	d.stream = stream.NewClient(id, stream.Address(c.Name()), stream.Address(service), earlyData, d)
	d.conn = Conn{stream: d.stream, dialer: d}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	c.dialers[d] = struct{}{}
	return d, nil
}

// Release implements stream.Dialer.
func (d *dialer) Release() {
	d.client.mutex.Lock()
	delete(d.client.dialers, d)
	d.client.mutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sendWakeup(d.wake)
}

// RequestCircuit implements stream.Dialer.
func (d *dialer) RequestCircuit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.wake == nil {
		d.wake = make(chan struct{}, 1)
		go d.resume()
		return
	}
	d.requested = true
	sendWakeup(d.wake)
}

func (d *dialer) startWaiting() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.wake = make(chan struct{}, 1)
}

// finishOpening hands over to a new goroutine if a request may have been missed.
func (d *dialer) finishOpening() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.requested {
		d.requested = false
		go d.resume()
	} else {
		d.wake = nil
	}
}

func (d *dialer) readDelivery() (target terminator, mayHaveDelivered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.target, d.deliveryCount > 0
}

func (d *dialer) needsCircuit() bool {
	state := d.stream.State()
	if state.Failure != nil {
		return false
	}
	d.mutex.Lock()
	current := d.current
	d.mutex.Unlock()
	return !state.Attached || state.Stalled || (current != nil && current.connection.readState().retired)
}

// resume replaces the circuit of an established stream. Only a stream that has
// no circuit at all can time out.
func (d *dialer) resume() {
	defer d.finishOpening()
	if !d.stream.State().Established {
		return
	}
	search := circuitSearch{answerTimeout: initialAnswerTimeout}
	d.mutex.Lock()
	if d.current != nil && !d.current.connection.readState().retired {
		search.avoidEgress = d.current.routed.EgressId
	}
	canResume := d.target.binding != 0
	d.mutex.Unlock()
	if !canResume {
		if !d.stream.State().Attached {
			d.stream.Fail(apierror.New(apierror.CircuitLost, "the terminator does not support resumption"))
		}
		return
	}
	ctx := d.client.lifetime
	var lost outage
	for d.needsCircuit() {
		err := d.openCircuit(ctx, &search)
		if err == nil {
			continue
		}
		if d.stream.State().Attached {
			lost = outage{}
		} else if lost.isFinal(err, d.selectAbsenceTimeout()) || (!isTransient(err) && !errors.Is(err, ErrLeaseExpired)) {
			d.stream.Fail(fmt.Errorf("resume: %w", err))
			return
		}
		if d.waitToRetry(ctx, &search, err) != nil {
			return
		}
	}
}

func (d *dialer) selectAbsenceTimeout() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if apierror.HasReason(d.current.failure, apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED) {
		return closedHostTimeout
	}
	return hostAbsenceTimeout
}

// outage tracks consecutive failures to reach a stream's host.
type outage struct{ start, hostAbsenceStart clock.Instant }

// isFinal records a failure, and reports whether to give up.
func (o *outage) isFinal(cause error, absenceTimeout time.Duration) bool {
	now := clock.ReadProcessClock()
	if o.start == 0 {
		o.start = now
	}
	if o.hostAbsenceStart == 0 || (!errors.Is(cause, ErrNoTerminator) && !errors.Is(cause, ErrRejected)) {
		o.hostAbsenceStart = now
	}
	return now.Sub(o.start) >= stream.ResumeTimeout || now.Sub(o.hostAbsenceStart) >= absenceTimeout
}

// openCircuit makes one attempt. It returns nil once the host has answered it,
// or the stream no longer needs it.
func (d *dialer) openCircuit(ctx context.Context, search *circuitSearch) error {
	if !d.needsCircuit() {
		return d.stream.State().Failure
	}
	return d.client.session.useToken(ctx, func(through *connection, sessionToken string) error {
		channel, err := d.sendOpen(through, sessionToken, search)
		if err != nil {
			return err
		}
		return d.waitForAnswer(ctx, channel, search)
	})
}

func (d *dialer) sendOpen(through *connection, sessionToken string, search *circuitSearch) (*channel, error) {
	channel := through.allocateChannel()
	channel.dialer = d
	attachment, segment, err := d.stream.Attach(channel)
	if err != nil {
		return nil, err
	}
	channel.attachment = attachment
	open := &wirev1.OpenChannel{Channel: channel.number(), Service: d.conn.PeerName(), Token: sessionToken, Segment: segment}
	if search.avoidEgress != 0 {
		open.AvoidEgresses = []uint32{search.avoidEgress}
	}
	d.mutex.Lock()
	d.attemptCount++
	d.deliveryCount++
	channel.attempt = d.attemptCount
	open.HostId, open.Binding = d.target.hostID, d.target.binding
	d.mutex.Unlock()
	if open.Binding == 0 {
		open.AvoidBindings = search.avoidBindings
	}
	if !through.addChannel(channel) || through.frames.SendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Open{Open: open}}) != nil {
		through.removeChannel(channel.number())
		d.handleClose(channel, through.newLostError())
	} else if attachment.IsClosed() {
		// The stream's CloseChannel overtook the OpenChannel.
		channel.Close(apierror.CircuitLost)
	} else if through.readState().retired {
		// connection.retire may have missed this channel.
		d.RequestCircuit()
	}
	return channel, nil
}

func (d *dialer) waitForAnswer(ctx context.Context, channel *channel, search *circuitSearch) error {
	timer := time.NewTimer(suspectDelay)
	defer timer.Stop()
	start := clock.ReadProcessClock()
	isTimingAnswer := false
	for d.needsCircuit() {
		d.mutex.Lock()
		routed, failure, isAnswered, canRepeat := channel.routed, channel.failure, channel.answeredAt != 0, d.target.binding != 0
		d.mutex.Unlock()
		if isAnswered {
			return nil
		}
		if routed != nil {
			search.avoidEgress = routed.EgressId
		}
		if failure != nil {
			return failure
		}
		if routed != nil && canRepeat && !isTimingAnswer {
			isTimingAnswer = true
			search.answerTimeout = max(search.answerTimeout, time.Duration(routed.AnswerTimeoutMs)*time.Millisecond)
			timer.Reset(search.answerTimeout)
		}
		select {
		case <-d.wake:
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			channel.connection.checkRouterNow()
			if isTimingAnswer {
				search.answerTimeout = min(2*search.answerTimeout, maxAnswerTimeout)
				return errUnanswered
			}
			state := channel.connection.readState()
			if (state.retired && state.unresponsive) || clock.ReadProcessClock().Sub(start) >= requestTimeout {
				return apierror.New(apierror.Unavailable, "router %q did not open a circuit", channel.connection.routerName)
			}
			timer.Reset(suspectDelay)
		}
	}
	return d.stream.State().Failure
}

func (d *dialer) handleRouted(channel *channel, routed *wirev1.Routed) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	channel.routed, channel.routedAt = routed, clock.ReadProcessClock()
	if d.current == nil {
		d.current, d.target = channel, terminator{binding: routed.Binding, hostID: routed.HostId}
	}
	sendWakeup(d.wake)
}

func (d *dialer) handleAnswer(channel *channel) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	channel.answeredAt = clock.ReadProcessClock()
	if channel.routed != nil && channel.attempt > d.current.attempt {
		d.current = channel
	}
	sendWakeup(d.wake)
}

// handleClose applies the router's CloseChannel. Before Routed it is the
// refusal of a dial, which leaves the stream and its other circuits intact.
func (d *dialer) handleClose(channel *channel, cause error) {
	d.mutex.Lock()
	wasRouted := channel.routed != nil
	if !wasRouted || errors.Is(cause, ErrRejected) {
		d.deliveryCount--
	}
	d.mutex.Unlock()
	if wasRouted {
		channel.attachment.HandleClose(cause)
	} else {
		channel.attachment.HandleClose(apierror.CircuitLost)
	}
	if cause == nil {
		cause = apierror.CircuitLost
	}
	d.recordFailure(channel, cause)
}

func (d *dialer) recordFailure(channel *channel, cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	channel.failure = cause
	sendWakeup(d.wake)
}
