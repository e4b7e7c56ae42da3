package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxLossReportDelay is how long the report of a lost router waits for a status, and then in the background class.
	maxLossReportDelay = protocol.StatusInterval + protocol.MaxBackgroundDelay
	maxRecentLossCount = 256
)

// routerLoss is a controller's report that an ingress has failed or restarted.
type routerLoss struct {
	router     *wirev1.RouterIncarnation
	reportedAt clock.Instant
}

// announceLostRouters tells the hosts from when the streams through those ingresses have time to resume.
func (e *Egress) announceLostRouters(now clock.Instant, routers []*wirev1.RouterIncarnation) {
	if len(routers) == 0 {
		return
	}
	for _, lost := range routers {
		if lost.SilenceMs != 0 {
			lost.SilenceMs += uint32(maxLossReportDelay.Milliseconds())
		}
		e.recentLosses = append(e.recentLosses[max(0, len(e.recentLosses)+1-maxRecentLossCount):], routerLoss{lost, now})
	}
	for _, bound := range e.terminators.Select(func(bound *terminator) bool { return bound == bound.host.terminators.Values()[0] }) {
		bound.host.sendLostRouters(routers)
	}
}

// repeatLostRouters follows the first bind of host, which may have lost this router together with those ingresses.
func (e *Egress) repeatLostRouters(now clock.Instant, host *Host) {
	var routers []*wirev1.RouterIncarnation
	for _, loss := range e.recentLosses {
		if age := now.Sub(loss.reportedAt); age < protocol.ResumeTimeout {
			aged := loss.router.CloneVT()
			aged.SilenceMs += uint32(age.Milliseconds())
			routers = append(routers, aged)
		}
	}
	if len(routers) > 0 {
		host.sendLostRouters(routers)
	}
}

func (h *Host) sendLostRouters(routers []*wirev1.RouterIncarnation) {
	h.conn.SendMessage(protocol.Flow{}, protocol.FlagBackground, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_LostRouters{LostRouters: &wirev1.LostRouters{Routers: routers}}})
}
