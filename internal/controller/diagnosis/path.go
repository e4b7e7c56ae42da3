package diagnosis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxIngressCount bounds the routers from which one explanation looks for a path.
	maxIngressCount = 64
	neverHostedStep = "Run `holdfast host --service NAME --target HOST:PORT` with an identity that a bind policy selects, or have an admin apply a Terminator."
)

// checkHosts returns its step.
func (e *explainer) checkHosts() *apiv1.ExplainStep {
	counts := e.CountHosts(e.service)
	hosts := e.DescribeHosts(e.service, 0, maxNamedCount)
	details := []string{fmt.Sprintf("%d of %s online", counts.Online, formatCount(counts.Total, "host"))}
	for _, described := range hosts {
		details = append(details, described.Detail)
	}
	if counts.Total > len(hosts) && !e.isSampled(e.service) {
		details = append(details, fmt.Sprintf("%s lists %d more", advice.FormatCommand("get terminators"), counts.Total-len(hosts)))
	}
	switch detail := strings.Join(details, "; "); {
	case counts.Online > 0 && !slices.ContainsFunc(e.listHosts(e.service), e.acceptsProtocol):
		e.fail("terminator", "wrong_protocol", fmt.Sprintf("no online terminator has a %s target: %s", e.protocol, detail),
			"A target is HOST:PORT for TCP, or udp://HOST:PORT for UDP. Correct it in the Terminator or at the host, or apply one service for each protocol.")
	case counts.Online > 0:
		e.pass("terminator", strings.Join(append(details, e.describeAvoidedHosts(e.service)...), "; "))
	case e.IsUnconfirmed(e.service):
		e.fail("terminator", "host_unconfirmed", "no terminator is known to be online: "+strings.Join(details[1:], "; "), noControllerStep)
	case e.isServicePartitioned(e.service):
		e.fail("terminator", "partition", "no terminator is online on this side: "+strings.Join(details[1:], "; "), partitionStep)
	case len(hosts) == 0:
		e.fail("terminator", "never_hosted", "no terminator is online, and the service has never had a host", neverHostedStep)
	default:
		e.fail("terminator", "host_down", "no terminator is online: "+strings.Join(details[1:], "; "), hosts[0].NextStep)
	}
	return e.response.Steps[len(e.response.Steps)-1]
}

// acceptsProtocol holds for an online host unless its target is of another protocol than the destination.
func (e *explainer) acceptsProtocol(found *host) bool {
	protocols := found.protocols
	if target := found.terminator.GetTarget(); target != "" {
		protocol, _, _ := address.SplitScheme(target) // The store has validated it.
		protocols = []string{protocol}
	}
	return found.isOnline() && (e.protocol == "" || slices.Contains(protocols, "") || slices.Contains(protocols, e.protocol))
}

// listIngresses returns the device's own routers. If it is offline, and its last router is unusable, it returns those that it could use.
func (e *explainer) listIngresses() []ids.Router {
	own := slices.DeleteFunc(slices.Clone(e.device.Routers), func(router ids.Router) bool { return !slices.Contains(e.routers, router) })
	if len(own) > 0 || e.device.IsOnline {
		return own
	}
	return e.routers[:min(len(e.routers), maxIngressCount)]
}

// checkPath adds no step if no router is usable, which checkRouters has reported. hostName is "" unless the service is addressable.
func (e *explainer) checkPath(hostStep *apiv1.ExplainStep, hostName string) {
	ingresses := e.listIngresses()
	if len(ingresses) == 0 {
		return
	}
	if !hostStep.Passed {
		e.fail("path", hostStep.Cause, "there is no host to route to", "")
		return
	}
	path, failure := e.findPath(ingresses, e.service, hostName)
	if failure == nil {
		details := []string{strings.Join(e.Snapshot.FormatRouterNames(path), " > ")}
		e.pass("path", strings.Join(append(details, e.describeAvoidedIngresses(ingresses)...), "; "))
		return
	}
	if errors.Is(failure, errDirectLink) {
		e.fail("path", "direct_link_only", fmt.Sprintf("no transit router joins %s: %v", e.formatRouters(path), failure), transitDownStep)
		return
	}
	if e.failIfCutOff(ingresses) {
		return
	}
	var egresses []ids.Router
	for _, found := range e.listHosts(e.service) {
		for _, router := range found.onlineRouters {
			egresses = appendUnique(egresses, router)
		}
	}
	switch topology := e.Topology(); {
	case topology.areIsolated(egresses):
		e.fail("path", "no_path", "the host's site is cut off: "+e.describeIsolation(egresses), e.formatSiteStep(egresses))
	case topology.TransitCount == 0:
		e.fail("path", "no_path", failure.Error(), "An admin can add a transit router. Without one, routers have no links.")
	default:
		e.fail("path", "no_path", failure.Error(), "`holdfast get links` shows the links that are down.")
	}
}

// checkUplinks is checkPath for no particular service.
func (e *explainer) checkUplinks() {
	if ingresses := e.listIngresses(); len(ingresses) > 0 && !e.failIfCutOff(ingresses) {
		e.pass("path", e.formatRoutersAre(ingresses)+" not cut off")
	}
}

func (e *explainer) describeIsolation(routers []ids.Router) string {
	return e.formatRoutersAre(routers) + " online, with no path to the transit routers"
}

// failIfCutOff adds a failed step if ingresses reach only their own hosts.
func (e *explainer) failIfCutOff(ingresses []ids.Router) bool {
	switch outage, nextStep := e.DescribeOutage(); {
	case e.Topology().OnlineTransitCount > 0 && e.Topology().areIsolated(ingresses):
		e.fail("path", "site_cut_off", "its site is cut off: "+e.describeIsolation(ingresses), e.formatSiteStep(ingresses))
	case outage != "":
		e.fail("path", "network_down", outage, nextStep)
	default:
		return false
	}
	return true
}
