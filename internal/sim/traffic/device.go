package traffic

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// device is one identity and its current SDK client.
type device struct {
	*plan.Device
	owner       *Devices
	routers     []plan.NodeID
	network     wire.Network
	credentials *pki.Credentials

	// mutex is a leaf in the lock order.
	mutex  sync.Mutex
	client *sdk.Client
	// useCount counts open circuits and running operations. client is replaced only at 0.
	useCount int
	// forced is the unfinished record of a forced re-authentication, or nil.
	forced *history.Login
}

// newClient returns a client that uses the routers of credentials, in their order.
func newClient(credentials *pki.Credentials, network wire.Network, options ...sdk.Option) *sdk.Client {
	names := make([]string, len(credentials.Routers))
	for index, router := range credentials.Routers {
		names[index] = router.Name
	}
	return sdk.New(credentials, append(options, sdk.WithNetwork(network), sdk.WithRouters(names...))...)
}

// classifyError returns the code that the history records for err.
func classifyError(err error) apierror.Code {
	code := apierror.CodeOf(err)
	if code == apierror.Internal && !errors.Is(err, apierror.Internal) {
		// A timeout or reset carries no code.
		return apierror.Unavailable
	}
	return code
}

func (d *device) createClient() *sdk.Client {
	return newClient(d.credentials, d.network, sdk.WithLoginObserver(d.recordLogin))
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
	if d.useCount > 0 {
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

// reply is the outcome of one request.
type reply struct {
	// conn is open if err is nil.
	conn *sdk.Conn
	// arrival is the offset of the first reply byte, or of the failure.
	arrival time.Duration
	err     error
	// wrong means that the reply failed verification.
	wrong bool
}

// repeatDelay precedes the repeat of a request whose outcome is unknown.
const repeatDelay = 5 * time.Millisecond

var errWrongReply = apierror.New(apierror.Internal, "the reply failed verification")

// sendRequest dials service with a random request as early data, and verifies
// the reply. ctx must have a deadline.
func (d *device) sendRequest(ctx context.Context, client *sdk.Client, service *plan.Service, kind byte) reply {
	buffers := d.owner.exchanges.get()
	defer d.owner.exchanges.put(buffers)
	fillPattern(buffers.request, rand.Uint64(), uint64(d.Identity))
	buffers.request[0] = kind
	conn, err := client.DialEarly(ctx, service.Name, buffers.request)
	// The SDK never repeats early data that a host may have got. This request is
	// idempotent, so the device does, within the same deadline.
	for errors.Is(err, sdk.ErrOutcomeUnknown) && process.Sleep(ctx, repeatDelay) {
		conn, err = client.DialEarly(ctx, service.Name, buffers.request)
	}
	if err != nil {
		return reply{arrival: d.owner.child.Now(), err: err}
	}
	deadline, _ := ctx.Deadline()
	_ = conn.SetReadDeadline(deadline)
	count, err := conn.Read(buffers.reply)
	result := reply{conn: conn, arrival: d.owner.child.Now(), err: err}
	if err == nil {
		_, result.err = io.ReadFull(conn, buffers.reply[count:])
	}
	_ = conn.SetReadDeadline(time.Time{})
	if result.err == nil && !buffers.verifyReply(service.Name, d.credentials.Name) {
		result.err, result.wrong = errWrongReply, true
	}
	if result.err != nil {
		_ = conn.Abort()
	}
	return result
}

// lookUpServices records a lookup, and compares the view with the plan.
func (d *device) lookUpServices(ctx context.Context, client *sdk.Client, cacheDropped bool) error {
	child := d.owner.child
	start := child.Now()
	view, err := client.Services(ctx)
	record := history.Lookup{Start: start, Latency: child.Now() - start, Identity: d.Identity, Code: classifyError(err), Index: view.Index, CacheDropped: cacheDropped}
	record.WrongView = err == nil && !slices.EqualFunc(view.Services, d.owner.expectedViews[d.Team](), func(service sdk.Service, name string) bool {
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
	end := child.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forced = nil
	record.Latency, record.Code = end-start, classifyError(err)
	record.Ineligible = !child.Truth.CanReachController(d.Site, d.routers, start, end)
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
