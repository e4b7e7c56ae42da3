package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newNotFound(kind apiv1.Kind, name string) *apierror.Error {
	return apierror.New(apierror.NotFound, "%s %.256q does not exist", store.KindName(kind), name)
}

// List implements ConfigService.
func (s *Server) List(ctx context.Context, request *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	if len(request.Kinds) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "kinds is empty")
	}
	response := &apiv1.ListResponse{Index: snapshot.Index()}
	for index, kind := range request.Kinds {
		if _, known := apiv1.Kind_name[int32(kind)]; !known || kind == apiv1.Kind_KIND_UNSPECIFIED || slices.Contains(request.Kinds[:index], kind) {
			return nil, apierror.New(apierror.InvalidArgument, "kinds[%d]=%s is unknown or repeated", index, kind)
		}
		if request.Name == "" {
			objects, more := snapshot.List(kind, store.ListOptions{After: request.After, Limit: int(request.Limit)})
			response.Objects, response.Truncated = append(response.Objects, objects...), response.Truncated || more
		} else if object := snapshot.Get(kind, request.Name); object != nil {
			response.Objects = append(response.Objects, object)
		}
	}
	if request.Name != "" && len(response.Objects) == 0 {
		return nil, newNotFound(request.Kinds[0], request.Name).WithIndex(snapshot.Index())
	}
	return response, nil
}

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
	addStep("terminator", route.OnlineCount > 0, "%d of %d terminators are online", route.OnlineCount, route.TerminatorCount)
	if route.Err != nil {
		addStep("path", false, "%v", route.Err)
	} else {
		addStep("path", true, "%s", strings.Join(nameRouters(current.snapshot, route.Path), " > "))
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

// nameRouter, like the others here, falls back to the ID of a deleted object.
func nameRouter(snapshot *store.Snapshot, id ids.Router) string {
	return nameOrID(snapshot.Router(id).GetName(), uint32(id))
}

func nameRouters(snapshot *store.Snapshot, path []ids.Router) []string {
	names := make([]string, len(path))
	for index, id := range path {
		names[index] = nameRouter(snapshot, id)
	}
	return names
}

func nameService(snapshot *store.Snapshot, id ids.Service) string {
	return nameOrID(snapshot.Service(id).GetName(), uint32(id))
}

func nameIdentity(snapshot *store.Snapshot, id ids.Identity) string {
	identity, _ := snapshot.Identity(id)
	return nameOrID(identity.Name, uint32(id))
}

func nameOrID(name string, id uint32) string {
	if name == "" && id != 0 {
		return fmt.Sprintf("#%d", id)
	}
	return name
}
