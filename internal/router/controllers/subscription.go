package controllers

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// subscription holds the services whose changes of listeners the controllers announce to this router.
type subscription struct {
	services ordered.Map[ids.Service, uint32]
	// sentCount is the length of the prefix of services that the controllers have. timer sends the rest.
	sentCount int
	timer     clock.Timer
}

// Subscribe adds service to those that Changes.presence lists.
func (p *Pool) Subscribe(now clock.Instant, service ids.Service) {
	p.subscription.services.Set(service, uint32(service))
	p.Timers.ScheduleBy(&p.subscription.timer, now)
}

// Unsubscribe removes service. The controllers learn of that with the next Subscribe.
func (p *Pool) Unsubscribe(service ids.Service) {
	p.subscription.services.Delete(service)
	p.subscription.sentCount = 0
}

func (p *Pool) sendSubscription(clock.Instant) {
	for _, session := range p.sessions {
		session.Send(protocol.FlagUrgent, p.subscription.newMessage(p.subscription.sentCount))
	}
	p.subscription.sentCount = p.subscription.services.Len()
}

func (s *subscription) newMessage(offset int) *wirev1.RouterMessage {
	body := &wirev1.Subscription{Full: offset == 0, ServiceIds: s.services.Values()[offset:]}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Subscription{Subscription: body}}
}
