package sdk

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// rebindDelay applies to the preferred routers, and bounds how long a service
	// stays offline after one returns. slowRebindDelay applies to the other
	// routers, and after a denial.
	rebindDelay     = 100 * time.Millisecond
	slowRebindDelay = 2 * time.Second
	// bindStagger is how long a bind may take before another router is tried beside it.
	bindStagger = 500 * time.Millisecond
	// maxConcurrentBinds is also the number of denials at which Listen gives up.
	maxConcurrentBinds = 8
)

// binder keeps a listener bound through the first routerCount routers that
// accept it, in order of preference.
type binder struct {
	client   *Client
	service  string
	options  listenOptions
	binding  uint64
	lifetime context.Context
	stop     context.CancelFunc
	wake     chan struct{}
	// started receives the outcome of Listen.
	started chan error

	// Lock order: mutex, then connection.mutex.
	mutex     sync.Mutex
	routers   map[string]*routerBinding
	lastError error
}

type routerBinding struct {
	// connection is non-nil while the listener is bound through it.
	connection *connection
	// attemptStart is nonzero while a bind is in progress.
	attemptStart clock.Instant
	retryTime    clock.Instant
	// failure is the outcome of the last attempt.
	failure error
	// withdrawn is a connection whose Unbound arrived during the attempt.
	withdrawn *connection
}

func newBinder(client *Client, service string, options listenOptions) *binder {
	b := &binder{
		client: client, service: service, options: options, binding: generateID(),
		wake: make(chan struct{}, 1), started: make(chan error, 1), routers: map[string]*routerBinding{},
	}
	b.lifetime, b.stop = context.WithCancel(client.lifetime)
	return b
}

func (b *binder) waitUntilBound(ctx context.Context) error {
	select {
	case err := <-b.started:
		return err
	case <-b.lifetime.Done():
		return ErrClosed
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.lastError == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; last error: %w", ctx.Err(), b.lastError)
}

// reportStart has an effect only the first time.
func (b *binder) reportStart(err error) {
	select {
	case b.started <- err:
	default:
	}
}

func (b *binder) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for b.lifetime.Err() == nil {
		select {
		case <-b.wake:
		case <-timer.C:
		case <-b.lifetime.Done():
			continue
		}
		routers, err := b.client.directory.listRouters(b.lifetime)
		b.mutex.Lock()
		isSettled := err == nil && b.reconcile(routers)
		if err != nil {
			b.lastError = err
			if !isTransient(err) {
				b.reportStart(err)
			}
		}
		b.mutex.Unlock()
		if !isSettled {
			timer.Reset(drawDuration(rebindDelay, 0.4, 0.6))
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, state := range b.routers {
		b.unbind(state)
	}
}

// reconcile starts binds and withdraws surplus ones. It requires mutex, and
// reports whether only an event can change its decisions.
func (b *binder) reconcile(routers []pki.RouterAddress) (isSettled bool) {
	now := clock.ReadProcessClock()
	attemptCount := 0
	for _, state := range b.routers {
		if state.connection != nil && state.connection.readState().closed {
			b.unbind(state)
		}
		if state.attemptStart != 0 {
			attemptCount++
		}
	}
	isSettled = true
	kept := map[*routerBinding]bool{}
	// expectedCount counts first attempts that are likely to succeed.
	expectedCount, untriedCount := 0, 0
	var denials []error
	for rank, router := range routers {
		if len(kept)+expectedCount >= b.options.routerCount && (len(kept) >= b.options.routerCount || b.routers[router.Name] == nil) {
			continue
		}
		state := b.routers[router.Name]
		if state == nil {
			state = &routerBinding{}
			b.routers[router.Name] = state
		}
		if state.connection != nil {
			if !state.connection.readState().draining {
				kept[state] = true
			}
			continue
		}
		if len(kept)+expectedCount >= b.options.routerCount {
			continue
		}
		isSettled = false
		if state.attemptStart == 0 && (state.failure == nil || now >= state.retryTime) && attemptCount < maxConcurrentBinds {
			attemptCount++
			state.attemptStart, state.withdrawn = now, nil
			go b.bind(router, state, rank < b.options.routerCount)
		}
		switch {
		case state.failure != nil && !isTransient(state.failure):
			denials = append(denials, state.failure)
		case state.failure == nil:
			untriedCount++
			if state.attemptStart != 0 && now.Sub(state.attemptStart) < bindStagger {
				expectedCount++
			}
		}
	}
	boundCount := 0
	for _, state := range b.routers {
		if state.connection != nil && !kept[state] && len(kept) > 0 {
			b.unbind(state)
		}
		if state.connection != nil {
			boundCount++
		}
	}
	switch {
	case boundCount > 0 && expectedCount == 0:
		b.reportStart(nil)
	case boundCount == 0 && len(denials) > 0 && (untriedCount == 0 || len(denials) >= maxConcurrentBinds):
		b.reportStart(denials[0])
	}
	return isSettled
}

func (b *binder) bind(router pki.RouterAddress, state *routerBinding, isPreferred bool) {
	defer sendWakeup(b.wake)
	through, err := b.client.pool.getConnection(b.lifetime, router)
	if err == nil {
		through.addUsers(1)
		err = b.requestBind(through)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state.attemptStart, state.connection = 0, through
	if err == nil && state.withdrawn == through {
		err = errWithdrawn
	}
	if err == nil {
		err = b.lifetime.Err()
	}
	if err != nil {
		b.recordFailure(router.Name, state, err, isPreferred)
		return
	}
	state.failure = nil
	b.client.options.logger.Info("bound service", "service", b.service, "router", router.Name)
}

func (b *binder) requestBind(through *connection) error {
	through.startHosting()
	if through.readState().draining && b.isBoundElsewhere() {
		return apierror.New(apierror.Unavailable, "router %q is draining", through.routerName)
	}
	request := &wirev1.Bind{Service: b.service, Instance: b.options.instance, Binding: b.binding}
	// The reply is awaited even after Close, because an Unbind that precedes it has no effect.
	_, err := through.request(b.client.lifetime, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Bind{Bind: request}}, nil)
	return err
}

func (b *binder) isBoundElsewhere() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, state := range b.routers {
		if state.connection != nil {
			return true
		}
	}
	return false
}

// recordFailure requires mutex. It also withdraws a bind whose reply was abandoned.
func (b *binder) recordFailure(routerName string, state *routerBinding, err error, isPreferred bool) {
	b.unbind(state)
	if apierror.CodeOf(err) != apierror.CodeOf(state.failure) && b.lifetime.Err() == nil {
		b.client.options.logger.Warn("cannot bind service", "service", b.service, "router", routerName, "error", err)
	}
	delay := slowRebindDelay
	if isPreferred && isTransient(err) {
		delay = rebindDelay
	}
	state.failure, b.lastError = err, err
	state.retryTime = clock.ReadProcessClock().Add(drawDuration(delay, 0.5, 1))
}

// unbind requires mutex.
func (b *binder) unbind(state *routerBinding) {
	if state.connection == nil {
		return
	}
	_ = state.connection.frames.SendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Unbind{Unbind: &wirev1.Unbind{Binding: b.binding}}})
	state.connection.addUsers(-1)
	state.connection = nil
}

var errWithdrawn = apierror.New(apierror.PermissionDenied, "the router withdrew the terminator")

// handleUnbound keeps trying, so that the service returns with its policy.
func (b *binder) handleUnbound(through *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := b.routers[through.routerName]
	if state == nil {
		return
	}
	state.withdrawn = through
	if state.connection == through {
		b.recordFailure(through.routerName, state, errWithdrawn, false)
		sendWakeup(b.wake)
	}
}
