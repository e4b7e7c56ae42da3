package console

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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

const (
	// duplicateWindow is the least number of circuits among which an event that an ingress has repeated is found.
	duplicateWindow = 1 << 20
	// maxItemizedCount bounds the hashes in one response to 4 MiB.
	maxItemizedCount = 1 << 19
)

// circuitMarks records what has been counted of one circuit.
type circuitMarks uint8

const (
	markOpened circuitMarks = 1 << iota
	markEnded
)

// ServiceCounter counts the circuits of each service, from the events of a period that ends now.
type ServiceCounter struct {
	view   *diagnosis.View
	fromMs int64
	byName map[string]*apiv1.ServiceLoad
	// marks and earlierMarks are two generations, by the hash of the circuit's ID.
	marks, earlierMarks map[uint64]circuitMarks
	// lost has the service of each lost circuit whose end is unknown so far.
	lost                  map[string]string
	ingresses, isItemized map[uint32]bool
	itemizedCount         int
	// HasDroppedEvents means that the counts may be too low.
	HasDroppedEvents bool
}

// NewServiceCounter starts with the open circuits of usage. The period starts at fromMs.
func NewServiceCounter(view *diagnosis.View, usage circuit.Usage, fromMs int64, itemizedIngressIDs ...uint32) *ServiceCounter {
	counter := &ServiceCounter{
		view: view, fromMs: fromMs, byName: map[string]*apiv1.ServiceLoad{}, marks: map[uint64]circuitMarks{}, lost: map[string]string{},
		ingresses: map[uint32]bool{}, isItemized: map[uint32]bool{},
	}
	for _, id := range itemizedIngressIDs {
		counter.isItemized[id] = true
	}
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
		case event.Phase == audit.PhaseOpen:
			c.addConnect(event)
		case event.Phase == audit.PhaseEnd:
			c.addEnd(event)
		case event.Phase == audit.PhaseLost:
			c.lost[event.Circuit] = event.Service
		}
	}
	return nil
}

// addMark reports whether the circuit lacked mark.
func (c *ServiceCounter) addMark(circuitID string, mark circuitMarks) bool {
	if len(c.marks) >= duplicateWindow {
		c.marks, c.earlierMarks = map[uint64]circuitMarks{}, c.marks
	}
	hash := xxhash.Sum64String(circuitID)
	marks := c.marks[hash] | c.earlierMarks[hash]
	c.marks[hash] = marks | mark
	return marks&mark == 0
}

// countCircuit adds a circuit to count, and to hashes if its ingress is itemized.
func (c *ServiceCounter) countCircuit(circuitID string, count *uint32, hashes *[]uint64) {
	ingress, _ := parseIngress(circuitID)
	if *count, c.ingresses[uint32(ingress)] = *count+1, true; !c.isItemized[uint32(ingress)] {
		return
	}
	if c.itemizedCount++; c.IsFullyItemized() {
		*hashes = append(*hashes, xxhash.Sum64String(circuitID))
	}
}

// parseIngress reads the first two parts of an ids.Circuit. It returns 0 for a malformed one.
func parseIngress(circuitID string) (ids.Router, ids.Incarnation) {
	routerText, rest, _ := strings.Cut(circuitID, "-")
	incarnationText, _, _ := strings.Cut(rest, "-")
	router, _ := strconv.ParseUint(routerText, 10, 32)
	incarnation, _ := strconv.ParseUint(incarnationText, 16, 64)
	return ids.Router(router), ids.Incarnation(incarnation)
}

func (c *ServiceCounter) addConnect(event *apiv1.AuditEvent) {
	if c.addMark(event.Circuit, markOpened) {
		load := c.ensureLoad(event.Service)
		c.countCircuit(event.Circuit, &load.ConnectCount, &load.ConnectHashes)
	}
}

func (c *ServiceCounter) addAbort(circuitID, service string) {
	load := c.ensureLoad(service)
	c.countCircuit(circuitID, &load.AbortedCount, &load.AbortedHashes)
}

func (c *ServiceCounter) addEnd(event *apiv1.AuditEvent) {
	// Only a circuit that ends within a report interval can lack an open. That of a longer one may be at another controller.
	if durationMs := int64(event.GetDurationMs()); durationMs <= protocol.ReportInterval.Milliseconds() && event.TimeMs-durationMs >= c.fromMs {
		c.addConnect(event)
	}
	if c.addMark(event.Circuit, markEnded) && event.Reason != audit.ReasonClosed && event.Reason != audit.ReasonReset {
		c.addAbort(event.Circuit, event.Service)
	}
	delete(c.lost, event.Circuit)
}

// ListLoads is in name order, and follows the last AddEvents. A lost circuit is aborted unless its ingress has returned, and so reports its end.
func (c *ServiceCounter) ListLoads() []*apiv1.ServiceLoad {
	for circuitID, service := range c.lost {
		if !c.view.MayBeRunning(parseIngress(circuitID)) && c.addMark(circuitID, markEnded) {
			c.addAbort(circuitID, service)
		}
	}
	return slices.SortedFunc(maps.Values(c.byName), func(a, b *apiv1.ServiceLoad) int { return cmp.Compare(a.Name, b.Name) })
}

// ListIngressIDs returns GetLoadResponse.ingress_ids, after ListLoads.
func (c *ServiceCounter) ListIngressIDs() []uint32 { return slices.Sorted(maps.Keys(c.ingresses)) }

// IsFullyItemized reports whether the loads have the hash of every circuit of the itemized ingresses.
func (c *ServiceCounter) IsFullyItemized() bool { return c.itemizedCount <= maxItemizedCount }
