package diagnosis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var errDirectLink = errors.New("only a direct link could join the routers, and no controller knows whether they reach each other")

// resolveService returns the route to the service that text names. If text is a destination instead, it returns the service that the
// identity's tunnel would select or, if none covers it, one that would win among all. Otherwise it returns text.
// If the tunnel would refuse a tie, it returns that too, and the first of its services.
func (v *View) resolveService(identityName, text string) (address.Route, *address.TieError) {
	// After an error both return zero values.
	network, rest, _ := address.SplitScheme(text)
	destination, _ := address.ParseDestination(rest)
	named := address.Route{Service: text}
	if destination.Port == 0 && !strings.HasSuffix(address.FoldName(text), address.Zone) || v.Snapshot.ServiceByName(text) != nil {
		return named, nil
	}
	identity, _ := v.Snapshot.IdentityByName(identityName)
	var granted, all []address.Service
	for service := range v.Snapshot.Services() {
		all = append(all, *parseService(service))
		if len(v.Snapshot.ListGrantingPolicies(apiv1.Action_ACTION_DIAL, identity.ID, ids.Service(service.Id))) > 0 {
			granted = append(granted, all[len(all)-1])
		}
	}
	lookUp := func(services []address.Service) (address.Route, error) {
		table := address.NewTable(services)
		if route, isFound := table.FindZoneRoute(address.FoldName(rest)); isFound {
			return route, nil
		}
		return table.Lookup(network, destination)
	}
	route, err := lookUp(granted)
	if tie, isTie := errors.AsType[*address.TieError](err); isTie {
		return address.Route{Service: tie.Services[0]}, tie
	}
	if err != nil {
		route, err = lookUp(all)
	}
	if tie, isTie := errors.AsType[*address.TieError](err); isTie {
		return address.Route{Service: tie.Services[0]}, nil
	}
	return cmp.Or(route, named), nil
}

// judgeAddresses returns nil unless the identity's tunnel cannot use some addresses of its services.
func (e *explainer) judgeAddresses() *apiv1.Verdict {
	var granted []*address.Service
	if view := e.Snapshot.View(e.identity.ID); view != nil {
		for _, id := range view.ServiceIDs {
			granted = append(granted, parseService(e.Snapshot.Service(ids.Service(id))))
		}
	}
	ties := address.FindTies(granted)
	if len(ties) == 0 {
		return nil
	}
	headline := "Online, but " + ties[0].String()
	if len(ties) > 1 {
		headline += fmt.Sprintf(", and %d more of its addresses have such a tie", len(ties)-1)
	}
	return &apiv1.Verdict{Severity: warning, Headline: headline, NextStep: tieStep}
}

func (e *explainer) mayHost() bool {
	for service := range e.Snapshot.Services() {
		if e.Snapshot.CanBind(e.identity.ID, ids.Service(service.Id)) {
			return true
		}
	}
	return false
}

// checkServices tries every service that the identity may dial. It fails only if none is reachable.
// A service that was never hosted is no fault while another one works.
func (e *explainer) checkServices() {
	response := e.response
	response.DeniedServices = slices.DeleteFunc(e.devices.ListDeniedServices(e.identity.Name), func(name string) bool {
		return e.Snapshot.CanDial(e.identity.ID, ids.Service(e.Snapshot.ServiceByName(name).GetId()))
	})
	if !response.Connectable {
		return
	}
	ingresses := e.listIngresses()
	var unhosted []string
	for service := range e.Snapshot.Services() {
		id := ids.Service(service.Id)
		if !e.Snapshot.CanDial(e.identity.ID, id) {
			continue
		}
		e.grantCount++
		if e.isHeardElsewhere(id) {
			continue
		}
		if e.IsUnconfirmed(id) || e.isServicePartitioned(id) {
			response.UnconfirmedServiceCount++
		}
		if len(e.listHosts(id)) == 0 {
			unhosted = append(unhosted, service.Name)
		} else if !e.hasPath(ingresses, id) {
			response.UnreachableServices = append(response.UnreachableServices, service.Name)
		}
	}
	reachableCount := e.grantCount - len(unhosted) - len(response.UnreachableServices)
	if reachableCount > 0 || e.grantCount == 0 {
		e.pass("services", fmt.Sprintf("it reaches %d of %s; never hosted: %d", reachableCount, formatCount(e.grantCount, "service"), len(unhosted)))
		return
	}
	response.UnreachableServices = append(response.UnreachableServices, unhosted...)
	first := e.Explain(e.identity.Name, response.UnreachableServices[0])
	// A host may have come back since findPath.
	if !first.Connectable {
		e.fail("services", first.Cause, fmt.Sprintf("it reaches none of its services; for %s, %s", first.Service, first.Verdict.Detail), first.NextStep)
	}
}

// hasPath reports whether one of ingresses reaches some host of service.
func (v *View) hasPath(ingresses []ids.Router, service ids.Service) bool {
	if v.isSampled(service) {
		_, err := v.selectHost(ingresses, service)
		return err == nil
	}
	_, err := v.findPath(ingresses, service, "")
	return err == nil
}

// findPath returns the path from the first of ingresses that has one, or errDirectLink with a path that may not exist.
func (v *View) findPath(ingresses []ids.Router, service ids.Service, hostName string) (path []ids.Router, err error) {
	if !slices.ContainsFunc(v.listHosts(service), (*host).isOnline) {
		return nil, apierror.NoTerminator
	}
	var directPath []ids.Router
	for _, ingress := range ingresses {
		path, err = v.network.FindPath(ingress, service, hostName)
		if err == nil && !v.needsDirectLink(path) {
			return path, nil
		}
		if err == nil {
			directPath = path
		}
	}
	if directPath != nil {
		return directPath, errDirectLink
	}
	return nil, err
}

// needsDirectLink reports whether path joins two edge routers that no transit routers join.
func (v *View) needsDirectLink(path []ids.Router) bool {
	t := v.Topology()
	isTransit := func(router ids.Router) bool { return t.Routers[router].GetTransit() }
	return len(path) == 2 && path[0] != path[1] && !slices.ContainsFunc(path, isTransit) && (t.TransitCount == 0 || !t.core[path[0]] || !t.core[path[1]])
}
