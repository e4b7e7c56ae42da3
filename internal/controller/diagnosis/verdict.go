package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	good     = apiv1.Severity_SEVERITY_GOOD
	warning  = apiv1.Severity_SEVERITY_WARNING
	critical = apiv1.Severity_SEVERITY_CRITICAL
)

// causeHeadlines completes "Cannot connect: ".
var causeHeadlines = map[string]string{
	"unknown_identity":  "no identity has that name",
	"unknown_service":   "no service has that name or address",
	"tied_services":     "several of its services cover that address equally",
	"not_enrolled":      "it is not enrolled",
	"blocked":           "it is blocked",
	"no_policy":         "no policy allows it",
	"no_router_policy":  "no policy lets it use a router",
	"forbidden_router":  "no policy lets it use its router",
	"site_cut_off":      "its site is cut off",
	"offline":           "it is offline",
	"no_controller":     "its router reaches no controller",
	"login_refused":     "its login was refused",
	"id_token":          "its user must log in",
	"never_hosted":      "the service has never been hosted",
	"unknown_host":      "no host of the service has that name",
	"invalid_host_name": "the host's name is not in the form that DNS gives it",
	"not_addressable":   "the service takes no name of a host",
	"host_down":         "the host is down",
	"wrong_protocol":    "the host serves another protocol",
	"no_path":           "there is no path to the host",
	"network_down":      "the routers are down",
	"lease_expired":     "the controllers have been without quorum too long",
}

// uncertainHeadlines has the causes under which a dial may work, although no controller has evidence of that.
var uncertainHeadlines = map[string]string{
	"direct_link_only": "Cannot connect, unless the two sites reach each other directly",
	"host_unconfirmed": "Can connect only if the host still runs, which its router cannot report",
	"partition":        "Cannot connect, unless the device also reaches the other side of a partition",
	"router_silent":    "Can connect only if a router that has just fallen silent still runs",
}

// judgeExplanation requires all steps.
func (e *explainer) judgeExplanation() *apiv1.Verdict {
	response := e.response
	switch {
	case !response.Connectable:
		failed := response.Steps[slices.IndexFunc(response.Steps, func(step *apiv1.ExplainStep) bool { return !step.Passed })]
		if headline := uncertainHeadlines[failed.Cause]; headline != "" {
			return &apiv1.Verdict{Severity: warning, Headline: headline, Detail: failed.Detail, NextStep: failed.NextStep}
		}
		headline := causeHeadlines[failed.Cause]
		if failed.Cause == "host_down" && e.service != 0 && !slices.ContainsFunc(e.listHosts(e.service), e.isPermitted) {
			headline = "the configuration does not let the host serve"
		}
		return &apiv1.Verdict{Severity: critical, Headline: "Cannot connect: " + headline, Detail: failed.Detail, NextStep: failed.NextStep}
	case e.hostName != "":
		return &apiv1.Verdict{Severity: good, Headline: "Can connect to this host"}
	case e.service != 0:
		return &apiv1.Verdict{Severity: good, Headline: "Can connect to this service"}
	case len(response.UnreachableServices) > 0:
		headline := fmt.Sprintf("Online, but it cannot reach %d of its %s", len(response.UnreachableServices), formatCount(e.grantCount, "service"))
		if response.UnconfirmedServiceCount > 0 || len(e.silent) > 0 {
			headline += fmt.Sprintf(", or controller %s cannot confirm their hosts", e.controller)
		}
		return &apiv1.Verdict{Severity: warning, Headline: headline, NextStep: e.formatExplainStep(response.UnreachableServices[0])}
	case e.grantCount == 0 && !e.mayHost():
		return &apiv1.Verdict{Severity: warning, Headline: "Online, but no policy lets it reach any service", NextStep: noPolicyStep}
	case len(response.DeniedServices) > 0:
		return &apiv1.Verdict{
			Severity: warning, Headline: "Online, but it was denied " + formatCount(len(response.DeniedServices), "service"),
			NextStep: e.formatExplainStep(response.DeniedServices[0]),
		}
	}
	return cmp.Or(e.judgeAddresses(), &apiv1.Verdict{Severity: good, Headline: "Online, and can connect"})
}

func (e *explainer) formatExplainStep(service string) string {
	return advice.FormatCommand("explain %s %s", e.identity.Name, service) + " says why."
}

// JudgeService takes the number of identities that may dial service.
func (v *View) JudgeService(service ids.Service, clientCount uint32) *apiv1.Verdict {
	hosts, counts := v.DescribeHosts(service, 0, 1), v.CountHosts(service)
	if v.isAddressable(service) && counts.Total == 0 {
		return &apiv1.Verdict{Headline: "Addressable, with no bound host", NextStep: bindHostStep}
	}
	if v.isAddressable(service) && (counts.Reachable > 0 || len(hosts) == 0) {
		return &apiv1.Verdict{Severity: good, Headline: "Addressable, with " + formatCount(counts.Online, "bound host")}
	}
	if len(hosts) == 0 {
		return &apiv1.Verdict{Headline: "Never hosted", NextStep: neverHostedStep}
	}
	verdict := &apiv1.Verdict{Severity: good, Headline: fmt.Sprintf("Online, with %d of %s", counts.Reachable, formatCount(counts.Total, "host"))}
	if !hosts[0].Online {
		verdict.Severity, verdict.Detail, verdict.NextStep = warning, hosts[0].Detail, hosts[0].NextStep
	}
	if counts.Reachable == 0 {
		condition, clients := "Offline", fmt.Sprintf("%d identities", clientCount)
		if counts.Online > 0 {
			condition = "Cut off from other sites"
		} else if v.IsUnconfirmed(service) || len(v.silent) > 0 && v.assumeSilentRoutersRun().CountHosts(service).Reachable > 0 {
			condition = "Possibly offline"
		}
		if clientCount == 1 {
			clients = "1 identity"
		}
		verdict.Severity, verdict.Headline = critical, condition+", which affects "+clients
	}
	return verdict
}

// JudgeRouter calls CountDevices if the router is offline or cut off.
func (v *View) JudgeRouter(id ids.Router) *apiv1.Verdict {
	summary, status := v.Topology().Routers[id], v.Routers[id]
	verdict := &apiv1.Verdict{Severity: critical, Headline: capitalize(summary.State)}
	switch {
	case summary.Health == apiv1.RouterHealth_ROUTER_HEALTH_NOT_ENROLLED:
		verdict.Severity = apiv1.Severity_SEVERITY_UNSPECIFIED
		verdict.NextStep = fmt.Sprintf("An admin can create a token with %s, and run %s on the router's host.",
			advice.FormatCommand("enrollment create --for %s", summary.Name), advice.FormatCommand("router init --token TOKEN --out DIR --address HOST:PORT"))
	case summary.Health == apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED:
		verdict.NextStep = v.formatSiteStep([]ids.Router{id})
	case summary.State == silentState:
		verdict.Severity, verdict.Detail, verdict.NextStep = warning, "controller "+v.controller+" has stopped hearing it, and its links may still work", silentRouterStep
	case summary.State == IncompatibleState:
		verdict.Detail = "it speaks protocol " + v.findRefusedProtocol(id)
		verdict.NextStep = v.formatSiteStep([]ids.Router{id})
	case summary.Health == apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE:
		verdict.NextStep = "Check the router's power, its uplink, and that its process runs."
	case !status.Connected:
		verdict.Severity, verdict.Detail, verdict.NextStep = warning, "it has links, but no connection to controller "+v.controller, noControllerStep
	case summary.Health == apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED:
		verdict.Severity = warning
		verdict.NextStep = "Check the network between this router and the other end of the links that are down."
	default:
		verdict.Severity = good
	}
	if verdict.Severity == critical {
		v.CountDevices()
		verdict.Headline += ", which affects " + formatCount(int(summary.AffectedDeviceCount), "device")
		if count := v.countOfflineServices(id); count > 0 {
			verdict.Headline += " and " + formatCount(count, "service")
		}
	}
	if status.DuplicateAddress != "" {
		verdict.Severity = max(verdict.Severity, warning)
		verdict.Detail = "a second process with this router's key was refused at " + status.DuplicateAddress
	}
	return verdict
}

func (v *View) countOfflineServices(router ids.Router) (count int) {
	for service := range v.Snapshot.Services() {
		if id := ids.Service(service.Id); v.IsHostedThrough(id, router) && v.ReadServiceState(id) == apiv1.ServiceState_SERVICE_STATE_OFFLINE {
			count++
		}
	}
	return count
}

// JudgeNetwork requires the connectivity and the counts of summary.
func JudgeNetwork(summary *apiv1.NetworkSummary) *apiv1.Verdict {
	connectivity := summary.Connectivity
	verdict := &apiv1.Verdict{Severity: warning, Headline: "Devices can connect", Detail: connectivity.Summary, NextStep: connectivity.NextStep}
	failure := "cannot connect"
	if connectivity.IsUnconfirmed {
		failure = "may be unable to connect"
	}
	if connectivity.State == apiv1.ConnectivityState_CONNECTIVITY_STATE_DOWN || connectivity.State == apiv1.ConnectivityState_CONNECTIVITY_STATE_NO_ROUTERS {
		verdict.Severity, verdict.Headline = critical, "Devices "+failure
		if connectivity.OnlineRouterCount > 0 && !connectivity.HasNoIngress {
			verdict.Headline += " to other sites"
		}
		return verdict
	}
	conjunction := ", but "
	if connectivity.AffectedDeviceCount > 0 {
		verdict.Headline, conjunction = formatCount(int(connectivity.AffectedDeviceCount), "device")+" "+failure, ", and "
	}
	switch {
	case summary.OfflineServiceCount > 0:
		verdict.Headline += conjunction + formatCountIs(summary.OfflineServiceCount, "service") + " offline"
		if summary.UnconfirmedServiceCount > 0 || connectivity.IsUnconfirmed {
			verdict.Headline += " or unconfirmed"
		}
		verdict.NextStep = cmp.Or(verdict.NextStep, formatOfflineServiceStep(summary))
	case connectivity.AffectedDeviceCount > 0:
	case summary.FaultyRouterCount > 0:
		verdict.Headline += conjunction + formatCountIs(summary.FaultyRouterCount, "router") + " faulty"
		verdict.NextStep = cmp.Or(verdict.NextStep, advice.FormatCommand("get routers")+" shows each router's state.")
	case summary.DegradedServiceCount > 0:
		verdict.Headline += conjunction + "a host of " + formatCount(int(summary.DegradedServiceCount), "service") + " is down"
		verdict.NextStep = cmp.Or(verdict.NextStep, fmt.Sprintf("%s shows the hosts that are offline. If one is retired, an admin can remove it with %s.",
			advice.FormatCommand("get terminators"), advice.FormatCommand("delete terminator NAME")))
	default:
		verdict.Severity = good
	}
	return verdict
}

// formatOfflineServiceStep describes a host itself if `get terminators` omits it, as it does those of an addressable service.
func formatOfflineServiceStep(summary *apiv1.NetworkSummary) string {
	for _, service := range summary.OfflineServices {
		if service.TerminatorCount == 0 && len(service.Hosts) > 0 {
			return fmt.Sprintf("For service %s, %s. %s", service.Name, service.Hosts[0].Detail, service.Hosts[0].NextStep)
		}
	}
	return advice.FormatCommand("get terminators") + " shows their hosts."
}

// formatCountIs returns "1 router is" or "2 routers are".
func formatCountIs(count uint32, noun string) string {
	if count == 1 {
		return "1 " + noun + " is"
	}
	return formatCount(int(count), noun) + " are"
}

// capitalize requires text to start with an ASCII letter.
func capitalize(text string) string { return strings.ToUpper(text[:1]) + text[1:] }
