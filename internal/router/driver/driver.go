// Package driver runs the sans-I/O circuit tables of package ownership on
// real links, control connections and timers.
package driver

import (
	"context"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/control"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Options configures a Driver.
type Options struct {
	Credentials *pki.Credentials
	Incarnation ids.Incarnation
	Links       *link.Manager
	Pool        *control.Pool
	State       *control.StateStore
	Observer    ownership.Observer
}

// Driver is safe for concurrent use.
//
// Lock order: the link manager, then one of the two tables, then the control
// pool. No goroutine holds both tables' locks.
type Driver struct {
	options Options
	ctx     context.Context
	// loopback carries the frames of circuits that start and end at this router.
	loopback *Queue[[]byte]

	ingressMutex sync.Mutex
	ingress      *ownership.Ingress
	wakeTimer    *time.Timer
	controllers  []ownership.ControllerState

	egressMutex  sync.Mutex
	egress       *ownership.Egress
	ticketKeys   map[ids.Controller]ticketKey
	revalidateAt clock.Instant
}

// New returns a Driver that stops when ctx ends.
func New(ctx context.Context, options Options) *Driver {
	created := &Driver{options: options, ctx: ctx, ticketKeys: map[ids.Controller]ticketKey{}}
	self := ids.Router(options.Credentials.ID)
	// A single router is a valid path.
	localPath, _ := route.NewPath(self)
	created.loopback = NewQueue(func(frame []byte) { created.HandleFrame(localPath, frame) })
	created.ingress = ownership.NewIngress(self, options.Incarnation, output{created}, options.Observer)
	created.egress = ownership.NewEgress(self, options.Incarnation, output{created})
	return created
}

// useIngress runs action under the ingress's lock. Reading the clock inside
// the lock keeps the table's time monotonic.
func (d *Driver) useIngress(action func(now clock.Instant)) {
	d.ingressMutex.Lock()
	defer d.ingressMutex.Unlock()
	action(clock.ReadProcessClock())
}

func (d *Driver) useEgress(action func()) {
	d.egressMutex.Lock()
	defer d.egressMutex.Unlock()
	action()
}

func isDialed(channel uint64) bool { return channel%2 == 1 }

// Tick performs periodic work, and is due every 100 ms.
func (d *Driver) Tick() {
	d.useIngress(func(now clock.Instant) {
		d.controllers = d.options.Pool.ListControllers(now, d.controllers[:0])
		d.ingress.Tick(now, d.controllers)
	})
	d.useEgress(func() {
		now := clock.ReadProcessClock()
		d.egress.Tick(now)
		d.revalidateIfDue(now)
	})
}

// Dial asks the controllers for a route, and opens the circuit.
func (d *Driver) Dial(device *ownership.Device, identity *wirev1.Device, request *wirev1.OpenChannel) {
	var sequence uint64
	var accepted bool
	d.useIngress(func(clock.Instant) { sequence, accepted = d.ingress.BeginDial(device, request) })
	if !accepted {
		return
	}
	d.options.Pool.Call(control.Call{
		Need: control.NeedDial,
		NewRequest: func(controller ids.Controller) *wirev1.RouterMessage {
			var attempt *wirev1.DialRequest
			d.useIngress(func(now clock.Instant) { attempt = d.ingress.NewAttempt(now, sequence, controller) })
			if attempt == nil {
				return nil
			}
			attempt.Device = identity
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: attempt}}
		},
		Finish: func(controller ids.Controller, reply *wirev1.ControllerMessage) {
			d.useIngress(func(now clock.Instant) {
				if failure := reply.GetError(); failure != nil {
					d.ingress.FailDial(sequence, failure)
				} else {
					d.ingress.AcceptRoute(now, d.options.Pool.ClusterTime(), sequence, controller, reply.GetDial().GetSealedTicket())
				}
			})
		},
	})
}

// SendSegment forwards a segment from a device.
func (d *Driver) SendSegment(device *ownership.Device, channel uint64, segment []byte) {
	if isDialed(channel) {
		d.useIngress(func(now clock.Instant) { d.ingress.SendSegment(now, device, channel, segment) })
	} else {
		d.useEgress(func() { d.egress.SendSegment(device, channel, segment) })
	}
}

// CloseChannel closes a circuit at a device's request.
func (d *Driver) CloseChannel(device *ownership.Device, channel uint64, reason *apiv1.Error) {
	const maxReasonLength = 1024
	if reason != nil && len(reason.Message) > maxReasonLength {
		reason = &apiv1.Error{Code: reason.Code, Message: "the reason exceeds 1024 bytes"}
	}
	if isDialed(channel) {
		d.useIngress(func(now clock.Instant) { d.ingress.CloseChannel(now, device, channel, reason) })
	} else {
		d.useEgress(func() { d.egress.CloseChannel(device, channel, reason) })
	}
}

// HandleStall checks the path of a channel that a client dialed.
func (d *Driver) HandleStall(device *ownership.Device, channel uint64) {
	d.useIngress(func(now clock.Instant) { d.ingress.HandleStall(now, device, channel) })
}

// ExtendSession records a login of the device.
func (d *Driver) ExtendSession(device *ownership.Device, lifetime time.Duration) {
	d.useIngress(func(now clock.Instant) { d.ingress.ExtendSession(device, now.Add(lifetime)) })
}

// Bind brings a terminator online that was authorized at index.
func (d *Driver) Bind(device *ownership.Device, presence *wirev1.Presence, index uint64) (err error) {
	if presence.ServiceId == 0 {
		return apierror.New(apierror.Internal, "the bind reply has no service_id")
	}
	d.useEgress(func() { err = d.egress.Bind(device, presence, index) })
	return err
}

// Unbind withdraws a terminator.
func (d *Driver) Unbind(device *ownership.Device, binding ids.Binding) {
	d.useEgress(func() { d.egress.Unbind(device, binding) })
}

// DetachDevice ends everything that a disconnected device had.
func (d *Driver) DetachDevice(device *ownership.Device) {
	d.useIngress(func(now clock.Instant) { d.ingress.DetachDevice(now, device) })
	d.useEgress(func() { d.egress.DetachDevice(device) })
}

// HandleFrame processes a frame whose path ends at this router.
func (d *Driver) HandleFrame(path route.Path, body []byte) {
	frame, err := ownership.ParseFrame(body)
	switch {
	case err != nil:
	case frame.Kind.IsReturn():
		d.useIngress(func(now clock.Instant) { d.ingress.HandleFrame(now, path, frame) })
	default:
		d.useEgress(func() { d.egress.HandleFrame(clock.ReadProcessClock(), path, frame) })
	}
}

// HandleLinkDown moves the circuits off a link.
func (d *Driver) HandleLinkDown(failed route.Link) {
	d.useIngress(func(now clock.Instant) { d.ingress.HandleLinkDown(now, failed) })
}

// HandleRevoke applies a controller's command, if it owns the circuits.
func (d *Driver) HandleRevoke(controller ids.Controller, command *wirev1.Revoke) {
	d.useIngress(func(now clock.Instant) { d.ingress.HandleRevoke(now, controller, command) })
}

// ReportPresence sends every online terminator to controller.
func (d *Driver) ReportPresence(controller ids.Controller) {
	d.useEgress(func() {
		report := &wirev1.PresenceReport{Full: true, Terminators: d.egress.ListPresence()}
		d.options.Pool.Send(controller, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: report}}, nil)
	})
}

// CountCircuits returns the number of circuits that start and that end here.
func (d *Driver) CountCircuits() (ingressCount, egressCount int) {
	d.useIngress(func(clock.Instant) { ingressCount = d.ingress.Len() })
	d.useEgress(func() { egressCount = d.egress.Len() })
	return ingressCount, egressCount
}
