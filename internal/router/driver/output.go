package driver

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// output performs the tables' I/O. Each method runs under the lock of the table that calls it.
type output struct{ *Driver }

func (o output) SendFrame(path route.Path, frame ownership.Frame) bool {
	var buffer [256]byte
	header := frame.AppendHeader(buffer[:0])
	if path.Len() == 1 {
		encoded := append(append(make([]byte, 0, len(header)+len(frame.Payload)), header...), frame.Payload...)
		o.loopback.Offer(encoded, len(encoded))
		return true
	}
	var flags link.Flags
	if !frame.Kind.IsReturn() {
		flags = link.FlagReport
	}
	if frame.Kind.WatchesPath() {
		flags |= link.FlagWatch
	}
	if frame.Kind.IsBackground() {
		flags |= link.FlagBackground
	}
	if frame.Kind == ownership.KindAck {
		// The host's first segment usually follows.
		flags |= link.FlagMore
	}
	return o.options.Links.Send(path, flags, header, frame.Payload)
}

func (o output) SendControl(controller ids.Controller, message *wirev1.RouterMessage, handle ownership.ReplyHandler) {
	var handleLocked func(*wirev1.ControllerMessage)
	if handle != nil {
		handleLocked = func(reply *wirev1.ControllerMessage) {
			if o.ctx.Err() == nil {
				o.useIngress(func(now clock.Instant) { handle(now, reply) })
			}
		}
	}
	o.options.Pool.Send(controller, message, handleLocked)
}

func (o output) WakeAt(deadline clock.Instant) {
	delay := deadline.Sub(clock.ReadProcessClock())
	if o.wakeTimer != nil {
		o.wakeTimer.Reset(delay)
		return
	}
	o.wakeTimer = time.AfterFunc(delay, func() {
		if o.ctx.Err() == nil {
			o.useIngress(o.ingress.Wake)
		}
	})
}

func (o output) ClusterTime() time.Time { return o.options.Pool.ClusterTime() }

func (o output) AnnouncePresence(presence *wirev1.Presence) {
	report := &wirev1.PresenceReport{Terminators: []*wirev1.Presence{presence}}
	o.options.Pool.Broadcast(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: report}})
}

// ticketKey is derived from exchangeKey, a controller's public key.
type ticketKey struct {
	exchangeKey []byte
	key         *token.TicketKey
}

func (o output) VerifyTicket(sealed []byte) (*wirev1.Ticket, error) {
	content, err := token.ParseTicket(sealed)
	if err != nil {
		return nil, err
	}
	id := ids.Controller(content.ControllerId)
	member := o.options.State.FindController(id)
	if member == nil {
		return nil, fmt.Errorf("controller %d is not a member", id)
	}
	cached := o.ticketKeys[id]
	if cached.key == nil || !bytes.Equal(cached.exchangeKey, member.ExchangeKey) {
		credentials := o.options.Credentials
		key, err := token.DeriveTicketKey(credentials.ExchangeKey(), member.ExchangeKey, credentials.ClusterID)
		if err != nil {
			return nil, err
		}
		cached = ticketKey{exchangeKey: member.ExchangeKey, key: key}
		o.ticketKeys[id] = cached
	}
	if !cached.key.Verify(sealed) {
		return nil, errors.New("the ticket's MAC is wrong")
	}
	return content, nil
}
