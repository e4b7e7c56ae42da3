package api

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Explain implements ConfigService. On the local socket it answers at any lease
// age, because an expired lease is one of the causes that it reports.
func (s *Server) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	current, err := s.authorizeDiagnosis(ctx, request.MinIndex)
	if err != nil {
		return nil, err
	}
	decisionState := s.Gateway.ReadState()
	explanation := decisionState.Explain(request.Identity, request.Service)
	response := &apiv1.ExplainResponse{Index: current.snapshot.Index(), Controller: s.ReadCredentials().Name, Policies: explanation.Policies, Connectable: true}
	addStep := func(name string, passed bool, format string, arguments ...any) {
		response.Steps = append(response.Steps, &apiv1.ExplainStep{Name: name, Passed: passed, Detail: fmt.Sprintf(format, arguments...)})
		response.Connectable = response.Connectable && passed
	}
	if missing := explanation.Missing; missing != nil {
		addStep(missing.Name, false, "%s", missing.Detail)
		return response, nil
	}
	response.Allowed = !explanation.Blocked && explanation.Policy.Passed
	for _, step := range []decision.Step{explanation.Identity, explanation.Policy} {
		addStep(step.Name, step.Passed, "%s", step.Detail)
	}
	if explanation.Blocked {
		return response, nil
	}

	route := s.Gateway.ExplainRoute(explanation.Routers, explanation.Service)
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
