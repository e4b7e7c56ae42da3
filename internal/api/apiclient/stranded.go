package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxNamedRouterCount bounds the names in one sentence.
	maxNamedRouterCount = 3
	restoreQuorumStep   = "An admin must restore the network between the controllers, or between those routers and the majority: see `holdfast cluster status`."
)

// leaseRank orders controllers by what they serve.
type leaseRank int

const (
	servesNothing leaseRank = iota
	servesDials
	servesLogins
	renewsLease
)

func rankLease(view *apiv1.ClusterStatus) leaseRank {
	switch {
	case view.Lease.GetDialsStopInMs() <= 0:
		return servesNothing
	case view.Lease.GetLoginsStopInMs() <= 0:
		return servesDials
	case !view.Quorum && view.Leader == "":
		return servesLogins
	}
	return renewsLease
}

func compareLeases(a, b *apiv1.ClusterStatus) int {
	return cmp.Or(cmp.Compare(rankLease(a), rankLease(b)), cmp.Compare(a.Lease.GetDialsStopInMs(), b.Lease.GetDialsStopInMs()))
}

// mergeRouterLeases corrects best, one of views, for the fact that a device gets only the leases of the controllers that its router reaches.
func mergeRouterLeases(best *apiv1.ClusterStatus, views []*apiv1.ClusterStatus) {
	defer func() { best.Ingresses = nil }()
	serverByRouter := map[string]*apiv1.ClusterStatus{}
	for _, view := range slices.SortedFunc(slices.Values(views), compareLeases) {
		if view.Ingresses == nil {
			return
		}
		for _, router := range view.Ingresses.Names {
			serverByRouter[router] = view
		}
	}
	if len(serverByRouter) == 0 {
		return
	}
	servers := slices.SortedFunc(maps.Values(serverByRouter), compareLeases)
	worst, greatest := servers[0], servers[len(servers)-1]
	if rankLease(worst) < rankLease(best) {
		best.Stranded = &apiv1.StrandedRouters{Lease: worst.Lease, IsEveryRouter: rankLease(greatest) < rankLease(best)}
		for _, router := range slices.Sorted(maps.Keys(serverByRouter)) {
			if rankLease(serverByRouter[router]) < rankLease(best) {
				best.Stranded.Routers = append(best.Stranded.Routers, router)
			}
		}
		for _, view := range views {
			if slices.ContainsFunc(view.Ingresses.Names, func(router string) bool { return rankLease(serverByRouter[router]) < rankLease(best) }) {
				best.Stranded.Controllers = mergeNames(best.Stranded.Controllers, []string{view.Controller})
			}
		}
		best.Warnings = append(best.Warnings, describeStranded(best.Stranded, best.Stranded.Routers))
	}
	if rankLease(greatest) < renewsLease && compareLeases(greatest, best) < 0 {
		best.Lease = greatest.Lease
	}
}

// describeStranded names routers, which are among those of stranded.
func describeStranded(stranded *apiv1.StrandedRouters, routers []string) string {
	names := strings.Join(routers[:min(len(routers), maxNamedRouterCount)], ", ")
	if len(routers) > maxNamedRouterCount {
		names += fmt.Sprintf(" and %d more", len(routers)-maxNamedRouterCount)
	}
	effect := "logins and new circuits have stopped"
	if remainingMs := stranded.Lease.GetLoginsStopInMs(); remainingMs > 0 {
		effect = fmt.Sprintf("logins stop in %s", (time.Duration(remainingMs) * time.Millisecond).Truncate(time.Second))
	} else if stranded.Lease.GetDialsStopInMs() > 0 {
		effect = "logins have stopped"
	}
	return fmt.Sprintf("devices at %s reach only controllers without quorum (%s), where %s", names, strings.Join(stranded.Controllers, ", "), effect)
}

// unheardCauses are the values of ExplainResponse.cause that a controller gives if it does not hear the device's router.
var unheardCauses = []string{"network_down", "site_cut_off", "no_controller", "router_silent"}

// correctStrandedExplanation replaces the verdict of a controller that does not hear the device's routers, if those
// are stranded with controllers that could not answer, because their lease has ended or their state is behind.
func (c *Client) correctStrandedExplanation(ctx context.Context, response *apiv1.ExplainResponse) {
	if !slices.Contains(unheardCauses, response.GetCause()) {
		return
	}
	// Without a status there is nothing to correct.
	status, _ := c.GetStatus(ctx)
	stranded, routers := status.GetStranded(), response.Device.GetRouters()
	if stranded == nil || slices.Contains(stranded.Controllers, response.Controller) {
		return
	}
	if stranded.IsEveryRouter {
		routers = stranded.Routers
	}
	if len(routers) == 0 || slices.ContainsFunc(routers, func(router string) bool { return !slices.Contains(stranded.Routers, router) }) {
		return
	}
	step := &apiv1.ExplainStep{Name: "lease", Cause: "lease_expired", Detail: describeStranded(stranded, routers), NextStep: restoreQuorumStep}
	response.Verdict = &apiv1.Verdict{
		Severity: apiv1.Severity_SEVERITY_CRITICAL, Headline: "Cannot connect: its router's controllers have been without quorum too long", Detail: step.Detail, NextStep: step.NextStep,
	}
	if stranded.Lease.GetDialsStopInMs() > 0 {
		step.Cause = "minority_only"
		response.Verdict.Severity, response.Verdict.Headline = apiv1.Severity_SEVERITY_WARNING, "May connect, through controllers without quorum that cannot answer for it"
	}
	// The other steps rest on presence, which that controller lacks.
	response.Steps = append(slices.DeleteFunc(response.Steps, func(step *apiv1.ExplainStep) bool { return step.Name != "identity" && step.Name != "policy" }), step)
	response.Cause, response.NextStep = step.Cause, step.NextStep
}

// judgeStrandedRouter returns nil unless the named router reaches only controllers without quorum.
func (c *Client) judgeStrandedRouter(ctx context.Context, name string) *apiv1.Verdict {
	// Without a status there is nothing to correct.
	status, _ := c.GetStatus(ctx)
	if !slices.Contains(status.GetStranded().GetRouters(), name) {
		return nil
	}
	verdict := &apiv1.Verdict{
		Severity: apiv1.Severity_SEVERITY_WARNING, Headline: "Running, but it reaches only controllers without quorum",
		Detail: describeStranded(status.Stranded, []string{name}), NextStep: restoreQuorumStep,
	}
	if status.Stranded.Lease.GetLoginsStopInMs() <= 0 {
		verdict.Severity = apiv1.Severity_SEVERITY_CRITICAL
	}
	return verdict
}
