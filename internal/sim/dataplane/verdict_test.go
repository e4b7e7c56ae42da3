package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	invariantVerdict invariant = "true verdict"
	// verdictDelay lets every connection of a silent process time out, and every device find another router.
	verdictDelay = 20 * time.Second
)

// dialTarget is a client's dial. hostName is empty for an ordinary service, and for the result of all hosts of an addressable one.
type dialTarget struct {
	client            *device
	service, hostName string
}

// dialResult says whether a real dial to a target has succeeded.
type dialResult struct {
	dialTarget
	isConnected bool
}

func (c *controller) readView() *diagnosis.View {
	return diagnosis.NewView(c.name, c.gateway.ReadState(), c.gateway, c.presence, c.readClusterTime().UnixMilli())
}

func (w *world) listDialTargets() (targets []dialTarget) {
	for _, client := range w.clients {
		for _, service := range serviceNames {
			if service != w.addressableService {
				targets = append(targets, dialTarget{client, service, ""})
				continue
			}
			for _, host := range w.listHosts(service) {
				targets = append(targets, dialTarget{client, service, host.name})
			}
		}
	}
	return targets
}

// dialTargets dials each target, one after another, because a dial can move its client to another router. After each it calls handleResult.
func (w *world) dialTargets(handleResult func(dialResult)) (results []dialResult) {
	for _, target := range w.listDialTargets() {
		result := dialResult{dialTarget: target}
		if target.client.state == stateRunning {
			started := target.client.dial(target.service, pattern{hostName: target.hostName})
			for started.dialedAt == 0 && w.failure == nil {
				w.runFor(100 * time.Millisecond)
			}
			result.isConnected = started.dialError == nil
			w.runFor(2 * time.Second)
		}
		handleResult(result)
		results = append(results, result)
	}
	return results
}

func hasConnected(results []dialResult, client *device, service string) bool {
	return slices.ContainsFunc(results, func(result dialResult) bool {
		return result.isConnected && result.service == service && (client == nil || result.client == client)
	})
}

// checkExplanation accepts either result under a verdict that states its uncertainty.
func (c *controller) checkExplanation(result dialResult) {
	explanation := c.readView().ExplainHost(result.client.name, result.service, result.hostName)
	if explanation.Verdict.Severity == apiv1.Severity_SEVERITY_WARNING {
		c.counts["uncertain explanations"]++
		return
	}
	c.counts["explanations with cause="+explanation.Cause]++
	if explanation.Connectable != result.isConnected {
		c.fail(invariantVerdict, "client=%s service=%s host=%q is_connected=%t, but explain says %v", result.client.name, result.service, result.hostName, result.isConnected, explanation)
	}
}

// checkSummaries compares the metric holdfast_service_reachable and the Network line of cluster status with results.
func (c *controller) checkSummaries(results []dialResult) {
	network, summaries := console.SummarizeNetwork(c.readView(), nil), c.readView().SummarizeServices()
	for index, service := range serviceNames {
		isReachable := summaries[ids.Service(index+1)].IsReachable
		if isOffline := slices.ContainsFunc(network.OfflineServices, func(each *apiv1.OfflineService) bool { return each.Name == service }); isOffline == isReachable {
			c.fail(invariantVerdict, "service=%s has service_reachable=%t, but status says %v", service, isReachable, network.Verdict)
		}
		for _, client := range c.clients {
			isConnected := hasConnected(results, client, service)
			if !isConnected && c.isEligible(client, service) && network.Verdict.Severity == apiv1.Severity_SEVERITY_GOOD {
				c.fail(invariantVerdict, "client=%s does not reach service=%s, but status says %v", client.name, service, network.Verdict)
			}
			if c.isEligible(client, service) && c.hasCoreIngress(client) && isConnected != isReachable && (isReachable || c.hasNoHost(service)) {
				c.fail(invariantVerdict, "client=%s service=%s is_connected=%t, but service_reachable=%t", client.name, service, isConnected, isReachable)
			}
		}
	}
}

// isEligible reports whether client runs, has a router, and may dial service. Its other failures are the network's.
func (c *controller) isEligible(client *device, service string) bool {
	explanation := c.readView().Explain(client.name, service)
	return client.state == stateRunning && explanation.Allowed && explanation.Cause != "offline" && explanation.Cause != "no_router_policy"
}

// hasCoreIngress reports whether client is online at a router that it may use, and that is not cut off.
func (c *controller) hasCoreIngress(client *device) bool {
	return slices.ContainsFunc(c.readView().Explain(client.name, "").Steps, func(step *apiv1.ExplainStep) bool { return step.Name == "path" && step.Passed }) &&
		c.readView().Explain(client.name, "").Device.Online
}

// hasNoHost is false for a service with a host at a router that is cut off, which the devices there still reach.
func (c *controller) hasNoHost(service string) bool {
	return c.readView().CountHosts(ids.Service(1+slices.Index(serviceNames, service))).Online == 0
}

// checkVerdicts compares the verdicts of c with real dials.
func (c *controller) checkVerdicts() []dialResult {
	c.runFor(verdictDelay)
	results := c.dialTargets(c.checkExplanation)
	for _, client := range c.clients {
		c.checkExplanation(dialResult{dialTarget{client, c.addressableService, ""}, hasConnected(results, client, c.addressableService)})
	}
	c.checkSummaries(results)
	return results
}

// checkPrediction crashes the named routers. what-if must have predicted each service that is then lost, and each router that is cut off.
func (c *controller) checkPrediction(lostNames []string) {
	before := c.readView()
	prediction := must(before.PredictLoss(&apiv1.PredictLossRequest{Routers: lostNames}, nil)).Items[0]
	summariesBefore := before.SummarizeServices()
	for _, lost := range c.listProcesses(func(p *process) bool { return slices.Contains(lostNames, p.name) }) {
		lost.crash(stateSilent)
	}
	c.checkVerdicts()
	after := c.readView()
	for index, service := range serviceNames {
		id := ids.Service(index + 1)
		if isLost := summariesBefore[id].IsReachable && !after.SummarizeServices()[id].IsReachable; isLost {
			if c.counts["lost services"]++; !slices.Contains(prediction.LostServices, service) {
				c.fail(invariantVerdict, "service=%s is lost with %s, but what-if said %v", service, lostNames, prediction)
			}
		}
	}
	for _, id := range after.Topology().Isolated {
		if name := c.routers[id-1].name; !slices.Contains(before.Topology().Isolated, id) && !slices.Contains(prediction.CutOffRouters, name) {
			c.fail(invariantVerdict, "%s is cut off without %s, but what-if said %v", name, lostNames, prediction)
		}
	}
}

// cutRouterLinks leaves a router its control connections and its devices.
func (w *world) cutRouterLinks() (undo func()) {
	isolated := w.drawProcess(isRouter)
	return w.cut([]*process{isolated}, w.listProcesses(func(p *process) bool { return isRouter(p) && p != isolated }), false)
}

// cutSiteLinks is cutRouterLinks for both routers of a site, so that its devices have no other.
func (w *world) cutSiteLinks() (undo func()) {
	site := drawItem(w, w.routers[:2], w.routers[2:edgeCount])
	isInSite := func(p *process) bool { return slices.Contains(site, p.router) }
	return w.cut(w.listProcesses(isInSite), w.listProcesses(func(p *process) bool { return isRouter(p) && !isInSite(p) }), false)
}

// exitClient is no pause, because the dial of a paused process has no result.
func (w *world) exitClient() (undo func()) {
	client := drawItem(w, w.clients...)
	client.crash(stateExited)
	return client.restart
}

func (w *world) stopHost() (undo func()) { return w.stopProcess(drawItem(w, w.hosts...).process) }

// The simulation of consensus checks the verdicts on writes.
func TestVerdictsAgreeWithDials(t *testing.T) {
	requiredCounts := []string{"explanations with cause=", "explanations with cause=host_down", "explanations with cause=site_cut_off", "explanations with cause=no_policy", "lost services"}
	runWorlds(t, 40, requiredCounts, func(seed uint64, isTraced bool) *world {
		w := newWorld(t, seed)
		if isTraced {
			w.enableTrace()
		}
		w.addressableService = "alpha"
		w.addDevices()
		w.startAll()
		w.dialTargets(func(dialResult) {})
		for range 1 + w.random.IntN(4) {
			drawItem[fault](w, w.stopRouter, w.exitClient, w.stopHost, w.cutRouterLinks, w.cutSiteLinks, w.revokePermission, w.revokePermission, w.blockDevice, w.drainRouter)()
			w.runFor(w.drawDuration(0, 2*time.Second))
		}
		asked := drawItem(w, w.controllers...)
		if losesQuorum := w.random.IntN(3) == 0; losesQuorum {
			for _, other := range w.listProcesses(func(p *process) bool { return isController(p) && p != asked.process }) {
				other.crash(stateSilent)
			}
		}
		asked.checkVerdicts()
		asked.checkPrediction(drawItem(w, []string{w.drawProcess(isRouter).name}, drawItem(w, w.hosts...).routerNames))
		return w
	})
}
