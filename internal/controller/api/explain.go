package api

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Explain implements ConfigService. It answers at any lease age, because an
// expired lease is one of the causes that it reports.
func (s *Server) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	current, err := s.authorizeDiagnosis(ctx, request.MinIndex)
	if err != nil {
		return nil, err
	}
	explanation := current.snapshot.Explain(request.Identity, request.Service)
	response := &apiv1.ExplainResponse{Index: current.snapshot.Index(), Controller: s.ReadCredentials().Name, Policies: explanation.Policies, Connectable: true}
	addStep := func(name string, passed bool, format string, arguments ...any) {
		response.Steps = append(response.Steps, &apiv1.ExplainStep{Name: name, Passed: passed, Detail: fmt.Sprintf(format, arguments...)})
		response.Connectable = response.Connectable && passed
	}
	if explanation.Identity == 0 || explanation.Service == 0 {
		addStep(explanation.Missing, false, "%s", explanation.Reason)
		return response, nil
	}

	identity, _ := current.snapshot.Identity(explanation.Identity)
	blocked := identity.Blocked || s.Gateway.IsBlocked(identity.ID)
	response.Allowed = !blocked && len(explanation.Policies) > 0
	switch {
	case identity.Blocked:
		addStep("identity", false, "identity %q is blocked", identity.Name)
	case blocked:
		addStep("identity", false, "identity %q has an emergency block that is not yet committed", identity.Name)
	case !identity.Enrolled:
		addStep("identity", false, "identity %q is not enrolled", identity.Name)
	default:
		addStep("identity", true, "identity %q is enrolled", identity.Name)
	}
	switch {
	case len(explanation.Policies) > 0:
		addStep("policy", true, "granted by dial policy %s", strings.Join(explanation.Policies, ", "))
	case explanation.Missing == "policy":
		addStep("policy", false, "%s", explanation.Reason)
	default:
		addStep("policy", false, "no dial policy selects both the identity and the service")
	}
	if blocked {
		return response, nil
	}

	route := s.Gateway.ExplainRoute(explanation.Identity, explanation.Service)
	addStep("router", route.RouterCount > 0, "use_router policies allow %d routers, of which %d are online", len(explanation.Routers), route.RouterCount)
	// A provisional terminator may disappear between the two reads of presence.
	terminatorCount := max(s.countTerminators(current.snapshot, request.Service), route.OnlineCount)
	addStep("terminator", route.OnlineCount > 0, "%d of %d terminators are online", route.OnlineCount, terminatorCount)
	if route.Err != nil {
		addStep("path", false, "%v", route.Err)
	} else {
		addStep("path", true, "%s", strings.Join(formatRouterNames(current.snapshot, route.Path), " > "))
	}
	if err := current.checkLease(lease.Login); err != nil {
		addStep("lease", false, "%v", err)
	} else if current.status.Quorum {
		addStep("lease", true, "the controller has quorum")
	} else {
		addStep("lease", true, "no quorum: logins stop in %s", (current.limits().LoginLimit() - current.status.Age).Round(time.Second))
	}
	return response, nil
}

// countTerminators counts what ListTerminators reports for serviceName, online or not.
func (s *Server) countTerminators(snapshot *store.Snapshot, serviceName string) (count int) {
	for _, terminator := range s.listTerminators(snapshot) {
		if terminator.Service == serviceName {
			count++
		}
	}
	return count
}
