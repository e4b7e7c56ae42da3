package adminapi

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const droppedEventsGap = "events of this period may be missing: `holdfast audit --type dropped --no-follow` says why"

// ListCallers implements ConsoleService. A circuit that is open throughout the period has no event in it,
// so the search also reads the ends that follow the period, the circuits that were lost with their routers, and those that are still open.
func (s *Server) ListCallers(ctx context.Context, request *apiv1.ListCallersRequest) (*apiv1.ListCallersResponse, error) {
	filter := proto.CloneOf(cmp.Or(request.Filter, &apiv1.AuditFilter{}))
	filter.Types, filter.Limit = []string{audit.TypeCircuit}, 0
	if err := s.authorizeAudit(ctx, filter); err != nil {
		return nil, err
	}
	nowMs := s.Audit.ReadTimeMs()
	if filter.SinceMs != 0 {
		filter.FromMs, filter.SinceMs = max(filter.FromMs, nowMs-filter.SinceMs), 0
	}
	search := &callerSearch{
		service: filter.Subject, after: request.After, fromMs: filter.FromMs, untilMs: cmp.Or(filter.Before.GetTimeMs(), math.MaxInt64),
		newest: map[string]*apiv1.AuditEvent{}, open: map[string]*apiv1.AuditEvent{},
	}
	if search.fromMs <= nowMs && search.fromMs < search.untilMs {
		// These precede the log, so that a circuit which ends meanwhile is in one of them.
		search.open = s.listOpenCircuits(filter.Subject, time.Duration(nowMs-search.fromMs)*time.Millisecond, search.untilMs)
		filter.Before = nil
	}
	searched, err := s.searchEvents(ctx, filter, search.addStoredEvents)
	if err != nil {
		return nil, err
	}
	for _, event := range search.open {
		search.addCircuit(event, event.TimeMs-int64(event.GetDurationMs()))
	}
	response := &apiv1.ListCallersResponse{
		Controllers: searched.Controllers, UnreachedControllers: searched.UnreachedControllers, Gaps: searched.Gaps,
		CallerCount: uint32(len(search.newest)), SpanningCircuitCount: search.spanningCount, SpanningCircuits: search.spanning,
	}
	if search.isIncomplete {
		response.Gaps = append(response.Gaps, droppedEventsGap)
	}
	limit := min(cmp.Or(request.Limit, apicodec.DefaultCallerLimit), apicodec.MaxCallerLimit, response.CallerCount)
	for _, name := range slices.Sorted(maps.Keys(search.newest))[:limit] {
		response.Events = append(response.Events, search.newest[name])
	}
	return response, nil
}

// callerSearch collects the circuits that were open at some time from fromMs to before untilMs.
type callerSearch struct {
	service, after  string
	fromMs, untilMs int64
	// open holds, by their IDs, the open circuits of which the log has shown no event, and the lost ones of which it has shown no end.
	open map[string]*apiv1.AuditEvent
	// newest holds each caller's event.
	newest        map[string]*apiv1.AuditEvent
	spanning      []*apiv1.AuditEvent
	spanningCount uint32
	isIncomplete  bool
}

// addStoredEvents takes events from fromMs on, oldest first.
func (c *callerSearch) addStoredEvents(events []*apiv1.AuditEvent) error {
	for _, event := range events {
		delete(c.open, event.Circuit)
		switch startMs := event.TimeMs - int64(event.GetDurationMs()); {
		case event.Type == audit.TypeDropped:
			// A loss after the period may be that of a circuit's end.
			c.isIncomplete = true
		case startMs >= c.untilMs:
		case event.Phase == audit.PhaseLost:
			// Another owner may still get its end.
			c.open[event.Circuit] = event
		default:
			c.addCircuit(event, startMs)
		}
	}
	return nil
}

func (c *callerSearch) addCircuit(event *apiv1.AuditEvent, startMs int64) {
	isInPeriod := c.fromMs <= event.TimeMs && event.TimeMs < c.untilMs
	if !isInPeriod && startMs < c.fromMs {
		if c.spanningCount++; len(c.spanning) < apicodec.DefaultEventLimit {
			c.spanning = append(c.spanning, event)
		}
	}
	if event.Identity <= c.after || event.Service != cmp.Or(c.service, event.Service) {
		return
	}
	if known := c.newest[event.Identity]; known == nil || isInPeriod && event.TimeMs >= known.TimeMs {
		c.newest[event.Identity] = event
	}
}

// listOpenCircuits returns an event for each circuit of subject that this controller owns, and that opened before untilMs.
// It omits those of a router that has stopped, and has been silent for longer than maxSilence.
func (s *Server) listOpenCircuits(subject string, maxSilence time.Duration, untilMs int64) map[string]*apiv1.AuditEvent {
	view := s.ReadView()
	snapshot, isCurrent := view.Snapshot, map[ids.Router]bool{}
	for _, ingress := range s.Gateway.ListIngressEpochs() {
		isCurrent[ingress.Router] = ingress.IsOwned && (ingress.Silence <= maxSilence || view.MayBeRunning(ingress.Router, ingress.Incarnation))
	}
	hasSubject := matchSubject(snapshot, subject)
	events := map[string]*apiv1.AuditEvent{}
	for info := range s.Gateway.Circuits() {
		if !isCurrent[info.ID.Ingress] || info.OpenedAtMs >= untilMs || !hasSubject(&info) {
			continue
		}
		event := &apiv1.AuditEvent{
			Type: audit.TypeCircuit, Phase: audit.PhaseOpen, Controller: view.Controller(), Circuit: info.ID.String(), TimeMs: info.OpenedAtMs,
			Identity: snapshot.FormatIdentityName(info.Identity), Service: snapshot.FormatServiceName(info.Service),
			Router: snapshot.FormatRouterName(info.ID.Ingress), Host: snapshot.FormatIdentityName(info.Host),
		}
		if info.Host == 0 {
			event.Host = snapshot.FormatRouterName(info.Path[len(info.Path)-1])
		}
		events[event.Circuit] = event
	}
	return events
}

// matchSubject returns a predicate for the circuits whose events name subject. An empty subject matches all.
func matchSubject(snapshot *store.Snapshot, subject string) func(*circuit.Info) bool {
	identity, isIdentity := snapshot.IdentityByName(subject)
	service, router := ids.Service(snapshot.ServiceByName(subject).GetId()), ids.Router(snapshot.RouterByName(subject).GetId())
	return func(info *circuit.Info) bool {
		hasIdentity := isIdentity && (info.Identity == identity.ID || info.Host == identity.ID)
		hasRouter := info.ID.Ingress == router || info.Host == 0 && info.Path[len(info.Path)-1] == router
		return subject == "" || info.Service == service || hasIdentity || hasRouter
	}
}
