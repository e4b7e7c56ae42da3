package decision

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Explanation is what Check says about the client's end of a dial. Terminators, paths and the lease
// are runtime state and are not considered.
type Explanation struct {
	// Client.ID and Service are 0 if absent. Nothing else is then set but Missing.
	Client  Party
	Service ids.Service
	// Missing is the failed step for an absent identity or service.
	Missing *Step
	// Blocked covers committed and pending blocks.
	Blocked          bool
	Identity, Policy Step
	// Policies names the dial policies that select both the identity and the service.
	Policies []string
	// Routers lists the routers through which Check allows the identity a session.
	Routers []ids.Router
}

// Step is one condition, and a sentence that names the objects involved.
type Step struct {
	Name   string
	Passed bool
	Detail string
}

// Explain tells why the named identity may or may not dial the named service. With no serviceName, Policy passes.
func (s *State) Explain(identityName, serviceName string) Explanation {
	identity, found := s.Snapshot.IdentityByName(identityName)
	var service ids.Service
	if serviceName != "" {
		service = s.findService(serviceName)
	}
	if !found {
		return Explanation{Missing: &Step{Name: "identity", Detail: fmt.Sprintf("identity %.256q does not exist", identityName)}}
	}
	if service == absentService {
		return Explanation{Missing: &Step{Name: "service", Detail: fmt.Sprintf("service %.256q does not exist", serviceName)}}
	}
	explanation := Explanation{Client: NewParty(&identity), Service: service, Policies: s.Snapshot.ListGrantingPolicies(apiv1.Action_ACTION_DIAL, identity.ID, service)}
	denial := s.Check(&Access{Client: explanation.Client})
	explanation.Blocked = denial == ClientBlocked
	condition := "is enrolled"
	switch {
	case identity.Blocked:
		condition = "is blocked"
	case denial == ClientBlocked:
		condition = "is blocked by an emergency block that is not yet committed"
	case denial != NotDenied:
		condition = "is not enrolled"
	}
	explanation.Identity = Step{Name: "identity", Passed: denial == NotDenied, Detail: fmt.Sprintf("identity %q %s", identityName, condition)}
	explanation.Policy = Step{Name: "policy", Passed: true, Detail: "granted by dial policy " + strings.Join(explanation.Policies, ", ")}
	if len(explanation.Policies) == 0 && service != 0 {
		explanation.Policy = Step{Name: "policy", Detail: s.Snapshot.DescribeMissingDialPolicy(identity.ID, service)}
	}
	for router := range s.Snapshot.Routers() {
		id := ids.Router(router.Id)
		// An identity without a key fails every Check, so only its policies can be explained.
		if s.Allows(&Access{Client: explanation.Client, Ingress: id}) || !identity.Enrolled && s.Snapshot.CanUseRouter(identity.ID, id) {
			explanation.Routers = append(explanation.Routers, id)
		}
	}
	return explanation
}
