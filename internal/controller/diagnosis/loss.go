package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/majority"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// saturationPercent is the CPU use from which a router counts as saturated.
const saturationPercent = 80

// loss is a set of nodes that fail together.
type loss struct {
	name string
	// regions lose their controllers.
	regions []string
	routers map[ids.Router]bool
	// includesHosts means that regions also lose their hosts.
	includesHosts bool
}

// deviceGroup counts the online devices that have the same routers and the same use_router policies.
type deviceGroup struct {
	routers []ids.Router
	count   uint32
	// usable holds the routers that they may use. Groups with the same policies share it.
	usable []ids.Router
}

// PredictLoss takes the members from this controller's status. It scans all identities once.
func (v *View) PredictLoss(request *apiv1.PredictLossRequest, members []*apiv1.MemberStatus) (*apiv1.PredictLossResponse, error) {
	losses, err := v.listLosses(request, members)
	if err != nil {
		return nil, err
	}
	response := &apiv1.PredictLossResponse{Index: v.Snapshot.Index(), Controller: v.controller, OnlineRouterCount: uint32(v.Topology().OnlineCount)}
	groups, binds := v.groupDevices(), v.indexBinds(nil)
	instancesByService := make(map[ids.Service][]instance, len(binds))
	for service, serviceBinds := range binds {
		instancesByService[service] = v.listInstances(serviceBinds)
	}
	for _, lost := range losses {
		prediction := &apiv1.LossPrediction{Loss: lost.name, KeepsQuorum: KeepsQuorum(members, lost.regions)}
		core := v.findCore(lost.routers)
		for router := range v.Snapshot.Routers() {
			if id := ids.Router(router.Id); v.topology.core[id] && !core[id] && !lost.routers[id] {
				prediction.CutOffRouters = append(prediction.CutOffRouters, router.Name)
			}
		}
		for service := range v.Snapshot.Services() {
			switch instances := instancesByService[ids.Service(service.Id)]; {
			case len(instances) == 0:
			case !slices.ContainsFunc(instances, func(each instance) bool { return each.mayOutlast(lost, core) }):
				prediction.LostServices = append(prediction.LostServices, service.Name)
			case !slices.ContainsFunc(instances, func(each instance) bool { return each.outlasts(lost, core) }):
				prediction.PossiblyLostServices = append(prediction.PossiblyLostServices, service.Name)
			}
		}
		v.predictLoad(prediction, groups, core)
		prediction.DisplacedSites = v.listDisplacedSites(groups, core)
		response.Items = append(response.Items, prediction)
	}
	return response, nil
}

func containsAny(set map[ids.Router]bool, routers []ids.Router) bool {
	return slices.ContainsFunc(routers, func(router ids.Router) bool { return set[router] })
}

// KeepsQuorum reports whether a majority of the voters in members can elect a leader and store a write without lostRegions.
func KeepsQuorum(members []*apiv1.MemberStatus, lostRegions []string) bool {
	voters := slices.DeleteFunc(slices.Clone(members), func(member *apiv1.MemberStatus) bool { return !member.Voter })
	isLost := func(member *apiv1.MemberStatus) bool {
		return !member.Reachable || member.DiskStalled || member.Suspension != "" || slices.Contains(lostRegions, member.Region)
	}
	needsSecondDisk := len(voters) == 1 && slices.ContainsFunc(members, (*apiv1.MemberStatus).GetStandby)
	if needsSecondDisk && len(slices.DeleteFunc(slices.Clone(members), isLost)) < 2 {
		return false
	}
	survivors := slices.DeleteFunc(slices.Clone(voters), isLost)
	isSilent := func(sender, receiver *apiv1.MemberStatus) bool {
		return slices.Contains(receiver.SilentMembers, sender.Name)
	}
	return majority.CountSpare(survivors, len(voters), isSilent) >= 0
}

func (v *View) listLosses(request *apiv1.PredictLossRequest, members []*apiv1.MemberStatus) (losses []loss, err error) {
	isRegion := map[string]bool{}
	for _, member := range members {
		isRegion[member.Region] = true
	}
	for router := range v.Snapshot.Routers() {
		isRegion[router.Region] = true
	}
	delete(isRegion, "")
	regions := slices.Sorted(maps.Keys(isRegion))
	if len(request.Regions)+len(request.Routers) == 0 {
		for _, region := range regions {
			losses = append(losses,
				v.newLoss("controllers and transit routers of "+region, []string{region}, (*apiv1.Router).GetTransit),
				v.newLoss("all of "+region, []string{region}, nil))
		}
		return losses, nil
	}
	combined := v.newLoss("", request.Regions, nil)
	var parts []string
	for _, region := range request.Regions {
		if !isRegion[region] {
			return nil, apierror.New(apierror.NotFound, "region %.256q has no controller and no router, expected one of: %s", region, strings.Join(regions, ", "))
		}
		parts = append(parts, "all of "+region)
	}
	for _, name := range request.Routers {
		router := v.Snapshot.RouterByName(name)
		if router == nil {
			return nil, apierror.New(apierror.NotFound, "router %.256q does not exist", name)
		}
		combined.routers[ids.Router(router.Id)] = true
		parts = append(parts, "router "+name)
	}
	combined.name = strings.Join(parts, ", ")
	return []loss{combined}, nil
}

// newLoss takes the routers of regions for which isSelected holds, or all of them if that is nil.
func (v *View) newLoss(name string, regions []string, isSelected func(*apiv1.Router) bool) loss {
	lost := loss{name: name, regions: regions, routers: map[ids.Router]bool{}, includesHosts: isSelected == nil}
	for router := range v.Snapshot.Routers() {
		if slices.Contains(regions, router.Region) && (isSelected == nil || isSelected(router)) {
			lost.routers[ids.Router(router.Id)] = true
		}
	}
	return lost
}

// groupDevices omits the devices that are cut off already.
func (v *View) groupDevices() map[string]*deviceGroup {
	groups, core, isAlive := map[string]*deviceGroup{}, v.Topology().core, v.isAlive
	index, usable := v.Snapshot.NewRouterIndex(), map[string][]ids.Router{}
	var device presence.Device
	for identity := range v.Snapshot.Identities() {
		if v.devices.ReadDevice(&device, &identity, v.nowMs, isAlive); !device.IsOnline || !containsAny(core, device.Routers) {
			continue
		}
		slices.Sort(device.Routers)
		policies := v.Snapshot.IdentifyRouterPolicies(identity.ID)
		if _, isKnown := usable[policies]; !isKnown {
			usable[policies] = index.ListUsableRouters(identity.ID)
		}
		key := fmt.Sprint(device.Routers, policies)
		if groups[key] == nil {
			groups[key] = &deviceGroup{routers: slices.Clone(device.Routers), usable: usable[policies]}
		}
		groups[key].count++
	}
	return groups
}

func (v *View) listDisplacedSites(groups map[string]*deviceGroup, core map[ids.Router]bool) []*apiv1.DisplacedSite {
	sites := map[ids.Router]*apiv1.DisplacedSite{}
	for _, group := range groups {
		if containsAny(core, group.routers) {
			continue
		}
		isStranded := !containsAny(core, group.usable)
		for _, router := range group.routers {
			if sites[router] == nil {
				sites[router] = &apiv1.DisplacedSite{Router: v.Snapshot.FormatRouterName(router)}
			}
			if sites[router].DisplacedDeviceCount += group.count; isStranded {
				sites[router].StrandedDeviceCount += group.count
			}
		}
	}
	return slices.SortedFunc(maps.Values(sites), func(a, b *apiv1.DisplacedSite) int {
		return cmp.Or(cmp.Compare(b.StrandedDeviceCount, a.StrandedDeviceCount), cmp.Compare(b.DisplacedDeviceCount, a.DisplacedDeviceCount), cmp.Compare(a.Router, b.Router))
	})
}

// predictLoad assumes equal machines. A displaced device takes its share of its routers' CPU use
// to the routers that it may use, and the surviving transit routers share that of the lost ones.
func (v *View) predictLoad(prediction *apiv1.LossPrediction, groups map[string]*deviceGroup, core map[ids.Router]bool) {
	addedPercents := map[ids.Router]float64{}
	spreadLoad := func(percent float64, routers []ids.Router) {
		for _, router := range routers {
			addedPercents[router] += percent / float64(len(routers))
		}
	}
	isTransit := func(router ids.Router) bool { return v.topology.Routers[router].Transit }
	for _, group := range groups {
		if containsAny(core, group.routers) {
			continue
		}
		prediction.DisplacedDeviceCount += group.count
		targets := slices.DeleteFunc(slices.Clone(group.usable), func(router ids.Router) bool { return !core[router] })
		if len(targets) == 0 {
			prediction.StrandedDeviceCount += group.count
		} else if edges := slices.DeleteFunc(slices.Clone(targets), isTransit); len(edges) > 0 {
			targets = edges
		}
		for _, router := range group.routers {
			if status := v.Routers[router]; !isTransit(router) {
				spreadLoad(float64(status.CPUPercent)*float64(group.count)/float64(max(status.DeviceCount, group.count)), targets)
			}
		}
	}
	transits := slices.DeleteFunc(slices.Collect(maps.Keys(core)), func(router ids.Router) bool { return !isTransit(router) })
	for router := range v.topology.core {
		if isTransit(router) && !core[router] {
			spreadLoad(float64(v.Routers[router].CPUPercent), transits)
		}
	}
	for router := range v.Snapshot.Routers() {
		if id := ids.Router(router.Id); core[id] && float64(v.Routers[id].CPUPercent)+addedPercents[id] >= saturationPercent {
			prediction.SaturatedRouters = append(prediction.SaturatedRouters, router.Name)
		}
	}
}
