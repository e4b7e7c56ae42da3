package egress

import (
	"fmt"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// MaxBindCount bounds the terminators of one key at one router.
	MaxBindCount = 1 << 13
	// MaxTerminatorCount bounds the terminators of one router.
	MaxTerminatorCount   = 1 << 16
	maxPresenceBatchSize = 4096
	sessionProofTimeout  = protocol.DeviceKeepalive
)

// Host is the hosting side of one device's connection, or of the router's own hosted services.
type Host struct {
	conn        protocol.Sender
	terminators ordered.Map[ids.Binding, *terminator]
	monitor     hostMonitor
}

// NewHost returns a Host with no terminators.
func NewHost(conn protocol.Sender) *Host { return &Host{conn: conn} }

// IsOnline reports whether the host offers binding to new circuits.
func (h *Host) IsOnline(binding ids.Binding) bool {
	bound := h.terminators.Get(binding)
	return bound != nil && bound.presence.Online
}

// terminator is one binding. While presence.Online is false it is not offered
// to new circuits, and its streams continue.
type terminator struct {
	host *Host
	// presence is replaced and never modified, since reports refer to it.
	presence *wirev1.Presence
	// serviceName goes into each check, because diverged histories may have given the service's ID to another.
	serviceName string
	// predecessor is the binding whose passes hold for this one too, or 0.
	predecessor ids.Binding
	// own stands for the host's permission to bind through this router. Its claimedIndex is the greatest of any bind.
	own access
	// sessionExpiryMs is when a staff host's session ends, in cluster time, or 0 for any other host.
	sessionExpiryMs int64
	// isStatementOutdated says that the host's last bind was answered by a controller that
	// had not applied every announced change, so the host may hold the service's old addresses.
	isStatementOutdated bool
	// isUnresponsive says that presence.Online is false only until the host's next frame.
	isUnresponsive bool
}

// Bind adds or updates a terminator that grant allows. For one that the router hosts, grant has only the index of its configuration.
func (e *Egress) Bind(now clock.Instant, host *Host, serviceName string, presence *wirev1.Presence, grant *wirev1.BindReply) error {
	binding := ids.Binding(presence.Binding)
	keyPrefix := token.KeyPrefix(presence.HostKey)
	bound := e.terminators.Get(binding)
	if bound != nil && bound.presence.HostId == presence.HostId && bound.presence.ServiceId != presence.ServiceId && grant.GetIndex() > bound.own.claimedIndex {
		// The service's name has another ID than at the last bind.
		e.removeTerminator(now, bound)
		bound = nil
	}
	switch {
	case e.pool.IsBlocked(ids.Identity(presence.HostId)):
		return apierror.FromProto(newBlockedError(ids.Identity(presence.HostId)))
	case bound != nil && (bound.presence.ServiceId != presence.ServiceId || bound.presence.HostId != presence.HostId):
		return apierror.New(apierror.InvalidArgument, "binding=%x already belongs to service_id=%d", binding, bound.presence.ServiceId)
	case bound == nil && (presence.HostId != 0 && e.bindCounts[keyPrefix] >= MaxBindCount || e.terminators.Len() >= MaxTerminatorCount):
		return &apierror.Error{Code: apierror.Overloaded, RetryAfter: time.Second, Message: fmt.Sprintf(
			"too many listeners at this router: identity_count=%d limit=%d, router_count=%d limit=%d",
			e.bindCounts[keyPrefix], MaxBindCount, e.terminators.Len(), MaxTerminatorCount)}
	case bound == nil:
		bound = &terminator{}
		bound.own = access{accessKey: accessKey{binding: binding}, terminator: bound}
		e.terminators.Set(binding, bound)
		e.bindCounts[keyPrefix]++
		delete(e.exited, binding)
	default:
		bound.host.terminators.Delete(binding)
		presence.IsDraining, presence.Version = bound.presence.IsDraining, bound.presence.Version
	}
	host.monitor.describe(presence)
	if host.terminators.Len() == 0 && bound.host != host {
		e.repeatLostRouters(now, host)
	}
	e.startMonitor(now, host)
	if !presence.EqualVT(bound.presence) {
		e.queuePresence(now, presence)
	}
	bound.presence, bound.serviceName, bound.isUnresponsive = presence, serviceName, false
	bound.host = host
	host.terminators.Set(binding, bound)
	e.inheritHostedBinding(now, bound)
	bound.own.claimedIndex, bound.own.checkedIndex = max(bound.own.claimedIndex, grant.GetIndex()), grant.GetIndex()
	// An identity never ceases to be staff, so only a lagging controller drops the requirement.
	if grant.GetRequiresSession() {
		bound.sessionExpiryMs = max(1, grant.SessionExpiryMs)
	}
	bound.isStatementOutdated = presence.HostId != 0 && e.pool.IsOutdatedAnswer(grant.Index)
	if bound.isStatementOutdated {
		e.checks.Defer(&bound.own)
	}
	if record, _ := e.pool.Feed.FindRecord(ids.Identity(presence.HostId)); record.RequiresSession {
		e.requireSession(bound)
	}
	return nil
}

// requestRebind makes a device repeat its bind, whose reply has the service's addresses and ports.
func (t *terminator) requestRebind() {
	t.isStatementOutdated = false
	if t.presence.HostId != 0 && (t.presence.Online || t.isUnresponsive) {
		t.host.conn.SendMessage(protocol.Flow{}, 0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Rebind{Rebind: &wirev1.Rebind{Binding: t.presence.Binding}}})
	}
}

// Unbind handles a host's Unbind.
func (e *Egress) Unbind(now clock.Instant, host *Host, request *wirev1.Unbind) {
	bound := host.terminators.Get(ids.Binding(request.Binding))
	switch {
	case bound == nil:
	case request.IsFinished:
		e.recordExit(now, bound)
		e.removeTerminator(now, bound)
	case !request.IsDraining:
		e.takeOffline(now, bound)
	case !bound.presence.IsDraining:
		bound.presence = bound.presence.CloneVT()
		bound.presence.IsDraining = true
		e.queuePresence(now, bound.presence)
	}
}

// Detach removes the terminators of a connection that has ended. Only wasClosedByHost
// means that the host has exited: after either end's timeout or this router's own close it may be running.
func (e *Egress) Detach(now clock.Instant, host *Host, wasClosedByHost bool) {
	hasExited := wasClosedByHost && !host.monitor.mayHaveTimedOut(now)
	for _, bound := range host.terminators.CloneValues() {
		// A host that has withdrawn a terminator without finishing it has moved to another router.
		if hasExited && bound.presence.Online {
			e.recordExit(now, bound)
		}
		e.removeTerminator(now, bound)
	}
}

func (e *Egress) recordExit(now clock.Instant, bound *terminator) {
	e.scheduleExitNotice(now, bound.own.binding)
	if len(e.exited) >= MaxTerminatorCount {
		clear(e.exited)
	}
	e.exited[bound.own.binding] = true
}

func (e *Egress) takeOffline(now clock.Instant, bound *terminator) {
	if bound.isUnresponsive = false; bound.presence.Online {
		bound.presence = bound.presence.CloneVT()
		bound.presence.Online = false
		e.queuePresence(now, bound.presence)
	}
}

// removeTerminator leaves the accesses to the sweep, so that its cost does not grow with them.
func (e *Egress) removeTerminator(now clock.Instant, bound *terminator) {
	e.takeOffline(now, bound)
	bound.host.terminators.Delete(bound.own.binding)
	e.terminators.Delete(bound.own.binding)
	e.removeSuccessor(bound)
	e.checks.Remove(&bound.own)
	decrementCount(e.bindCounts, token.KeyPrefix(bound.presence.HostKey))
}

// withdrawTerminator removes a terminator that is no longer allowed. Its streams
// end too, unless the host has only lost the use of this router.
func (e *Egress) withdrawTerminator(now clock.Instant, bound *terminator, reason *apiv1.Error) {
	if reason.Reason != apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN {
		for _, entry := range e.accesses.Select(func(entry *access) bool { return entry.terminator == bound }) {
			entry.denial = entry.newDenial(controllers.AttributeToHost(reason), 0)
			e.dropHeldFrames(entry)
			e.sendDenial(now, entry)
		}
	}
	bound.host.conn.SendMessage(protocol.Flow{}, 0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Unbound{
		Unbound: &wirev1.Unbind{Binding: bound.presence.Binding, Error: reason},
	}})
	e.removeTerminator(now, bound)
}

// requireSession gives a host that became staff after its bind sessionProofTimeout to repeat the bind with a session.
func (e *Egress) requireSession(bound *terminator) {
	if bound.sessionExpiryMs == 0 {
		bound.sessionExpiryMs = e.pool.ClusterTimeMs() + sessionProofTimeout.Milliseconds()
		bound.requestRebind()
	}
}

// enforceSessions withdraws the terminators of staff who have no session although they could log in.
func (e *Egress) enforceSessions(now clock.Instant) {
	if e.terminators.Len() == 0 || !e.pool.IsSessionRequired(now) {
		return
	}
	nowMs := e.pool.ClusterTimeMs()
	for _, bound := range e.terminators.Select(func(bound *terminator) bool { return bound.sessionExpiryMs != 0 && nowMs >= bound.sessionExpiryMs }) {
		reason := apierror.New(apierror.Unauthenticated, "the staff host's session expired").WithIndex(math.MaxUint64)
		e.withdrawTerminator(now, bound, apierror.ToProto(reason))
	}
}

// queuePresence gives presence, which no report may refer to yet, the next version.
func (e *Egress) queuePresence(now clock.Instant, presence *wirev1.Presence) {
	e.presenceVersion++
	e.hasOnlyAddressable = presence.IsAddressable && (e.hasOnlyAddressable || e.presenceVersion == 1)
	presence.Version = e.presenceVersion
	e.unreported = append(e.unreported, presence)
	e.Timers.ScheduleBy(&e.presenceTimer, now)
}

func (e *Egress) reportChanges(clock.Instant) {
	e.sendPresence(e.pool.Broadcast, false, e.unreported)
	e.unreported = nil
}

// ReportPresence sends every online terminator to a controller that has just connected.
func (e *Egress) ReportPresence(session *controllers.Session) {
	e.hostedPredecessors = nil
	var online []*wirev1.Presence
	for _, bound := range e.terminators.Select(func(bound *terminator) bool { return bound.presence.Online }) {
		online = append(online, bound.presence)
	}
	e.sendPresence(session.Send, true, online)
}

// sendPresence marks only the first batch as full, and sends that even if it is empty. Only the last has a version.
func (e *Egress) sendPresence(send func(protocol.Flags, *wirev1.RouterMessage), isFull bool, terminators []*wirev1.Presence) {
	for ; isFull || len(terminators) > 0; isFull = false {
		report := &wirev1.PresenceReport{Full: isFull, HasOnlyAddressable: e.hasOnlyAddressable, Terminators: terminators[:min(len(terminators), maxPresenceBatchSize)]}
		if terminators = terminators[len(report.Terminators):]; len(terminators) == 0 {
			report.Version = e.presenceVersion
		}
		send(protocol.FlagUrgent, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: report}})
	}
}
