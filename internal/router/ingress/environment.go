package ingress

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// probeRate is the number of probes that each second earns.
	probeRate = 20
	// probeBurst lets an ingress test all the listeners of a lost region at once.
	probeBurst = 512
)

// environment is what the parts of an Ingress share: the rest of the router, and one credit for all their probes.
type environment struct {
	*machine.Environment
	pool          *controllers.Pool
	links         *link.Table
	probeCredit   liveness.Credit
	tolerance     liveness.Tolerance
	repairs       repairBudget
	transitCredit transitCredit
	lastRequestID uint64
	closeTimes    closeTimes
	// admittingListeners holds each listener whose listenerAdmission is not zero.
	admittingListeners ordered.Map[*listener, *listener]
	// header and scratch are reused so that a frame costs no allocation.
	header  protocol.Header
	scratch [protocol.MaxHeaderSize]byte
}

// runAt schedules a call that cannot be canceled.
func (e *environment) runAt(deadline clock.Instant, run func(now clock.Instant)) {
	e.Timers.Schedule(&clock.Timer{Fire: run}, deadline)
}

func (e *environment) newRequestID() uint64 {
	e.lastRequestID++
	return e.lastRequestID
}

// sendMessage completes header, which may answer an earlier incarnation. It does nothing if its path is empty.
func (e *environment) sendMessage(now clock.Instant, flags protocol.Flags, header protocol.Header, message *wirev1.CircuitMessage) {
	if header.Path.Len() > 0 {
		header.Kind = protocol.KindMessage
		header.Incarnation = cmp.Or(header.Incarnation, e.Incarnation)
		e.links.SendMessage(now, flags, &header, message)
	}
}

// allowsProbe keeps half of the burst for the probes that a device waits for.
func (e *environment) allowsProbe(now clock.Instant, isAwaited bool) bool {
	debt := e.probeCredit.ComputeDebt(now, probeRate)
	return debt < probeBurst/2 || isAwaited && debt < probeBurst
}

// canSend is false if path is empty or lacks its first link.
func (e *environment) canSend(path protocol.Path) bool {
	return path.Len() == 1 || path.Len() > 1 && e.links.HasLink(path.At(1))
}

// sendProbe does nothing, and so costs no credit, unless canSend holds for the path of header.
func (e *environment) sendProbe(now clock.Instant, header protocol.Header) {
	if e.canSend(header.Path) {
		e.probeCredit.RecordProbe(now, probeRate)
		e.sendMessage(now, protocol.FlagUrgent, header, &wirev1.CircuitMessage{RequestId: e.newRequestID(), Body: &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}})
	}
}
