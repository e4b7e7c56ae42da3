package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRecordDelay bounds the time from a bind to the commit of its record, while there is quorum.
const maxRecordDelay = 3 * time.Second

// hostKey names an identity's binds of a service, or a terminator that a router hosts.
type hostKey struct {
	service    ids.Service
	identity   ids.Identity
	terminator *apiv1.Terminator
}

type host struct {
	hostKey
	// routers are those through which it has ever been announced, and onlineRouters those that can reach it now.
	routers, onlineRouters []ids.Router
	// unheardRouters have links, and last announced it as online. This controller would not hear of its exit there.
	unheardRouters []ids.Router
	// protocols holds the TargetProtocol of each of its online listeners.
	protocols []string
	// terminatorCount is the number of its rows in ListTerminators.
	terminatorCount int
	isDisabled      bool
	// mayLackRecord means that it has bound since about the loss of quorum.
	mayLackRecord bool
}

func (h *host) isOnline() bool { return len(h.onlineRouters) > 0 && !h.isDisabled }

// isUnconfirmed holds for a host that may be online, but only at routers that this controller does not hear.
func (h *host) isUnconfirmed() bool {
	return !h.isOnline() && len(h.unheardRouters) > 0 && !h.isDisabled
}

// ConfirmServices takes the names of services with a reachable host that some controller hears.
func (v *View) ConfirmServices(names []string) {
	v.hostedServices = map[ids.Service]bool{}
	for _, name := range names {
		v.hostedServices[ids.Service(v.Snapshot.ServiceByName(name).GetId())] = true
	}
}

// isHeardElsewhere reports whether only other controllers hear an online host of service, which is not beyond a partition.
func (v *View) isHeardElsewhere(service ids.Service) bool {
	return v.hostedServices[service] && !slices.ContainsFunc(v.listHosts(service), (*host).isOnline) && !v.isServicePartitioned(service)
}

// IsUnconfirmed reports whether service has no online host, and one that may be online at a router that this controller does not hear.
func (v *View) IsUnconfirmed(service ids.Service) bool {
	hosts := v.listHosts(service)
	return !v.hostedServices[service] && !slices.ContainsFunc(hosts, (*host).isOnline) && slices.ContainsFunc(hosts, (*host).isUnconfirmed)
}

// IsOnline reports whether a router that this controller hears announces terminator as usable.
func (v *View) IsOnline(terminator routing.TerminatorStatus) bool {
	return terminator.Online && terminator.Allowed && v.isAlive(terminator.Router) && v.IsHeard(terminator.Router)
}

// isReachable holds for an online host that other sites have a path to.
func (v *View) isReachable(found *host) bool {
	return found.isOnline() && containsAny(v.Topology().core, found.onlineRouters)
}

func appendUnique(routers []ids.Router, router ids.Router) []ids.Router {
	if slices.Contains(routers, router) {
		return routers
	}
	return append(routers, router)
}

// listHosts returns the hosts that service has or has had.
func (v *View) listHosts(service ids.Service) []*host {
	if v.hosts == nil {
		v.indexHosts()
	}
	if v.hosts[service] == nil && v.isSampled(service) {
		v.hosts[service] = v.sampleHosts(service)
	}
	return v.hosts[service]
}

// findHostKey returns false unless the configuration lets announced serve.
func (v *View) findHostKey(announced *routing.TerminatorStatus) (key hostKey, isValid bool) {
	if key = (hostKey{service: announced.Service, identity: announced.Host}); announced.Host == 0 {
		key.terminator = v.Snapshot.Terminator(announced.Instance)
	}
	return key, announced.Allowed && (key.identity != 0 || key.terminator != nil)
}

func (v *View) isDisabled(key hostKey) bool {
	return key.terminator.GetDisabled() || v.Snapshot.HostSettings(key.service, key.identity).GetDisabled()
}

// servesOtherSites reports whether announced, which is online, takes new circuits from other sites.
func (v *View) servesOtherSites(announced *routing.TerminatorStatus) bool {
	key, isValid := v.findHostKey(announced)
	return isValid && v.Topology().core[announced.Router] && !v.isDisabled(key)
}

// ServiceSummary describes the online terminators of one service. IsReachable means that one takes new circuits from other sites.
type ServiceSummary struct {
	OnlineCount int32
	IsReachable bool
}

// SummarizeServices covers the services with an online terminator. It retains nothing for a host.
func (v *View) SummarizeServices() map[ids.Service]ServiceSummary {
	summaries := make(map[ids.Service]ServiceSummary, v.Snapshot.Count(apiv1.Kind_KIND_SERVICE))
	for _, announced := range v.network.ListTerminators() {
		if v.IsOnline(announced) {
			known := summaries[announced.Service]
			summaries[announced.Service] = ServiceSummary{known.OnlineCount + 1, known.IsReachable || v.servesOtherSites(&announced)}
		}
	}
	for service := range v.Snapshot.Services() {
		if service.Addressable {
			summaries[ids.Service(service.Id)] = ServiceSummary{IsReachable: slices.ContainsFunc(v.sampleHosts(ids.Service(service.Id)), v.isReachable)}
		}
	}
	return summaries
}

func (v *View) indexHosts() {
	v.hosts = map[ids.Service][]*host{}
	byKey := map[hostKey]*host{}
	addHost := func(key hostKey, router ids.Router) *host {
		found := byKey[key]
		if found == nil {
			found = &host{hostKey: key, isDisabled: v.isDisabled(key)}
			byKey[key] = found
			v.hosts[key.service] = append(v.hosts[key.service], found)
		}
		found.routers = appendUnique(found.routers, router)
		return found
	}
	for hosted := range v.Snapshot.Terminators() {
		addHost(hostKey{service: ids.Service(hosted.ServiceId), terminator: hosted}, ids.Router(hosted.RouterId)).terminatorCount++
	}
	for record := range v.Snapshot.TerminatorRecords() {
		addHost(hostKey{service: ids.Service(record.ServiceId), identity: ids.Identity(record.HostId)}, ids.Router(record.RouterId)).terminatorCount++
	}
	terminators := v.network.ListTerminators()
	if named := v.namedHost; named.identity != 0 {
		byKey[named] = &host{hostKey: named, isDisabled: v.Snapshot.HostSettings(named.service, named.identity).GetDisabled()}
		v.hosts[named.service] = []*host{byKey[named]}
		terminators = slices.Concat(terminators, v.network.ListHostTerminators(named.service, named.identity))
	}
	for _, announced := range terminators {
		key, isValid := v.findHostKey(&announced)
		if !isValid {
			continue
		}
		found := addHost(key, announced.Router)
		if announced.Provisional {
			found.terminatorCount++
		}
		v.addAnnouncement(found, &announced)
	}
	// With quorum every bind gets a record, so only a later bind may lack one without having been deleted.
	status := v.State.Status
	recordedBeforeMs := v.nowMs - (status.Age + maxRecordDelay).Milliseconds()
	for uncommitted, boundAtMs := range v.devices.ListHosts() {
		if _, exists := v.Snapshot.Identity(uncommitted.Identity); exists && !v.isAddressable(uncommitted.Service) {
			found := addHost(hostKey{service: uncommitted.Service, identity: uncommitted.Identity}, uncommitted.Router)
			found.mayLackRecord = found.mayLackRecord || !status.Quorum && (!status.AgeKnown || boundAtMs >= recordedBeforeMs)
		}
	}
}

func (v *View) addAnnouncement(found *host, announced *routing.TerminatorStatus) {
	switch {
	case !announced.Online || !v.isAlive(announced.Router):
	case v.IsOnline(*announced):
		found.onlineRouters = appendUnique(found.onlineRouters, announced.Router)
		found.protocols = append(found.protocols, announced.TargetProtocol)
	default:
		found.unheardRouters = appendUnique(found.unheardRouters, announced.Router)
	}
}

// ReadServiceState says whether service has a host that takes new circuits from other sites.
func (v *View) ReadServiceState(service ids.Service) apiv1.ServiceState {
	switch hosts := v.listHosts(service); {
	case slices.ContainsFunc(hosts, v.isReachable) || v.isHeardElsewhere(service):
		return apiv1.ServiceState_SERVICE_STATE_ONLINE
	case len(hosts) == 0:
		return apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED
	}
	return apiv1.ServiceState_SERVICE_STATE_OFFLINE
}

// IsDegraded reports whether service has a reachable host, and another that is down although the configuration lets it serve.
func (v *View) IsDegraded(service ids.Service) bool {
	hosts := v.listHosts(service)
	return slices.ContainsFunc(hosts, v.isReachable) && slices.ContainsFunc(hosts, func(found *host) bool {
		return !v.isReachable(found) && !found.isUnconfirmed() && v.isExpected(found)
	})
}

// isExpected reports whether the configuration means a host to serve. A host without a record was deleted, unless quorum was lost before it got one.
func (v *View) isExpected(found *host) bool {
	isDeleted := found.terminatorCount == 0 && !found.mayLackRecord
	return !isDeleted && v.isPermitted(found)
}

// isPermitted reports whether the configuration lets a host serve.
func (v *View) isPermitted(found *host) bool {
	return !found.isDisabled && (found.terminator != nil || v.checkBind(found) == policy.NotDenied)
}

// checkBind requires a host that is an identity.
func (v *View) checkBind(found *host) policy.Denial {
	identity, _ := v.Snapshot.Identity(found.identity)
	return v.State.Check(&decision.Access{Host: decision.NewParty(&identity), Service: found.service})
}

// HostCounts describes the hosts of one service. Reachable omits those of Online whose routers are cut off.
type HostCounts struct{ Total, Online, Reachable, Terminators int }

// CountHosts counts the hosts that service has or has had.
func (v *View) CountHosts(service ids.Service) (counts HostCounts) {
	hosts := slices.Values(v.listHosts(service))
	if v.isSampled(service) {
		hosts = v.scanHosts(service)
	}
	for found := range hosts {
		counts.Total++
		counts.Terminators += found.terminatorCount
		if found.isOnline() {
			counts.Online++
		}
		if v.isReachable(found) {
			counts.Reachable++
		}
	}
	// The sample may be a host that is no longer bound.
	counts.Total = max(counts.Total, len(v.listHosts(service)))
	return counts
}

// IsHostedThrough reports whether service is or was hosted through router.
func (v *View) IsHostedThrough(service ids.Service, router ids.Router) bool {
	return slices.ContainsFunc(v.listHosts(service), func(found *host) bool { return slices.Contains(found.routers, router) })
}

// DescribeHosts returns up to limit hosts of service from offset on: those that are unreachable first, then by name.
func (v *View) DescribeHosts(service ids.Service, offset, limit int) (described []*apiv1.ServiceHost) {
	hosts := v.listHosts(service)
	if v.isSampled(service) && slices.ContainsFunc(hosts, v.isReachable) {
		return nil
	}
	slices.SortFunc(hosts, func(a, b *host) int {
		return cmp.Or(ordered.CompareBools(v.isReachable(a), v.isReachable(b)), strings.Compare(v.formatHostName(a), v.formatHostName(b)))
	})
	for _, found := range hosts[min(len(hosts), offset):min(len(hosts), offset+limit)] {
		routers := found.routers
		if found.isOnline() {
			routers = found.onlineRouters
		}
		result := &apiv1.ServiceHost{Name: v.formatHostName(found), Routers: v.Snapshot.FormatRouterNames(routers), Online: v.isReachable(found)}
		slices.Sort(result.Routers)
		subject := "host " + result.Name
		if found.terminator != nil {
			result.Target = cmp.Or(found.terminator.Target, "forward")
			subject = "terminator " + result.Name
		}
		condition, nextStep := v.judgeHost(found)
		result.Detail = subject + " " + condition
		result.NextStep = nextStep
		described = append(described, result)
	}
	return described
}

func (v *View) formatHostName(found *host) string {
	return cmp.Or(found.terminator.GetName(), v.Snapshot.FormatIdentityName(found.identity))
}

func (v *View) judgeHost(found *host) (condition, nextStep string) {
	switch {
	case found.isOnline() && !v.isReachable(found):
		return "is online, but " + v.formatRoutersAre(found.onlineRouters) + " cut off from the transit routers", v.formatSiteStep(found.onlineRouters)
	case found.isOnline():
		condition = "is online through " + v.formatRouters(found.onlineRouters)
		if weight := cmp.Or(found.terminator.GetWeight(), v.Snapshot.HostSettings(found.service, found.identity).GetWeight()); weight != 0 {
			condition += fmt.Sprintf(", with weight %d", weight)
		}
		return condition, ""
	case found.isDisabled:
		return "is disabled", "An admin can remove `disabled` from its Terminator or HostSettings."
	case found.isUnconfirmed():
		return fmt.Sprintf("was online when last reported, but %s not connected to controller %s", v.formatRoutersAre(found.unheardRouters), v.controller), noControllerStep
	case v.isHostPartitioned(found):
		return "is out of reach: " + v.describePartition(v.selectPartitioned(found.routers)), partitionStep
	case found.terminator == nil:
		return v.judgeIdentityHost(found)
	case !v.isAlive(found.routers[0]):
		return "is unreachable: " + v.describeOfflineRouters(found.routers), v.formatSiteStep(found.routers)
	}
	return fmt.Sprintf("is down: its target %s does not answer %s", found.terminator.Target, v.formatRouters(found.routers)),
		fmt.Sprintf("Check that the server at %s is on, and reachable from that router.", found.terminator.Target)
}

func (v *View) judgeIdentityHost(found *host) (condition, nextStep string) {
	identity, _ := v.Snapshot.Identity(found.identity)
	switch v.checkBind(found) {
	case policy.HostBlocked:
		return "is blocked", formatUnblockStep(identity.Name)
	case policy.HostUnknown:
		return "is not enrolled", formatEnrollStep(identity.Name)
	case policy.BindForbidden:
		return "has no bind policy for the service", "An admin can apply a bind policy that selects both."
	default:
	}
	device := v.ReadDevice(&identity)
	switch {
	case v.usesForbiddenRouters(identity.ID, &device):
		return fmt.Sprintf("is connected only to %s, which no use_router policy lets it use", v.formatRouters(device.Routers)), forbiddenRouterStep
	case device.IsOnline:
		return fmt.Sprintf("is connected to %s, but has withdrawn the service", v.formatRouters(device.Routers)),
			fmt.Sprintf("On %s, check that the server behind the service is up, and that the program which hosts it runs.", identity.Name)
	case v.isLostWithRouter(&device):
		return "is unreachable: " + v.describeOfflineRouters(device.Routers), v.formatSiteStep(device.Routers)
	}
	return "is down: " + v.describeAbsence(&device), fmt.Sprintf("Check that %s is on, and that the program which hosts the service runs.", identity.Name)
}
