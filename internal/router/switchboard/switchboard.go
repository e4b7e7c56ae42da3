// Package switchboard runs the sans-I/O circuit tables of package ownership on
// real links, control connections and timers.
package switchboard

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

// Options configures a Switchboard.
type Options struct {
	Credentials *pki.Credentials
	Incarnation ids.Incarnation
	Links       *link.Manager
	Pool        *control.Pool
	Memory      *control.Memory
	Observer    ownership.Observer
}

// Switchboard is safe for concurrent use.
//
// Lock order: the link manager, then one of the two tables, then the control
// pool. No goroutine holds both tables' locks.
type Switchboard struct {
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

// New returns a Switchboard that stops when ctx ends.
func New(ctx context.Context, options Options) *Switchboard {
	board := &Switchboard{options: options, ctx: ctx, ticketKeys: map[ids.Controller]ticketKey{}}
	self := ids.Router(options.Credentials.ID)
	// A single router is a valid path.
	localPath, _ := route.NewPath(self)
	board.loopback = NewQueue(func(frame []byte) { board.HandleFrame(localPath, frame) })
	board.ingress = ownership.NewIngress(self, options.Incarnation, output{board}, options.Observer)
	board.egress = ownership.NewEgress(self, options.Incarnation, output{board})
	return board
}

// useIngress runs action under the ingress's lock. Reading the clock inside
// the lock keeps the table's time monotonic.
func (b *Switchboard) useIngress(action func(now clock.Instant)) {
	b.ingressMutex.Lock()
	defer b.ingressMutex.Unlock()
	action(clock.ReadProcessClock())
}

func (b *Switchboard) useEgress(action func()) {
	b.egressMutex.Lock()
	defer b.egressMutex.Unlock()
	action()
}

func isDialed(channel uint64) bool { return channel%2 == 1 }

// Tick performs periodic work, and is due every 100 ms.
func (b *Switchboard) Tick() {
	b.useIngress(func(now clock.Instant) {
		b.controllers = b.options.Pool.ListControllers(now, b.controllers[:0])
		b.ingress.Tick(now, b.controllers)
	})
	b.useEgress(func() {
		now := clock.ReadProcessClock()
		b.egress.Tick(now)
		b.revalidateIfDue(now)
	})
}

// Dial asks the controllers for a route, and opens the circuit.
func (b *Switchboard) Dial(device *ownership.Device, identity *wirev1.Device, request *wirev1.OpenChannel) {
	var sequence uint64
	var accepted bool
	b.useIngress(func(clock.Instant) { sequence, accepted = b.ingress.BeginDial(device, request) })
	if !accepted {
		return
	}
	b.options.Pool.Call(control.Call{
		Need: control.NeedDial,
		NewRequest: func(controller ids.Controller) *wirev1.RouterMessage {
			var attempt *wirev1.DialRequest
			b.useIngress(func(now clock.Instant) { attempt = b.ingress.NewAttempt(now, sequence, controller) })
			if attempt == nil {
				return nil
			}
			attempt.Device = identity
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: attempt}}
		},
		Finish: func(controller ids.Controller, reply *wirev1.ControllerMessage) {
			b.useIngress(func(now clock.Instant) {
				if failure := reply.GetError(); failure != nil {
					b.ingress.FailDial(sequence, failure)
				} else {
					b.ingress.AcceptRoute(now, b.options.Pool.ClusterTime(), sequence, controller, reply.GetDial().GetSealedTicket())
				}
			})
		},
	})
}

// SendSegment forwards a segment from a device.
func (b *Switchboard) SendSegment(device *ownership.Device, channel uint64, segment []byte) {
	if isDialed(channel) {
		b.useIngress(func(now clock.Instant) { b.ingress.SendSegment(now, device, channel, segment) })
	} else {
		b.useEgress(func() { b.egress.SendSegment(device, channel, segment) })
	}
}

// CloseChannel closes a circuit at a device's request.
func (b *Switchboard) CloseChannel(device *ownership.Device, channel uint64, reason *apiv1.Error) {
	const maxReasonLength = 1024
	if reason != nil && len(reason.Message) > maxReasonLength {
		reason = &apiv1.Error{Code: reason.Code, Message: "the reason exceeds 1024 bytes"}
	}
	if isDialed(channel) {
		b.useIngress(func(now clock.Instant) { b.ingress.CloseChannel(now, device, channel, reason) })
	} else {
		b.useEgress(func() { b.egress.CloseChannel(device, channel, reason) })
	}
}

// HandleStall checks the path of a channel that a client dialed.
func (b *Switchboard) HandleStall(device *ownership.Device, channel uint64) {
	b.useIngress(func(now clock.Instant) { b.ingress.HandleStall(now, device, channel) })
}

// ExtendSession records a login of the device.
func (b *Switchboard) ExtendSession(device *ownership.Device, lifetime time.Duration) {
	b.useIngress(func(now clock.Instant) { b.ingress.ExtendSession(device, now.Add(lifetime)) })
}

// Bind brings a terminator online that was authorized at index.
func (b *Switchboard) Bind(device *ownership.Device, presence *wirev1.Presence, index uint64) (err error) {
	if presence.ServiceId == 0 {
		return apierror.New(apierror.Internal, "the bind reply has no service_id")
	}
	b.useEgress(func() { err = b.egress.Bind(device, presence, index) })
	return err
}

// Unbind withdraws a terminator.
func (b *Switchboard) Unbind(device *ownership.Device, binding ids.Binding) {
	b.useEgress(func() { b.egress.Unbind(device, binding) })
}

// DetachDevice ends everything that a disconnected device had.
func (b *Switchboard) DetachDevice(device *ownership.Device) {
	b.useIngress(func(now clock.Instant) { b.ingress.DetachDevice(now, device) })
	b.useEgress(func() { b.egress.DetachDevice(device) })
}

// HandleFrame processes a frame whose path ends at this router.
func (b *Switchboard) HandleFrame(path route.Path, body []byte) {
	frame, err := ownership.ParseFrame(body)
	switch {
	case err != nil:
	case frame.Kind.IsReturn():
		b.useIngress(func(now clock.Instant) { b.ingress.HandleFrame(now, path, frame) })
	default:
		b.useEgress(func() { b.egress.HandleFrame(clock.ReadProcessClock(), path, frame) })
	}
}

// HandleLinkDown moves the circuits off a link.
func (b *Switchboard) HandleLinkDown(failed route.Link) {
	b.useIngress(func(now clock.Instant) { b.ingress.HandleLinkDown(now, failed) })
}

// HandleRevoke applies a controller's command, if it owns the circuits.
func (b *Switchboard) HandleRevoke(controller ids.Controller, command *wirev1.Revoke) {
	b.useIngress(func(now clock.Instant) { b.ingress.HandleRevoke(now, controller, command) })
}

// ReportPresence sends every online terminator to controller.
func (b *Switchboard) ReportPresence(controller ids.Controller) {
	b.useEgress(func() {
		report := &wirev1.PresenceReport{Full: true, Terminators: b.egress.ListPresence()}
		b.options.Pool.Send(controller, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: report}}, nil)
	})
}

// CountCircuits returns the number of circuits that start and that end here.
func (b *Switchboard) CountCircuits() (ingressCount, egressCount int) {
	b.useIngress(func(clock.Instant) { ingressCount = b.ingress.Len() })
	b.useEgress(func() { egressCount = b.egress.Len() })
	return ingressCount, egressCount
}

// CountByOwner returns the number of circuits that start here, by owner.
func (b *Switchboard) CountByOwner() (counts map[ids.Controller]int) {
	b.useIngress(func(clock.Instant) { counts = b.ingress.CountByOwner() })
	return counts
}
