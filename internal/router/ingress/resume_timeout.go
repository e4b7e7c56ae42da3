package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// announceResumeTimeout tells each device that has a circuit to the service. It would otherwise learn of an edit only with its next offer.
func (s *service) announceResumeTimeout() {
	changed := &wirev1.ResumeTimeoutChanged{ServiceId: uint32(s.id), Host: s.host, ResumeTimeoutMs: s.statement.resumeTimeoutMs}
	message := &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_ResumeTimeoutChanged{ResumeTimeoutChanged: changed}}
	listeners, isTold := s.listeners, map[*Client]bool{}
	if s.host == "" {
		listeners = s.listKnownListeners()
	}
	for _, target := range listeners {
		for _, each := range target.circuits {
			if !isTold[each.client] {
				isTold[each.client] = true
				each.client.conn.SendMessage(protocol.Flow{}, 0, message)
			}
		}
	}
}

// isAbsenceUnproven reports whether an offline listener must not end the streams that resume_timeout_ms keeps. A controller
// without quorum may be cut off together with this router, while the host is online with the majority. s may be nil.
func (s *service) isAbsenceUnproven() bool {
	return s != nil && protocol.ComputeResumeExtension(s.statement.resumeTimeoutMs) > 0 && !s.cache.pool.HasCurrent()
}

// hideAbsence returns a reply that gives UNAVAILABLE, as with no controller, in place of an answer that calls binding offline.
func hideAbsence(binding ids.Binding, reply func(*wirev1.Offer, *apiv1.Error)) func(*wirev1.Offer, *apiv1.Error) {
	return func(offer *wirev1.Offer, failure *apiv1.Error) {
		isUnreachable := slices.Contains(offer.GetReachability().GetSilent(), uint64(binding)) || slices.Contains(offer.GetReachability().GetGone(), uint64(binding))
		isOnline := slices.ContainsFunc(offer.GetListeners(), func(listed *wirev1.OfferedListener) bool {
			return listed.Binding == uint64(binding) && (!listed.IsRetained || !isUnreachable)
		})
		if offer != nil && !isOnline || apierror.Code(failure.GetCode()) == apierror.NoTerminator {
			offer, failure = nil, newError(apierror.Unavailable, "no controller with quorum can tell whether binding=%x is online", uint64(binding))
		}
		reply(offer, failure)
	}
}
