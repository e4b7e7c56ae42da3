package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// IncompatibleState is the state of an offline router that speaks another protocol version.
	IncompatibleState = "incompatible version"
	// silentState is the state of a router in View.silent. It counts as offline.
	silentState     = "silent"
	routersDownStep = "Start the routers. If they run, check the network between them and the controllers."
	lastEpochStep   = " If their logs name another cluster epoch after a restore, repeat the restore with that epoch as --last-epoch."
	transitDownStep = "Start a transit router, or restore the links to one: see `holdfast get routers` and `holdfast get links`."
)

var healthStates = map[apiv1.RouterHealth]string{
	apiv1.RouterHealth_ROUTER_HEALTH_ONLINE:       "online",
	apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED:     "degraded",
	apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE:      "offline",
	apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED:     "cut off",
	apiv1.RouterHealth_ROUTER_HEALTH_NOT_ENROLLED: "not enrolled",
}

// ListRouterStates returns the values of RouterStatus.State.
func ListRouterStates() []string {
	return append(slices.Sorted(maps.Values(healthStates)), silentState, IncompatibleState)
}

// Topology is the health of every router.
type Topology struct {
	Routers map[ids.Router]*apiv1.RouterSummary
	Links   []routing.LinkStatus
	// The counts are of enrolled routers.
	RouterCount, OnlineCount, TransitCount, OnlineTransitCount int
	// Offline and Isolated are in name order. Offline includes the routers beyond a partition, whose state is "cut off".
	Offline, Isolated []ids.Router
	UpLinkCount       int
	// disconnected holds the online routers that have no control connection to this controller.
	disconnected []ids.Router
	// neighbors holds the links that are up, and core the result of findCore with no loss.
	neighbors map[ids.Router][]ids.Router
	core      map[ids.Router]bool
}

// Topology returns the same value at each call.
func (v *View) Topology() *Topology {
	if v.topology != nil {
		return v.topology
	}
	t := &Topology{Routers: map[ids.Router]*apiv1.RouterSummary{}, neighbors: map[ids.Router][]ids.Router{}}
	v.topology = t
	for router := range v.Snapshot.Routers() {
		id := ids.Router(router.Id)
		t.Routers[id] = &apiv1.RouterSummary{
			Name: router.Name, Region: router.Region, Transit: router.Transit, Draining: router.GetDraining(),
			LastSeenMs: v.devices.ReadRouterSeenMs(id, v.nowMs),
		}
		if router.Transit && len(router.PublicKey) > 0 {
			t.TransitCount++
		}
	}
	t.Links = slices.DeleteFunc(v.network.ListLinks(), func(link routing.LinkStatus) bool { return t.Routers[link.From] == nil || t.Routers[link.To] == nil })
	for index := range t.Links {
		link := &t.Links[index]
		link.Up = link.Up && v.isAlive(link.From) && v.isAlive(link.To)
		countUplink(t.Routers[link.From], t.Routers[link.To], link.Up)
		countUplink(t.Routers[link.To], t.Routers[link.From], link.Up)
		if link.Up {
			t.UpLinkCount++
			t.neighbors[link.From] = append(t.neighbors[link.From], link.To)
			t.neighbors[link.To] = append(t.neighbors[link.To], link.From)
		}
	}
	t.core = v.findCore(nil)
	// A link to a router that is offline or cut off is that router's fault alone.
	isDegraded := map[ids.Router]bool{}
	for _, link := range t.Links {
		if !link.Up && t.core[link.From] && t.core[link.To] {
			isDegraded[link.From] = isDegraded[link.From] || t.Routers[link.To].Transit
			isDegraded[link.To] = isDegraded[link.To] || t.Routers[link.From].Transit
		}
	}
	for router := range v.Snapshot.Routers() {
		id := ids.Router(router.Id)
		t.judgeRouter(router, v.isAlive(id), isDegraded[id] || !v.Routers[id].Connected)
		if v.isAlive(id) && !v.Routers[id].Connected {
			t.disconnected = append(t.disconnected, id)
		}
		summary := t.Routers[id]
		if summary.State = healthStates[summary.Health]; summary.Health == apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE && v.findRefusedProtocol(id) != "" {
			summary.State = IncompatibleState
		} else if slices.Contains(v.silent, id) {
			summary.State = silentState
		} else if v.partitioned[id] {
			summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED
			summary.State = healthStates[summary.Health]
		}
	}
	return t
}

// countUplink ignores a link to an edge router, so that one site's outage does
// not mark its transit routers as degraded.
func countUplink(router, peer *apiv1.RouterSummary, isUp bool) {
	if !peer.Transit {
		return
	}
	router.LinkCount++
	if isUp {
		router.UpLinkCount++
	}
}

// findCore returns the greatest set of routers that linked transit routers join, without those in lost. An edge
// router forwards nothing. A cluster with no transit router expects no link, so all of its online routers count.
func (v *View) findCore(lost map[ids.Router]bool) map[ids.Router]bool {
	t, largest, isVisited := v.topology, map[ids.Router]bool{}, map[ids.Router]bool{}
	for router := range v.Snapshot.Routers() {
		start := ids.Router(router.Id)
		if !v.isAlive(start) || lost[start] || isVisited[start] {
			continue
		}
		if t.TransitCount == 0 {
			largest[start] = true
		}
		if !router.Transit {
			continue
		}
		group := map[ids.Router]bool{start: true}
		for queue := []ids.Router{start}; len(queue) > 0; queue = queue[1:] {
			isVisited[queue[0]] = true
			for _, neighbor := range t.neighbors[queue[0]] {
				if group[neighbor] || lost[neighbor] {
					continue
				}
				if group[neighbor] = true; t.Routers[neighbor].Transit {
					queue = append(queue, neighbor)
				}
			}
		}
		if len(group) > len(largest) {
			largest = group
		}
	}
	return largest
}

func (t *Topology) judgeRouter(router *apiv1.Router, isAlive, isDegraded bool) {
	id := ids.Router(router.Id)
	summary := t.Routers[id]
	if len(router.PublicKey) == 0 {
		summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_NOT_ENROLLED
		return
	}
	t.RouterCount++
	switch {
	case !isAlive:
		summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE
		t.Offline = append(t.Offline, id)
		return
	case !t.core[id]:
		summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED
		t.Isolated = append(t.Isolated, id)
	case isDegraded:
		summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED
	default:
		summary.Health = apiv1.RouterHealth_ROUTER_HEALTH_ONLINE
	}
	t.OnlineCount++
	if router.Transit {
		t.OnlineTransitCount++
	}
}

func (t *Topology) isIsolated(router ids.Router) bool {
	return t.Routers[router].GetHealth() == apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED
}

// traceIsolation returns the routers whose repair would reconnect routers. An isolated router is at fault only if a working
// transit router has lost its link to it. Otherwise its offline transit routers are, or those that isolate its transit routers.
func (t *Topology) traceIsolation(routers []ids.Router) []ids.Router {
	if !slices.ContainsFunc(routers, t.isIsolated) {
		return routers
	}
	uplinks := map[ids.Router][]ids.Router{}
	for _, link := range t.Links {
		for _, ends := range [][2]ids.Router{{link.From, link.To}, {link.To, link.From}} {
			if t.isIsolated(ends[0]) && t.Routers[ends[1]].Transit {
				uplinks[ends[0]] = append(uplinks[ends[0]], ends[1])
			}
		}
	}
	var suspects []ids.Router
	isVisited := map[ids.Router]bool{}
	for queue := slices.Clone(routers); len(queue) > 0; queue = queue[1:] {
		switch router := queue[0]; {
		case isVisited[router]:
		case len(uplinks[router]) == 0 || containsAny(t.core, uplinks[router]):
			suspects = append(suspects, router)
		default:
			queue = append(queue, uplinks[router]...)
		}
		isVisited[queue[0]] = true
	}
	if len(suspects) == 0 {
		return routers
	}
	return suspects
}

// areIsolated is false for no routers.
func (t *Topology) areIsolated(routers []ids.Router) bool {
	return len(routers) > 0 && !slices.ContainsFunc(routers, func(router ids.Router) bool { return !t.isIsolated(router) })
}

// DescribeOutage returns empty strings unless a fault keeps all routers from reaching each other, or all devices from reaching a router.
func (v *View) DescribeOutage() (summary, nextStep string) {
	if v.IsOutageUnconfirmed() {
		return v.describeSilence(), silentRouterStep
	}
	return v.describeLostConnectivity()
}

// IsOutageUnconfirmed reports whether there is an outage only if a silent router is down.
func (v *View) IsOutageUnconfirmed() bool {
	hasOutage := func(view *View) bool {
		summary, _ := view.describeLostConnectivity()
		return summary != ""
	}
	return len(v.silent) > 0 && hasOutage(v) && !hasOutage(v.assumeSilentRoutersRun())
}

func (v *View) describeLostConnectivity() (summary, nextStep string) {
	switch t, lostIngresses := v.Topology(), v.listLostIngresses(); {
	case len(v.partitioned) > 0:
		// Devices may connect on the other side.
	case t.RouterCount > 0 && t.OnlineCount == 0:
		// A router that refuses a rival epoch of the same number looks like one that is down.
		if nextStep = routersDownStep; protocol.IsInEarlierEpoch(0, v.Snapshot.Index()) {
			nextStep += lastEpochStep
		}
		return fmt.Sprintf("no router is online, as controller %s sees it: devices cannot connect", v.controller), nextStep
	case t.RouterCount > 0 && len(lostIngresses) > 0:
		return "no router that a use_router policy selects is online: devices cannot connect", v.formatSiteStep(lostIngresses)
	case t.TransitCount > 0 && t.OnlineTransitCount == 0:
		return "no transit router is online: a device reaches only the services at its own router", transitDownStep
	case t.TransitCount > 0 && t.OnlineCount > 1 && t.UpLinkCount == 0:
		return "no link between routers is up: a device reaches only the services at its own router", transitDownStep
	case t.TransitCount > 0 && t.OnlineCount > 1:
		if unlinked := v.listUnlinkedIngresses(); len(unlinked) > 0 {
			return "no router that a use_router policy selects has a link: a device reaches only the services at its own router", v.formatSiteStep(unlinked)
		}
	}
	return "", ""
}

// CountDevices sets each router's AffectedDeviceCount. It scans all identities.
func (v *View) CountDevices() (onlineCount, affectedCount uint32) {
	t, isAlive, getRouterIndex := v.Topology(), v.isAlive, sync.OnceValue(v.Snapshot.NewRouterIndex)
	var device presence.Device
	for identity := range v.Snapshot.Identities() {
		v.devices.ReadDevice(&device, &identity, v.nowMs, isAlive)
		isAffected := device.IsStale && t.Routers[device.Routers[0]] != nil
		if device.IsOnline {
			onlineCount++
			isAffected = len(t.Isolated) > 0 && t.areIsolated(device.Routers) || len(t.disconnected) > 0 && v.lacksController(&device)
		}
		causes := device.Routers
		if !isAffected && len(t.Offline) > 0 && v.usesForbiddenRouters(identity.ID, &device) {
			// It has turned to a router that it may not use. That is a fault of the network if all of its own are offline.
			if causes = getRouterIndex().ListUsableRouters(identity.ID); len(causes) > 0 {
				isAffected = !slices.ContainsFunc(causes, isAlive)
			}
		}
		if isAffected {
			affectedCount++
			for _, router := range causes {
				t.Routers[router].AffectedDeviceCount++
			}
		}
	}
	return onlineCount, affectedCount
}

// SummarizeConnectivity calls CountDevices.
func (v *View) SummarizeConnectivity() *apiv1.Connectivity {
	t := v.Topology()
	summary := &apiv1.Connectivity{
		RouterCount: uint32(t.RouterCount), OnlineRouterCount: uint32(t.OnlineCount), IsolatedRouterCount: uint32(len(t.Isolated)),
		TransitCount: uint32(t.TransitCount), OnlineTransitCount: uint32(t.OnlineTransitCount), HasNoIngress: len(v.listLostIngresses()) > 0,
	}
	summary.OnlineDeviceCount, summary.AffectedDeviceCount = v.CountDevices()
	outage, nextStep := v.DescribeOutage()
	hasOfflineEdge := len(t.Offline) > t.TransitCount-t.OnlineTransitCount
	switch {
	case t.RouterCount == 0:
		summary.State = apiv1.ConnectivityState_CONNECTIVITY_STATE_NO_ROUTERS
		summary.Summary = "No router has enrolled, so devices cannot connect."
		summary.NextStep = "Enroll a router and start it."
	case outage != "":
		summary.State = apiv1.ConnectivityState_CONNECTIVITY_STATE_DOWN
		summary.Summary = formatSentence(outage)
		summary.NextStep, summary.IsUnconfirmed = nextStep, v.IsOutageUnconfirmed()
	case hasOfflineEdge || len(t.Isolated)+len(v.partitioned) > 0 || summary.AffectedDeviceCount > 0:
		summary.State = apiv1.ConnectivityState_CONNECTIVITY_STATE_PARTIAL
		summary.Summary = formatSentence(v.DescribeRouterFaults() + ", which affects " + formatCount(int(summary.AffectedDeviceCount), "device"))
		summary.NextStep, summary.IsUnconfirmed = "Check the power and the uplink at those sites.", len(v.silent) > 0
		if faulty := slices.Concat(t.Isolated, t.Offline); len(faulty) > 0 {
			summary.NextStep = v.formatSiteStep(faulty)
		}
	default:
		summary.State = apiv1.ConnectivityState_CONNECTIVITY_STATE_WORKING
	}
	return summary
}

// DescribeRouterFaults names the routers that are offline or isolated, or returns "".
func (v *View) DescribeRouterFaults() string {
	t := v.Topology()
	byState := map[string][]ids.Router{}
	for _, router := range t.Offline {
		state := t.Routers[router].State
		byState[state] = append(byState[state], router)
	}
	var faults []string
	for _, group := range []struct {
		routers   []ids.Router
		condition string
	}{
		{byState["offline"], "offline"}, {byState[silentState], silentState}, {byState[IncompatibleState], "of an " + IncompatibleState},
		{t.Isolated, "cut off from the transit routers"}, {t.disconnected, "not connected to controller " + v.controller},
	} {
		if len(group.routers) > 0 {
			faults = append(faults, v.formatRoutersAre(group.routers)+" "+group.condition)
		}
	}
	if partitioned := v.selectPartitioned(t.Offline); len(partitioned) > 0 {
		faults = append(faults, v.describePartition(partitioned))
	}
	return strings.Join(faults, ", and ")
}

// formatRoutersAre returns "router a is" or "routers a, b are".
func (v *View) formatRoutersAre(routers []ids.Router) string {
	if len(routers) == 1 {
		return v.formatRouters(routers) + " is"
	}
	return v.formatRouters(routers) + " are"
}

// formatSentence requires text to start with a word in lower case.
func formatSentence(text string) string {
	return capitalize(text) + "."
}

// findRefusedProtocol returns "" unless the router speaks another protocol version.
func (v *View) findRefusedProtocol(id ids.Router) string {
	return v.devices.FindRefusal(presence.Holder{Role: pki.RoleRouter, ID: uint32(id)}).Message
}
