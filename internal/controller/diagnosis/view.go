// Package diagnosis joins configuration and presence to answer an operator's
// questions: is this device online, why can it not connect, and whom does a fault
// affect. It reads only what one controller holds, and its callers authorize requests.
package diagnosis

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxDevicePageLength bounds one reply of ListDevices.
	maxDevicePageLength = 20_000
	// maxNamedCount bounds the names in one sentence.
	maxNamedCount = 3
)

// Network is a controller's view of routers, links and terminators. *routerapi.Gateway is one.
type Network interface {
	ListRouters() []routing.RouterStatus
	ListLinks() []routing.LinkStatus
	// ListTerminators omits those of addressable services, which the next two methods describe.
	ListTerminators() []routing.TerminatorStatus
	ListHostTerminators(service ids.Service, host ids.Identity) []routing.TerminatorStatus
	ScanHostTerminators(service ids.Service) iter.Seq[[]routing.TerminatorStatus]
	// FindPath returns the route of a dial through ingress, or NO_TERMINATOR or NO_PATH. host is empty unless the service is addressable.
	FindPath(ingress ids.Router, service ids.Service, host string) ([]ids.Router, error)
}

// View serves one request. It reads each part of the Network at most once, and is not safe for concurrent use.
type View struct {
	State    decision.State
	Snapshot *store.Snapshot
	Routers  map[ids.Router]routing.RouterStatus

	controller string
	nowMs      int64
	network    Network
	devices    *presence.Table
	// silent holds the routers that have fallen silent, and whose links have not had time to fail. They are not alive.
	silent []ids.Router
	// partitioned holds the routers that are not alive here, and that another controller hears.
	partitioned map[ids.Router]bool
	// hostedServices holds the argument of ConfirmServices.
	hostedServices map[ids.Service]bool
	// namedHost is the one host of an addressable service that listHosts has, or zero.
	namedHost hostKey
	// topology, hosts and avoidances are nil until they are first needed.
	avoidances []*Avoidance
	topology   *Topology
	hosts      map[ids.Service][]*host
}

// NewView returns the View of the named controller at cluster time nowMs.
func NewView(controller string, state decision.State, network Network, devices *presence.Table, nowMs int64) *View {
	v := &View{
		State: state, Snapshot: state.Snapshot, Routers: make(map[ids.Router]routing.RouterStatus, state.Snapshot.Count(apiv1.Kind_KIND_ROUTER)),
		controller: controller, nowMs: nowMs, network: network, devices: devices,
	}
	for _, router := range network.ListRouters() {
		v.Routers[router.ID] = router
	}
	v.discountSilentRouters()
	return v
}

// Controller returns the name of the controller whose view this is.
func (v *View) Controller() string { return v.controller }

func (v *View) isAlive(router ids.Router) bool { return v.Routers[router].Alive }

// ReadDevice returns the presence of identity.
func (v *View) ReadDevice(identity *store.Identity) (device presence.Device) {
	v.devices.ReadDevice(&device, identity, v.nowMs, v.isAlive)
	return device
}

func (v *View) describeDevice(identity *store.Identity, device *presence.Device) *apiv1.DeviceStatus {
	routers := v.Snapshot.FormatRouterNames(device.Routers)
	slices.Sort(routers)
	return &apiv1.DeviceStatus{
		Name: identity.Name, KeyPrefix: identity.KeyPrefix(), Online: device.IsOnline && !v.lacksController(device), Routers: routers, SourceAddress: device.SourceAddress, Version: device.Version,
		LastSeenMs: device.LastSeenMs, SessionExpiryMs: device.SessionExpiryMs, Stale: device.IsStale, ObservedMs: device.ObservedMs,
	}
}

// ListDevices applies the name, after, router and limit of request. An unknown name or router matches nothing.
func (v *View) ListDevices(request *apiv1.ListDevicesRequest) (devices []*apiv1.DeviceStatus, isTruncated bool) {
	identities := v.Snapshot.IdentitiesAfter(request.After)
	if request.Name != "" {
		identities = func(yield func(store.Identity) bool) {
			if identity, found := v.Snapshot.IdentityByName(request.Name); found {
				yield(identity)
			}
		}
	}
	limit := maxDevicePageLength
	if request.Limit != 0 {
		limit = int(min(request.Limit, maxDevicePageLength))
	}
	router, isAlive := ids.Router(v.Snapshot.RouterByName(request.Router).GetId()), v.isAlive
	var device presence.Device
	for identity := range identities {
		v.devices.ReadDevice(&device, &identity, v.nowMs, isAlive)
		if request.Router != "" && !slices.Contains(device.Routers, router) {
			continue
		}
		if len(devices) == limit {
			return devices, true
		}
		devices = append(devices, v.describeDevice(&identity, &device))
	}
	return devices, false
}

// DescribeRouter joins router with its presence.
func (v *View) DescribeRouter(router *apiv1.Router) *apiv1.RouterStatus {
	id := ids.Router(router.Id)
	status := v.Routers[id]
	return &apiv1.RouterStatus{
		State: v.Topology().Routers[id].State, CpuPercent: status.CPUPercent, QueueDelayMs: status.QueueDelayMs,
		Router: router, Online: status.Alive, Connected: status.Connected, Address: status.Address,
		CircuitCount: status.CircuitCount, DeviceCount: status.DeviceCount,
		Version: status.Version, LastSeenMs: v.devices.ReadRouterSeenMs(id, v.nowMs), DuplicateAddress: status.DuplicateAddress,
	}
}

// DescribeLink orders the link's ends by name.
func (v *View) DescribeLink(link routing.LinkStatus) *apiv1.LinkStatus {
	first, second := v.Snapshot.FormatRouterName(link.From), v.Snapshot.FormatRouterName(link.To)
	from, to := min(first, second), max(first, second)
	return &apiv1.LinkStatus{Name: from + "/" + to, From: from, To: to, Up: link.Up, RoundTripUs: uint32(link.RoundTrip.Microseconds())}
}

// formatPastTime returns a time and its age.
func (v *View) formatPastTime(timeMs int64) string {
	age := time.Duration(max(v.nowMs-timeMs, 0)) * time.Millisecond
	return fmt.Sprintf("%s (%s ago)", time.UnixMilli(timeMs).UTC().Format(time.RFC3339), age.Round(time.Second))
}

func (v *View) formatRouters(routers []ids.Router) string {
	return formatNames("router", slices.Sorted(slices.Values(v.Snapshot.FormatRouterNames(routers))))
}

// formatNames returns "router a" or "routers a, b, c and 2 more".
func formatNames(noun string, names []string) string {
	switch {
	case len(names) == 1:
		return noun + " " + names[0]
	case len(names) <= maxNamedCount:
		return noun + "s " + strings.Join(names, ", ")
	}
	return fmt.Sprintf("%ss %s and %d more", noun, strings.Join(names[:maxNamedCount], ", "), len(names)-maxNamedCount)
}

// formatCount returns "1 router" or "2 routers".
func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
