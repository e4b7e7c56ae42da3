package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// An idle addressable host that has vanished keeps its connection for a minute. Once it has left a probe unanswered for as long
// as any device may delay its ping, it is offline. The connection stays, so that TCP's retransmissions find the host's return.

// maxSilentSampleCount failed probes span protocol.KeepaliveGrace. A stall of this router causes only one.
const maxSilentSampleCount = 2 + int(protocol.KeepaliveGrace/silenceSampleInterval)

// recordSilence follows each failed probe.
func (e *Egress) recordSilence(now clock.Instant, host *Host) {
	if host.monitor.silentSampleCount++; host.monitor.silentSampleCount < maxSilentSampleCount {
		return
	}
	for _, bound := range host.terminators.Values() {
		if bound.presence.IsAddressable && bound.presence.Online {
			e.takeOffline(now, bound)
			bound.isUnresponsive = true
			e.scheduleExitNotice(now, bound.own.binding)
		}
	}
}

// recordFrame follows each routed frame from host.
func (e *Egress) recordFrame(now clock.Instant, host *Host) {
	monitor := &host.monitor
	wasSilent := monitor.silentSampleCount >= maxSilentSampleCount
	if monitor.heardAt, monitor.silentSampleCount = now, 0; !wasSilent {
		return
	}
	for _, bound := range host.terminators.Values() {
		if bound.isUnresponsive {
			bound.isUnresponsive, bound.presence = false, bound.presence.CloneVT()
			bound.presence.Online = true
			monitor.describe(bound.presence)
			e.queuePresence(now, bound.presence)
		}
	}
}
