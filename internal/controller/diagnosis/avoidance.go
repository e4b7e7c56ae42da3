package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxAvoidanceWarningCount bounds the avoidances that `cluster status` names.
const maxAvoidanceWarningCount = 10

// avoidedKind says how to present one wirev1.AvoidedKind.
type avoidedKind struct {
	// label is the kind in a metric, and noun in a sentence.
	label, noun string
	// findName returns "" if the object does not exist.
	findName func(snapshot *store.Snapshot, id uint32) string
}

var avoidedKinds = map[wirev1.AvoidedKind]avoidedKind{
	wirev1.AvoidedKind_AVOIDED_KIND_HOST:       {"host", "host", findIdentityName},
	wirev1.AvoidedKind_AVOIDED_KIND_ROUTER:     {"router", "router", findRouterName},
	wirev1.AvoidedKind_AVOIDED_KIND_LINK:       {"link", "the link to router", findRouterName},
	wirev1.AvoidedKind_AVOIDED_KIND_CONTROLLER: {"controller", "controller", findControllerName},
}

// avoidanceReason says how to present one wirev1.AvoidanceReason.
type avoidanceReason struct{ label, cause, nextStep string }

var avoidanceReasons = map[wirev1.AvoidanceReason]avoidanceReason{
	wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_ANSWERS: {"late_answers", "its answers are late", "check its processors, and its line for loss"},
	wirev1.AvoidanceReason_AVOIDANCE_REASON_STALLS:       {"stalls", "its process stalls", "check its processors and its CPU quota"},
	wirev1.AvoidanceReason_AVOIDANCE_REASON_SLOW_UPLINKS: {"slow_uplinks", "the probes on all of its links are late", "check its WAN link for loss and for a long queue"},
	wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_PROBES:  {"late_probes", "its probes are late", "check the network between those routers for loss"},
}

func findIdentityName(snapshot *store.Snapshot, id uint32) string {
	identity, _ := snapshot.Identity(ids.Identity(id))
	return identity.Name
}

func findRouterName(snapshot *store.Snapshot, id uint32) string {
	return snapshot.Router(ids.Router(id)).GetName()
}

func findControllerName(snapshot *store.Snapshot, id uint32) string {
	return snapshot.Controller(ids.Controller(id)).GetName()
}

// isExplainedByRouter reports whether report is about a link whose other router says that it is slow itself.
func (v *View) isExplainedByRouter(report *wirev1.Avoidance) bool {
	return report.Kind == wirev1.AvoidedKind_AVOIDED_KIND_LINK && slices.ContainsFunc(v.Routers[ids.Router(report.Id)].Avoidances, func(other *wirev1.Avoidance) bool {
		return other.Kind == wirev1.AvoidedKind_AVOIDED_KIND_ROUTER
	})
}

type avoidanceKey struct {
	kind   wirev1.AvoidedKind
	id     uint32
	reason wirev1.AvoidanceReason
}

// Avoidance joins the routers' reports about one node or line that gets new work only if nothing else can take it.
type Avoidance struct {
	avoidanceKey
	// Kind and Reason are labels of a metric.
	Kind, Name, Reason string
	// Age and Delay are the greatest that a router reports. Delay is the mean time beyond the usual round trip.
	Age, Delay time.Duration
	reporters  []ids.Router
}

// ListAvoidances returns the oldest first. It skips what a router of a later release reports and this one does not know.
func (v *View) ListAvoidances() []*Avoidance {
	if v.avoidances != nil {
		return v.avoidances
	}
	byKey := map[avoidanceKey]*Avoidance{}
	for router, status := range v.Routers {
		for _, report := range status.Avoidances {
			kind, isKnown := avoidedKinds[report.Kind]
			reason := avoidanceReasons[report.Reason].label
			if !isKnown || reason == "" {
				continue
			}
			name := kind.findName(v.Snapshot, report.Id)
			if name == "" || v.isExplainedByRouter(report) {
				continue
			}
			key := avoidanceKey{report.Kind, report.Id, report.Reason}
			joined := cmp.Or(byKey[key], &Avoidance{avoidanceKey: key, Kind: kind.label, Name: name, Reason: reason})
			joined.Age = max(joined.Age, time.Duration(min(report.AgeMs, uint64(v.nowMs)))*time.Millisecond)
			joined.Delay = max(joined.Delay, time.Duration(report.DelayMs)*time.Millisecond)
			joined.reporters = appendUnique(joined.reporters, router)
			byKey[key] = joined
		}
	}
	v.avoidances = slices.AppendSeq([]*Avoidance{}, maps.Values(byKey))
	slices.SortFunc(v.avoidances, func(a, b *Avoidance) int {
		return cmp.Or(cmp.Compare(b.Age, a.Age), cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id), cmp.Compare(a.reason, b.reason))
	})
	return v.avoidances
}

// DescribeAvoidedNode has the content of describeAvoidance in separate fields.
func (v *View) DescribeAvoidedNode(avoided *Avoidance) *apiv1.AvoidedNode {
	reason, reporters := avoidanceReasons[avoided.reason], slices.Sorted(slices.Values(v.Snapshot.FormatRouterNames(avoided.reporters)))
	return &apiv1.AvoidedNode{
		Kind: avoided.Kind, Name: avoided.Name, Cause: reason.cause, NextStep: reason.nextStep, AgeMs: avoided.Age.Milliseconds(), DelayMs: uint32(avoided.Delay.Milliseconds()),
		Reporters: reporters[:min(len(reporters), maxNamedCount)], ReporterCount: uint32(len(reporters)),
	}
}

func (v *View) describeAvoidance(avoided *Avoidance) string {
	reason := avoidanceReasons[avoided.reason]
	return fmt.Sprintf("%s %s has been avoided for %s, because %s (mean delay %s, measured by %s): %s", avoidedKinds[avoided.kind].noun, avoided.Name,
		avoided.Age.Round(time.Second), reason.cause, avoided.Delay, v.formatRouters(avoided.reporters), reason.nextStep)
}

// describeAvoidances names up to limit of the avoidances that isIncluded selects.
func (v *View) describeAvoidances(limit int, isIncluded func(*Avoidance) bool) (sentences []string) {
	includedCount := 0
	for _, avoided := range v.ListAvoidances() {
		if !isIncluded(avoided) {
			continue
		}
		if includedCount++; includedCount <= limit {
			sentences = append(sentences, v.describeAvoidance(avoided))
		}
	}
	if includedCount > limit {
		sentences = append(sentences, fmt.Sprintf("the metric holdfast_avoided_delay_ms names %d more that are avoided", includedCount-limit))
	}
	return sentences
}

// describeAvoidedHosts names the avoided ones among the online hosts of service and their routers.
func (v *View) describeAvoidedHosts(service ids.Service) []string {
	return v.describeAvoidances(maxNamedCount, func(avoided *Avoidance) bool {
		return slices.ContainsFunc(v.listHosts(service), func(found *host) bool {
			if avoided.kind == wirev1.AvoidedKind_AVOIDED_KIND_HOST {
				return found.identity == ids.Identity(avoided.id) && containsReporter(avoided, found.onlineRouters)
			}
			return avoided.kind == wirev1.AvoidedKind_AVOIDED_KIND_ROUTER && slices.Contains(found.onlineRouters, ids.Router(avoided.id))
		})
	})
}

// describeAvoidedIngresses names the avoided ones among ingresses and the transit routers, and the links and controllers that ingresses avoid.
func (v *View) describeAvoidedIngresses(ingresses []ids.Router) []string {
	return v.describeAvoidances(maxNamedCount, func(avoided *Avoidance) bool {
		id := ids.Router(avoided.id)
		if avoided.kind == wirev1.AvoidedKind_AVOIDED_KIND_ROUTER {
			return slices.Contains(ingresses, id) || v.Snapshot.Router(id).GetTransit()
		}
		return avoided.kind != wirev1.AvoidedKind_AVOIDED_KIND_HOST && containsReporter(avoided, ingresses)
	})
}

func containsReporter(avoided *Avoidance, routers []ids.Router) bool {
	return slices.ContainsFunc(routers, func(router ids.Router) bool { return slices.Contains(avoided.reporters, router) })
}
