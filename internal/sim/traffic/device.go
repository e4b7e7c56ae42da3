package traffic

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// device is one identity and its current SDK client.
type device struct {
	*plan.Device
	owner       *Devices
	routers     []plan.NodeID
	credentials *pki.Credentials
	// connectionAttemptCount counts the TCP connections that the device has started.
	connectionAttemptCount atomic.Uint32
	// listener is nil unless the device hosts the addressable service.
	listener atomic.Pointer[sdk.Listener]

	// mutex is a leaf in the lock order.
	mutex   sync.Mutex
	client  *sdk.Client
	network *faultnet.Network
	// offCount counts the power-offs in force, and lastPowerOn is when one last ended.
	offCount    int
	lastPowerOn time.Duration
	// useCount counts open circuits and running operations. A cold connect replaces client only at 0.
	useCount int
	// forced is the unfinished record of a forced re-authentication, or nil.
	forced *history.Login
}

// newClient returns a client that uses the routers of credentials, in their order.
func newClient(credentials *pki.Credentials, network *faultnet.Network, options ...sdk.Option) *sdk.Client {
	names := make([]string, len(credentials.Routers))
	for index, router := range credentials.Routers {
		names[index] = router.Name
	}
	client, err := sdk.New(credentials.Encode(), append(options, sdk.WithNetwork(network), sdk.WithRouters(names...))...)
	if err != nil {
		panic(fmt.Errorf("the generated identity=%q is invalid: %w", credentials.Name, err))
	}
	return client
}

// createClient needs mutex, once the traffic runs.
func (d *device) createClient() *sdk.Client {
	return newClient(d.credentials, d.network, sdk.WithLoginObserver(d.recordLogin))
}

// createNetwork needs mutex, once the traffic runs.
func (d *device) createNetwork() *faultnet.Network {
	network := d.owner.child.Fabric.NewNetwork(d.Site)
	network.OnDial = func() {
		d.connectionAttemptCount.Add(1)
		d.owner.connectionAttemptCount.Add(1)
	}
	return network
}

// getClient returns the current client to a caller that has acquired the device.
func (d *device) getClient() *sdk.Client {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.client
}

// wasOffSince reports whether the device has been powered off at any time from start until now.
func (d *device) wasOffSince(start time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.offCount > 0 || d.lastPowerOn > start
}

// powerOff ends the device silently. After duration it starts with no session, and logs in.
func (d *device) powerOff(ctx context.Context, start, duration time.Duration) {
	child := d.owner.child
	d.mutex.Lock()
	d.offCount++
	network, client := d.network, d.client
	d.mutex.Unlock()
	network.PowerOff(duration)
	_ = client.Close()
	if start+duration >= child.Plan.Scenario.Duration || !child.SleepUntil(ctx, start+duration) {
		return
	}
	d.mutex.Lock()
	d.offCount--
	d.lastPowerOn = child.Now()
	if d.offCount == 0 {
		d.network = d.createNetwork()
		d.client = d.createClient()
	}
	d.mutex.Unlock()
	defer d.release()
	ctx, cancel := d.owner.limitOperation(ctx, start+duration)
	defer cancel()
	// A failure shows in the device's later operations.
	d.acquire()
	_ = d.start(ctx)
}

// start logs in, and binds the addressable service if the device hosts it.
func (d *device) start(ctx context.Context) error {
	child, client := d.owner.child, d.getClient()
	if err := client.Connect(ctx); err != nil || !child.Plan.IsAddressableHost(d.Device) {
		return err
	}
	// With one router, each roam moves the listener.
	service := child.Plan.AddressableService.Name
	listener, err := client.Listen(ctx, service, sdk.WithRouterCount(1))
	if err == nil {
		d.listener.Store(listener)
		// A reply verifies only if it is from the named device.
		go (&Hosts{child: child, exchanges: d.owner.exchanges}).acceptConnections(context.WithoutCancel(ctx), listener, d.Name()+service)
	}
	return err
}

// acquire keeps the device's client until release.
func (d *device) acquire() *sdk.Client {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.useCount++
	return d.client
}

// acquireCold is acquire with a new client, and returns the old one for the
// caller to close. Both are nil if the device is in use.
func (d *device) acquireCold() (current, previous *sdk.Client) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.useCount > 0 || d.offCount > 0 {
		return nil, nil
	}
	d.useCount++
	previous, d.client = d.client, d.createClient()
	return d.client, previous
}

func (d *device) release() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.useCount--
}

// lookUpServices records a lookup, and compares the view with the plan.
func (d *device) lookUpServices(ctx context.Context, client *sdk.Client, cacheDropped bool) error {
	child := d.owner.child
	start := child.Now()
	view, err := client.Services(ctx)
	record := history.Lookup{Start: start, Latency: child.Now() - start, Identity: d.Identity, Code: classifyError(err), Index: view.Index, CacheDropped: cacheDropped}
	record.WrongView = err == nil && !slices.EqualFunc(view.Services, d.owner.listExpectedServices(d), func(service sdk.Service, name string) bool {
		return service.Name == name
	})
	history.Append(child.Recorder, record)
	return err
}

// recordLogin records each login that got an answer. An attempt that the SDK
// retries shows in the latency of the operation that needed it.
func (d *device) recordLogin(login sdk.Login) {
	child := d.owner.child
	record := history.Login{Start: child.Now() - login.Elapsed, Latency: login.Elapsed, Identity: d.Identity, Code: classifyError(login.Err)}
	isAnswer := slices.Contains([]apierror.Code{0, apierror.LeaseExpired, apierror.Unauthenticated, apierror.PermissionDenied}, record.Code)
	if record.Start < 0 || record.Start > child.Plan.Scenario.Duration+child.Plan.Scenario.Traffic.ConnectTimeout || !isAnswer {
		return
	}
	if login.Err == nil {
		session, err := token.ParseSession(login.Token)
		if err != nil || session.IdentityID != d.Identity {
			child.RecordIncident("identity %d got a token for identity %d (parse error: %v)", d.Identity, session.IdentityID, err)
		}
		record.Issuer, record.Lifetime = session.KeyID.Controller, time.Until(session.ExpiresAt)
		child.AddProgress(process.Progress{Logins: 1})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.forced != nil && login.Err == nil {
		d.forced.Issuer, d.forced.Lifetime = record.Issuer, record.Lifetime
		d.forced = nil
		return
	}
	history.Append(child.Recorder, record)
}

// reauthenticate forces a login whose intended start is start.
func (d *device) reauthenticate(ctx context.Context, start time.Duration) {
	child, client := d.owner.child, d.acquire()
	defer d.release()
	record := &history.Login{Start: start, Identity: d.Identity, Forced: true}
	d.mutex.Lock()
	d.forced = record
	d.mutex.Unlock()
	ctx, cancel := d.owner.limitOperation(ctx, start)
	defer cancel()
	err := client.Reauthenticate(ctx)
	end, wasOff := child.Now(), d.wasOffSince(start)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forced = nil
	record.Latency, record.Code = end-start, classifyError(err)
	record.Ineligible = wasOff || !child.Truth.CanReachController(d.Site, d.routers, start, end)
	history.Append(child.Recorder, *record)
}

// roam moves the device to the next of its routers that the ground truth says is running.
func (d *device) roam(ctx context.Context, start time.Duration) {
	child, client := d.owner.child, d.acquire()
	defer d.release()
	ctx, cancel := d.owner.limitOperation(ctx, start)
	defer cancel()
	name := client.Router()
	current := slices.IndexFunc(d.credentials.Routers, func(router pki.RouterAddress) bool { return router.Name == name })
	for step := 1; step < len(d.routers); step++ {
		if next := (current + step) % len(d.routers); child.Truth.IsRunning(d.routers[next], start) {
			// A failure leaves the device where it is, and shows in its later operations.
			if err := client.Roam(ctx, d.credentials.Routers[next].Name); err != nil {
				child.Logger.Warn("roaming failed", "identity", d.Identity, "error", err)
			}
			return
		}
	}
}
