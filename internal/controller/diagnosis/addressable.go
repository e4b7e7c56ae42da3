package diagnosis

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// An addressable service may have a million hosts. So a View only counts them, and examines the one that a request names.

const bindHostStep = "Run `holdfast host --service NAME --target HOST:PORT` with an identity that a bind policy selects."

func (v *View) isAddressable(service ids.Service) bool {
	return v.Snapshot.Service(service).GetAddressable()
}

// countBoundHosts returns 0 unless service is addressable.
func (v *View) countBoundHosts(service ids.Service) int {
	if !v.isAddressable(service) {
		return 0
	}
	return v.network.CountBoundHosts(service)
}

func judgeAddressableService(hostCount int) *apiv1.Verdict {
	if hostCount == 0 {
		return &apiv1.Verdict{Headline: "Addressable, with no bound host", NextStep: bindHostStep}
	}
	return &apiv1.Verdict{Severity: good, Headline: "Addressable, with " + formatCount(hostCount, "bound host")}
}

// checkNamedHost replaces checkHosts and checkPath if the service is addressable or name is not empty.
func (e *explainer) checkNamedHost(name string) {
	identity, exists := e.Snapshot.IdentityByName(name)
	nameError := address.CheckHostIdentity(name)
	switch count := e.countBoundHosts(e.service); {
	case !e.isAddressable(e.service):
		e.fail("terminator", "not_addressable", fmt.Sprintf("the service is not addressable, so a dial cannot name host %.256q", name),
			"Name no host, or have an admin apply the service with `addressable: true`.")
	case name == "" && count == 0:
		e.fail("terminator", "never_hosted", "the service is addressable, and no host is bound", bindHostStep)
	case name == "":
		e.pass("terminator", fmt.Sprintf("the service is addressable, with %s: each dial must name one, and --host checks it", formatCount(count, "bound host")))
	case !exists:
		e.fail("terminator", "unknown_host", fmt.Sprintf("identity %.256q does not exist", name), unknownNameStep)
	case nameError != nil:
		e.fail("terminator", "invalid_host_name", nameError.Error(), "Enroll the host as an identity with a lower-case name.")
	default:
		e.hostName, e.namedHost, e.hosts = name, hostKey{service: e.service, identity: identity.ID}, nil
		e.checkPath(e.checkHosts())
	}
}
