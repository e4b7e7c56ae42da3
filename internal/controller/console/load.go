package console

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListLinkLoads returns the planned and reported links, and the direct links that usage has, in name order.
func ListLinkLoads(view *diagnosis.View, usage circuit.Usage) (loads []*apiv1.LinkLoad) {
	topology, unlisted := view.Topology(), maps.Clone(usage.ByLink)
	for _, link := range topology.Links {
		key := circuit.NewLink(link.From, link.To)
		loads = append(loads, &apiv1.LinkLoad{Link: view.DescribeLink(link), CircuitCount: unlisted[key]})
		delete(unlisted, key)
	}
	for ends, count := range unlisted {
		if from, to := topology.Routers[ends[0]], topology.Routers[ends[1]]; from != nil && to != nil {
			isDirect := !from.Transit && !to.Transit
			loads = append(loads, &apiv1.LinkLoad{
				Link: view.DescribeLink(routing.LinkStatus{From: ends[0], To: ends[1], Up: isDirect}), CircuitCount: count, IsDirect: isDirect,
			})
		}
	}
	slices.SortFunc(loads, func(a, b *apiv1.LinkLoad) int { return cmp.Compare(a.Link.Name, b.Link.Name) })
	return loads
}

// ServiceCounter counts the circuits of each service, from the events of a period that ends now.
type ServiceCounter struct {
	fromMs int64
	byName map[string]*apiv1.ServiceLoad
	// isCounted holds the circuits with an open, and no end so far.
	isCounted map[string]bool
	// HasDroppedEvents means that the counts may be too low.
	HasDroppedEvents bool
}

// NewServiceCounter starts with the open circuits of usage. The period starts at fromMs.
func NewServiceCounter(view *diagnosis.View, usage circuit.Usage, fromMs int64) *ServiceCounter {
	counter := &ServiceCounter{fromMs: fromMs, byName: map[string]*apiv1.ServiceLoad{}, isCounted: map[string]bool{}}
	for service, count := range usage.ByService {
		counter.ensureLoad(view.Snapshot.FormatServiceName(service)).CircuitCount = count
	}
	return counter
}

func (c *ServiceCounter) ensureLoad(service string) *apiv1.ServiceLoad {
	if c.byName[service] == nil {
		c.byName[service] = &apiv1.ServiceLoad{Name: service}
	}
	return c.byName[service]
}

// AddEvents takes events oldest first.
func (c *ServiceCounter) AddEvents(events []*apiv1.AuditEvent) error {
	for _, event := range events {
		switch {
		case event.Type == audit.TypeDropped:
			c.HasDroppedEvents = true
		case event.Phase == audit.PhaseOpen && !c.isCounted[event.Circuit]:
			c.isCounted[event.Circuit] = true
			c.ensureLoad(event.Service).ConnectCount++
		case event.Phase == audit.PhaseEnd:
			c.addEnd(event)
		}
	}
	return nil
}

func (c *ServiceCounter) addEnd(event *apiv1.AuditEvent) {
	// Only a circuit that ends within a report interval can lack an open. That of a longer one may be at another controller.
	durationMs := int64(event.GetDurationMs())
	lacksOpen := durationMs <= protocol.ReportInterval.Milliseconds() && !c.isCounted[event.Circuit]
	if lacksOpen && event.TimeMs-durationMs >= c.fromMs {
		c.ensureLoad(event.Service).ConnectCount++
	}
	if event.Reason != audit.ReasonClosed && event.Reason != audit.ReasonReset {
		c.ensureLoad(event.Service).AbortedCount++
	}
	delete(c.isCounted, event.Circuit)
}

// ListLoads is in name order.
func (c *ServiceCounter) ListLoads() []*apiv1.ServiceLoad {
	return slices.SortedFunc(maps.Values(c.byName), func(a, b *apiv1.ServiceLoad) int { return cmp.Compare(a.Name, b.Name) })
}
