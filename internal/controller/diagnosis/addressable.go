package diagnosis

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// An addressable service may have a million hosts. So a View examines the one that a request names, or else a sample.

const bindHostStep = "Run `holdfast host --service NAME --target HOST:PORT` with an identity that a bind policy selects."

func (v *View) isAddressable(service ids.Service) bool {
	return v.Snapshot.Service(service).GetAddressable()
}

// isSampled reports whether listHosts returns only a sample of the hosts of service.
func (v *View) isSampled(service ids.Service) bool {
	return v.isAddressable(service) && v.namedHost.service != service
}

// scanHosts yields the bound hosts of an addressable service that the configuration lets serve.
func (v *View) scanHosts(service ids.Service) iter.Seq[*host] {
	return func(yield func(*host) bool) {
		for terminators := range v.network.ScanHostTerminators(service) {
			var found *host
			for _, announced := range terminators {
				if key, isValid := v.findHostKey(&announced); isValid {
					found = cmp.Or(found, &host{hostKey: key, isDisabled: v.isDisabled(key)})
					found.routers = appendUnique(found.routers, announced.Router)
					v.addAnnouncement(found, &announced)
				}
			}
			if found != nil && !yield(found) {
				return
			}
		}
	}
}

// sampleHosts returns one reachable host of an addressable service, without routers, because it stands for all. If there is
// none, it returns one host for each router and condition, or else the last that was bound. The result is never nil.
func (v *View) sampleHosts(service ids.Service) []*host {
	type hostClass struct {
		router                  ids.Router
		isOnline, isUnconfirmed bool
	}
	samples := map[hostClass]*host{}
	for found := range v.scanHosts(service) {
		if v.isReachable(found) {
			found.routers = nil
			return []*host{found}
		}
		for _, router := range found.routers {
			class := hostClass{router, found.isOnline(), found.isUnconfirmed()}
			if held := samples[class]; held == nil || found.identity < held.identity {
				samples[class] = found
			}
		}
	}
	hosts := slices.AppendSeq([]*host{}, maps.Values(samples))
	last := v.devices.FindLastHost(service)
	if _, exists := v.Snapshot.Identity(last.Identity); exists && len(hosts) == 0 {
		key := hostKey{service: service, identity: last.Identity}
		hosts = append(hosts, &host{hostKey: key, isDisabled: v.isDisabled(key), routers: []ids.Router{last.Router}})
	}
	slices.SortFunc(hosts, func(a, b *host) int { return cmp.Compare(a.identity, b.identity) })
	return slices.Compact(hosts)
}

// selectHost returns an online host of an addressable service, and the error of findPath for it from ingresses. It prefers
// one with a path, and then one that a direct link may reach. The name is "" if no dial can name an online host.
func (v *View) selectHost(ingresses []ids.Router, service ids.Service) (name string, err error) {
	err = apierror.NoTerminator
	// All hosts at one router have the same paths.
	isTried := map[ids.Router]bool{}
	for found := range v.scanHosts(service) {
		if !found.isOnline() || !slices.ContainsFunc(found.onlineRouters, func(router ids.Router) bool { return !isTried[router] }) {
			continue
		}
		candidate := v.formatHostName(found)
		if address.CheckHostIdentity(candidate) != nil {
			continue
		}
		_, failure := v.findPath(ingresses, service, candidate)
		if failure == nil {
			return candidate, nil
		}
		if name == "" || errors.Is(failure, errDirectLink) {
			name, err = candidate, failure
		}
		for _, router := range found.onlineRouters {
			isTried[router] = true
		}
	}
	return name, err
}

// checkAnyHost checks the host of an addressable service that the device is likeliest to reach.
func (e *explainer) checkAnyHost() {
	name, _ := e.selectHost(e.listIngresses(), e.service)
	if name == "" {
		e.checkPath(e.checkHosts(), "")
		return
	}
	e.pass("terminator", fmt.Sprintf("the service is addressable, with %s: each dial must name one, and --host checks it", formatCount(e.CountHosts(e.service).Online, "bound host")))
	e.checkPath(e.response.Steps[len(e.response.Steps)-1], name)
}

// listAddressableBinds is indexBinds for one addressable service. It stops early once isSufficient, which may be nil, holds.
func (v *View) listAddressableBinds(service ids.Service, isSufficient func([]instance) bool) (binds []bind) {
	checkedLength := 0
	for terminators := range v.network.ScanHostTerminators(service) {
		for _, announced := range terminators {
			binds = v.appendBind(binds, &announced)
		}
		if isSufficient != nil && len(binds) > 2*checkedLength {
			if checkedLength = len(binds); isSufficient(v.listInstances(binds)) {
				break
			}
		}
	}
	return binds
}

// checkNamedHost replaces checkHosts and checkPath if the service is addressable or name is not empty.
func (e *explainer) checkNamedHost(name string) {
	identity, exists := e.Snapshot.IdentityByName(name)
	nameError := address.CheckHostIdentity(name)
	switch {
	case !e.isAddressable(e.service):
		e.fail("terminator", "not_addressable", fmt.Sprintf("the service is not addressable, so a dial cannot name host %.256q", name),
			"Name no host, or have an admin apply the service with `addressable: true`.")
	case name == "" && len(e.listHosts(e.service)) == 0:
		e.fail("terminator", "never_hosted", "the service is addressable, and no host is bound", bindHostStep)
	case name == "":
		e.checkAnyHost()
	case !exists:
		e.fail("terminator", "unknown_host", fmt.Sprintf("identity %.256q does not exist", name), unknownNameStep)
	case nameError != nil:
		e.fail("terminator", "invalid_host_name", nameError.Error(), "Enroll the host as an identity with a lower-case name.")
	default:
		e.hostName, e.namedHost, e.hosts = name, hostKey{service: e.service, identity: identity.ID}, nil
		e.checkPath(e.checkHosts(), name)
	}
}
