package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// explainer appends the steps of one explanation.
type explainer struct {
	*View
	response *apiv1.ExplainResponse
	identity store.Identity
	device   presence.Device
	// service is 0 if the request names none.
	service ids.Service
	// hostName is that of the host of an addressable service, or "".
	hostName string
	// protocol is that of the destination, or "" if the request names none.
	protocol string
	// routers are those that the identity may use, and that are online.
	routers []ids.Router
	// grantCount is the number of services that the identity may dial, once checkServices has tried them.
	grantCount int
}

const unknownNameStep = "Check the spelling. The console's search finds a name by any part of it."

const noPolicyStep = "An admin can give the identity an attribute that a dial policy of the service selects, or apply a new policy. That needs quorum."

// Explain tells why the named identity can or cannot connect to target: a service's name, a destination, or "" for all of its services.
func (v *View) Explain(identityName, target string) *apiv1.ExplainResponse {
	return v.ExplainHost(identityName, target, "")
}

// ExplainHost is Explain for the named host of an addressable service. hostName may be empty.
func (v *View) ExplainHost(identityName, target, hostName string) *apiv1.ExplainResponse {
	route, tie := v.resolveService(identityName, target)
	serviceName := route.Service
	response := &apiv1.ExplainResponse{Index: v.Snapshot.Index(), Controller: v.controller, Connectable: true}
	e := &explainer{View: v, response: response, service: ids.Service(v.Snapshot.ServiceByName(serviceName).GetId())}
	if serviceName != target {
		e.protocol, _, _ = address.SplitScheme(target)
	}
	defer func() { response.Verdict = e.judgeExplanation() }()
	if tie == nil {
		response.Service = v.Snapshot.Service(e.service).GetName()
	}
	var exists bool
	if e.identity, exists = v.Snapshot.IdentityByName(identityName); !exists {
		e.fail("identity", "unknown_identity", fmt.Sprintf("identity %.256q does not exist", identityName), unknownNameStep)
		return response
	}
	e.device = v.ReadDevice(&e.identity)
	response.Device = v.describeDevice(&e.identity, &e.device)
	if e.service == 0 && serviceName != "" {
		detail := fmt.Sprintf("service %.256q does not exist", serviceName)
		if strings.Contains(target, ":") {
			detail = fmt.Sprintf("no service has the name or covers the destination %.256q", target)
		}
		e.fail("service", "unknown_service", detail, unknownNameStep)
		return response
	}
	denial := v.State.Check(&decision.Access{Client: decision.NewParty(&e.identity)})
	response.Policies = v.Snapshot.ListGrantingPolicies(apiv1.Action_ACTION_DIAL, e.identity.ID, e.service)
	response.Allowed = denial != policy.ClientBlocked && (e.service == 0 || len(response.Policies) > 0)
	e.checkConfiguration(denial)
	if denial == policy.ClientBlocked {
		e.checkPresence()
		return response
	}
	if tie != nil {
		e.fail("destination", "tied_services", tie.Error(), tieStep)
	}
	e.checkRouters()
	e.checkPresence()
	e.checkSession()
	if e.service == 0 {
		e.checkUplinks()
		e.checkServices()
	} else if name := cmp.Or(hostName, route.Identity); name != "" || v.isAddressable(e.service) {
		e.checkNamedHost(name)
	} else if tie == nil {
		e.checkPath(e.checkHosts(), "")
	}
	e.checkLease()
	if !response.Connectable && len(v.silent) > 0 && v.assumeSilentRoutersRun().ExplainHost(identityName, target, hostName).Connectable {
		e.attributeFailuresToSilence()
	}
	return response
}

// attributeFailuresToSilence replaces the cause of steps that fail only if a silent router is down.
func (e *explainer) attributeFailuresToSilence() {
	e.response.Cause, e.response.NextStep = "router_silent", silentRouterStep
	for _, step := range e.response.Steps {
		if !step.Passed {
			step.Cause, step.Detail, step.NextStep = e.response.Cause, e.describeSilence(), silentRouterStep
		}
	}
}

func (e *explainer) pass(name, detail string) {
	e.response.Steps = append(e.response.Steps, &apiv1.ExplainStep{Name: name, Passed: true, Detail: detail})
}

func (e *explainer) fail(name, cause, detail, nextStep string) {
	e.response.Steps = append(e.response.Steps, &apiv1.ExplainStep{Name: name, Cause: cause, Detail: detail, NextStep: nextStep})
	if e.response.Connectable {
		e.response.Connectable = false
		e.response.Cause = cause
		e.response.NextStep = nextStep
	}
}

func formatUnblockStep(name string) string {
	return fmt.Sprintf("%s shows who blocked it. %s lifts the block, and needs quorum.",
		advice.FormatCommand("audit --type block --subject %s --no-follow", name), advice.FormatCommand("unblock %s", name))
}

func formatEnrollStep(name string) string {
	return fmt.Sprintf("Create a token with %s, which needs quorum, and enroll the device with it.", advice.FormatCommand("enrollment create --for %s", name))
}

// checkConfiguration takes the result of Check for the identity alone.
func (e *explainer) checkConfiguration(denial policy.Denial) {
	switch subject := fmt.Sprintf("identity %q", e.identity.Name); {
	case denial == policy.ClientBlocked:
		detail := subject + " is blocked"
		if !e.identity.Blocked {
			detail += " by an emergency block that is not yet committed"
		}
		if e.identity.BlockedMs != 0 {
			detail += " since " + e.formatPastTime(e.identity.BlockedMs)
		}
		e.fail("identity", "blocked", detail, formatUnblockStep(e.identity.Name))
	case denial != policy.NotDenied:
		e.fail("identity", "not_enrolled", subject+" is not enrolled", formatEnrollStep(e.identity.Name))
	default:
		e.pass("identity", subject+" is enrolled")
	}
	switch {
	case e.service == 0:
	case len(e.response.Policies) > 0:
		e.pass("policy", "granted by dial policy "+strings.Join(e.response.Policies, ", "))
	default:
		e.fail("policy", "no_policy", e.Snapshot.DescribeMissingDialPolicy(e.identity.ID, e.service), noPolicyStep)
	}
}

func (e *explainer) checkRouters() {
	var allowed []ids.Router
	for router := range e.Snapshot.Routers() {
		if e.Snapshot.CanUseRouter(e.identity.ID, ids.Router(router.Id)) {
			allowed = append(allowed, ids.Router(router.Id))
		}
	}
	e.routers = slices.DeleteFunc(slices.Clone(allowed), func(router ids.Router) bool { return !e.isAlive(router) })
	detail := fmt.Sprintf("use_router policies allow %s; online: %d", formatCount(len(allowed), "router"), len(e.routers))
	switch {
	case len(e.routers) > 0 && e.usesForbiddenRouters(e.identity.ID, &e.device):
		e.fail("router", "forbidden_router", fmt.Sprintf("it is connected only to %s, which it may not use: %s", e.formatRouters(e.device.Routers), detail), forbiddenRouterStep)
	case len(e.routers) > 0:
		e.pass("router", detail)
	case len(allowed) == 0:
		e.fail("router", "no_router_policy", detail, "An admin can apply a use_router policy that selects the identity and a router. That needs quorum.")
	case e.Topology().OnlineCount == 0:
		e.fail("router", "network_down", e.describeOfflineRouters(allowed)+", and no other router is online", routersDownStep)
	default:
		e.fail("router", "site_cut_off", "its site is cut off: it may use no other router, and "+e.describeOfflineRouters(allowed), e.formatSiteStep(allowed))
	}
}

// describeOfflineRouters returns "router a is offline since T", or names those of routers that run beyond a partition.
func (v *View) describeOfflineRouters(routers []ids.Router) string {
	if partitioned := v.selectPartitioned(routers); len(partitioned) > 0 {
		return v.describePartition(partitioned)
	}
	var seenMs int64
	for _, router := range routers {
		seenMs = max(seenMs, v.devices.ReadRouterSeenMs(router, v.nowMs))
	}
	if seenMs == 0 {
		return v.formatRoutersAre(routers) + " offline"
	}
	return v.formatRoutersAre(routers) + " offline since " + v.formatPastTime(seenMs)
}

func (v *View) formatSiteStep(routers []ids.Router) string {
	isCompatible := func(router ids.Router) bool { return v.Topology().Routers[router].GetState() != IncompatibleState }
	if incompatible := slices.DeleteFunc(slices.Clone(routers), isCompatible); len(incompatible) > 0 {
		return fmt.Sprintf("Install the controllers' release on %s: `holdfast cluster status` shows their version.", v.formatRouters(incompatible))
	}
	if containsAny(v.partitioned, routers) {
		return partitionStep
	}
	devicesCommand := advice.FormatCommand("get devices --router %s", v.Snapshot.FormatRouterName(routers[0]))
	suspects := v.Topology().traceIsolation(routers)
	if !slices.Contains(suspects, routers[0]) {
		return fmt.Sprintf("Check the power and the uplink of %s, without which %s has no uplink. %s lists the devices that are cut off.",
			v.formatRouters(suspects), v.formatRouters(routers[:1]), devicesCommand)
	}
	return fmt.Sprintf("Check the power and the uplink of %s. %s lists the devices there.", v.formatRouters(suspects), devicesCommand)
}

// isLostWithRouter reports whether device went offline together with its last router.
func (v *View) isLostWithRouter(device *presence.Device) bool {
	if device.IsOnline || len(device.Routers) == 0 {
		return false
	}
	router := device.Routers[0]
	// A router that shuts down may report its devices as gone first.
	isSimultaneous := device.ObservedMs+protocol.HeartbeatInterval.Milliseconds() >= v.devices.ReadRouterSeenMs(router, v.nowMs)
	return v.Snapshot.Router(router) != nil && !v.isAlive(router) && (device.IsStale || isSimultaneous)
}

func (v *View) describeAbsence(device *presence.Device) string {
	switch startedAtMs := v.devices.StartedAtMs(); {
	case device.LastSeenMs != 0:
		return fmt.Sprintf("it was last seen %s at %s, from %s", v.formatPastTime(device.LastSeenMs), v.formatRouters(device.Routers), device.SourceAddress)
	case startedAtMs != 0:
		return "it has never connected to a router, in records that begin " + v.formatPastTime(startedAtMs)
	}
	return "no router has reported it"
}

func (e *explainer) checkPresence() {
	device := &e.device
	switch {
	case device.IsOnline:
		detail := fmt.Sprintf("online at %s, from %s", e.formatRouters(device.Routers), device.SourceAddress)
		if device.Version != "" {
			detail += ", with version " + device.Version
		}
		if device.IsStale {
			detail += ", as last reported " + e.formatPastTime(device.LastSeenMs)
		}
		e.pass("presence", detail)
	case e.isLostWithRouter(device):
		e.fail("presence", "site_cut_off", "its site is cut off: it has reached no other router, and its "+e.describeOfflineRouters(device.Routers), e.formatSiteStep(device.Routers))
	case device.HasOtherKey:
		e.fail("presence", "offline", "the device is offline: "+e.describeAbsence(device)+"; a key that is no longer enrolled has connected since",
			"The device still has its old identity file. "+formatEnrollStep(e.identity.Name))
	default:
		e.fail("presence", "offline", "the device is offline: "+e.describeAbsence(device),
			"Check that the device is on, has a network, and runs its Holdfast program. That program's log names any other cause, such as an expired certificate.")
	}
}

func (e *explainer) hasSession() bool { return e.device.IsOnline && e.device.SessionExpiryMs > e.nowMs }

// checkSession adds no step for a device that is offline.
func (e *explainer) checkSession() {
	if !e.device.IsOnline {
		return
	}
	lifetime := e.State.Limits().TokenLifetime()
	refusal := e.devices.FindRefusal(presence.Holder{Role: pki.RoleIdentity, ID: uint32(e.identity.ID)})
	lastLoginMs := e.device.SessionExpiryMs - lifetime.Milliseconds()
	isRefused := refusal.TimeMs > lastLoginMs && refusal.TimeMs != 0
	refusalDetail := fmt.Sprintf("its login was refused %s: %s", e.formatPastTime(refusal.TimeMs), refusal.Message)
	const staffStep = "The user can run `holdfast login --oidc` on the device."
	switch remaining := (time.Duration(e.device.SessionExpiryMs-e.nowMs) * time.Millisecond).Round(time.Second); {
	case e.hasSession() && isRefused:
		e.pass("session", fmt.Sprintf("the session ends in %s, and may not be renewed: %s", remaining, refusalDetail))
	case e.hasSession():
		e.pass("session", fmt.Sprintf("the session is valid for %s", remaining))
	case e.lacksController(&e.device):
		e.fail("session", "no_controller", fmt.Sprintf("it has no session, and its %s not connected to controller %s", e.formatRoutersAre(e.device.Routers), e.controller), noControllerStep)
	case isRefused && e.identity.Staff != nil:
		e.fail("session", "login_refused", refusalDetail, staffStep)
	case isRefused:
		e.fail("session", "login_refused", refusalDetail, "If that persists, enroll the device again. "+formatEnrollStep(e.identity.Name))
	case e.identity.Staff != nil:
		e.fail("session", "id_token", "it has no session, and as staff gets one only with an ID token that has not expired", staffStep)
	default:
		e.pass("session", "it has no session, and logs in at its next connect")
	}
}

func (e *explainer) checkLease() {
	operation, limit, noun := lease.Login, e.State.Limits().LoginLimit(), "logins"
	if e.hasSession() && e.State.CheckLease(lease.Login) != nil {
		operation, limit, noun = lease.Dial, e.State.Limits().ServeLimit(), "logins have stopped, and new circuits"
	}
	switch err := e.State.CheckLease(operation); {
	case err != nil:
		e.fail("lease", "lease_expired", err.Error(), "An admin must restore quorum: see `holdfast cluster status`.")
	case e.State.Status.Quorum:
		e.pass("lease", "the controller has quorum")
	default:
		e.pass("lease", fmt.Sprintf("no quorum: %s stop in %s", noun, (limit-e.State.Status.Age).Round(time.Second)))
	}
}
