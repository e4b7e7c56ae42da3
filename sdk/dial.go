package sdk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/stream"
)

// MaxEarlyDataSize bounds the earlyData of DialEarly.
const MaxEarlyDataSize = stream.MaxEarlyDataSize

const (
	maxServiceNameSize = 1024
	maxAvoidedBindings = 8
)

// Dial returns a connection to service once one of its hosts has accepted it.
// ctx bounds the dial only.
func (c *Client) Dial(ctx context.Context, service string) (*Conn, error) {
	return c.DialEarly(ctx, service, nil)
}

// DialEarly is Dial and a Write of earlyData in one round trip. At most one
// host receives earlyData, at most once. If the error matches
// ErrOutcomeUnknown, a host may have received it. After any other error none has.
func (c *Client) DialEarly(ctx context.Context, service string, earlyData []byte) (*Conn, error) {
	if err := validateServiceName(service); err != nil {
		return nil, err
	}
	if len(earlyData) > MaxEarlyDataSize {
		return nil, apierror.New(apierror.InvalidArgument, "early data size=%d exceeds limit=%d", len(earlyData), MaxEarlyDataSize)
	}
	search := circuitSearch{answerTimeout: initialAnswerTimeout}
	for {
		dialer, err := c.newDialer(service, earlyData)
		if err != nil {
			return nil, err
		}
		if err = dialer.establish(ctx, &search, len(earlyData) > 0); err == nil {
			return &dialer.conn, nil
		}
		dialer.stream.Fail(err)
		target, mayHaveDelivered := dialer.readDelivery()
		if mayHaveDelivered && len(earlyData) > 0 {
			return nil, fmt.Errorf("dial %q: %w: a host may have received the early data: %w", service, ErrOutcomeUnknown, err)
		}
		if target.binding != 0 {
			search.avoidBindings = append(search.avoidBindings[max(0, len(search.avoidBindings)-maxAvoidedBindings+1):], target.binding)
		}
		if err = c.waitToRetry(ctx, &search.backoff, err); err != nil {
			return nil, fmt.Errorf("dial %q: %w", service, err)
		}
	}
}

func validateServiceName(service string) error {
	if service == "" || len(service) > maxServiceNameSize {
		return apierror.New(apierror.InvalidArgument, "service name size=%d is not in 1..%d", len(service), maxServiceNameSize)
	}
	return nil
}

// establish opens the stream. It returns an error as soon as a new stream may
// try another host. Early data that may have arrived binds it to the first host.
func (d *dialer) establish(ctx context.Context, search *circuitSearch, hasEarlyData bool) error {
	d.startWaiting()
	defer d.finishOpening()
	var outage outage
	for attemptCount := 1; ; attemptCount++ {
		err := d.openCircuit(ctx, search)
		if err == nil || d.stream.State().Established {
			return nil
		}
		target, mayHaveDelivered := d.readDelivery()
		if !mayHaveDelivered || target.binding == 0 {
			return err
		}
		// One more circuit tells a dead egress from a dead host.
		if !hasEarlyData && attemptCount > 1 {
			return err
		}
		if search.backoff.isFinal(err) || outage.isFinal(err, openAbsenceTimeout) {
			return err
		}
		if err = d.waitToRetry(ctx, search, err); err != nil && !d.stream.State().Established {
			return err
		}
	}
}

// waitToRetry is Client.waitToRetry that ends early if the stream changes.
func (d *dialer) waitToRetry(ctx context.Context, search *circuitSearch, cause error) error {
	if err := d.client.checkActive(ctx); err != nil {
		return d.client.waitToRetry(ctx, &search.backoff, cause)
	}
	delay := search.backoff.computeDelay(cause)
	if errors.Is(cause, errUnanswered) {
		return nil
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for d.needsCircuit() {
		select {
		case <-d.wake:
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return d.client.waitToRetry(ctx, &search.backoff, cause)
		}
	}
	return nil
}
