package console

import (
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Search scans the configuration. It keeps no index, which every write would have to
// update; journal/console.md has the measurements.
func Search(view *diagnosis.View, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	snapshot := view.Snapshot
	terms, err := parseQuery(request.Query)
	if err != nil {
		return nil, err
	}
	if request.Flag != "" && !slices.Contains(listKnownFlags(), request.Flag) {
		return nil, apierror.New(apierror.InvalidArgument, "flag=%.64q is unknown, expected one of: %s", request.Flag, strings.Join(listKnownFlags(), ", "))
	}
	found := &matcher{view: view, request: request, terms: terms}
	for identity := range snapshot.IdentitiesAfter("") {
		if matchesTerms(terms, identity.Name, identity.Attributes, nil) && found.hasFlag(func() []string { return found.listIdentityFlags(&identity) }) {
			found.addName(identity.Name)
		}
	}
	identities := found.takeGroup(apiv1.Kind_KIND_IDENTITY, func(name string) (attributes, flags []string) {
		identity, _ := snapshot.IdentityByName(name)
		return identity.Attributes, found.listIdentityFlags(&identity)
	})

	for service := range snapshot.Services() {
		if matchesTerms(terms, service.Name, service.Attributes, service.Addresses) && found.hasFlag(func() []string { return found.listServiceFlags(service) }) {
			found.addName(service.Name)
		}
	}
	services := found.takeGroup(apiv1.Kind_KIND_SERVICE, func(name string) (attributes, flags []string) {
		service := snapshot.ServiceByName(name)
		return service.Attributes, found.listServiceFlags(service)
	})

	for router := range snapshot.Routers() {
		if matchesTerms(terms, router.Name, router.Attributes, []string{router.Region}) && found.hasFlag(func() []string { return found.listRouterFlags(router) }) {
			found.addName(router.Name)
		}
	}
	routers := found.takeGroup(apiv1.Kind_KIND_ROUTER, func(name string) (attributes, flags []string) {
		router := snapshot.RouterByName(name)
		return router.Attributes, found.listRouterFlags(router)
	})
	return &apiv1.SearchResponse{Index: snapshot.Index(), Groups: []*apiv1.SearchGroup{identities, services, routers}}, nil
}

// matcher collects the matches of one kind at a time.
type matcher struct {
	view    *diagnosis.View
	request *apiv1.SearchRequest
	terms   []string
	names   []string
}

// hasFlag calls listFlags only if the request has a flag.
func (m *matcher) hasFlag(listFlags func() []string) bool {
	return m.request.Flag == "" || slices.Contains(listFlags(), m.request.Flag)
}

// addName must be called in name order. An exact name comes first, so that the names that contain it do not hide it.
func (m *matcher) addName(name string) {
	if len(m.terms) == 1 && strings.EqualFold(name, m.terms[0]) {
		m.names = slices.Insert(m.names, 0, name)
	} else {
		m.names = append(m.names, name)
	}
}

// takeGroup returns the requested page of the matches, and forgets them.
func (m *matcher) takeGroup(kind apiv1.Kind, describe func(name string) (attributes, flags []string)) *apiv1.SearchGroup {
	names, count := selectPage(m.names, m.request.Offsets[kind.String()])
	m.names = nil
	group := &apiv1.SearchGroup{Kind: kind, MatchCount: count}
	for _, name := range names {
		attributes, flags := describe(name)
		group.Matches = append(group.Matches, &apiv1.SearchMatch{Name: name, Attributes: attributes, Flags: flags})
	}
	return group
}

func listKnownFlags() []string {
	routerFaults := slices.DeleteFunc(diagnosis.ListRouterStates(), func(state string) bool { return state == "online" })
	return append(routerFaults, "admin", "blocked", "draining", "never hosted", "never seen", "transit")
}

func (m *matcher) listIdentityFlags(identity *store.Identity) []string {
	device := m.view.ReadDevice(identity)
	return listSetFlags(
		flag{"admin", identity.Admin}, flag{"blocked", identity.Blocked || m.view.State.Blocks.Contains(identity.ID)},
		flag{"never seen", identity.Enrolled && device.LastSeenMs == 0}, flag{"not enrolled", !identity.Enrolled}, flag{"offline", !device.IsOnline && device.LastSeenMs != 0})
}

func (m *matcher) listServiceFlags(service *apiv1.Service) []string {
	id := ids.Service(service.Id)
	state := m.view.ReadServiceState(id)
	return listSetFlags(flag{"degraded", m.view.IsDegraded(id)},
		flag{"never hosted", state == apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED}, flag{"offline", state == apiv1.ServiceState_SERVICE_STATE_OFFLINE})
}

func (m *matcher) listRouterFlags(router *apiv1.Router) []string {
	summary := m.view.Topology().Routers[ids.Router(router.Id)]
	return listSetFlags(flag{"draining", router.GetDraining()}, flag{summary.State, summary.Health != apiv1.RouterHealth_ROUTER_HEALTH_ONLINE}, flag{"transit", router.Transit})
}

type flag struct {
	name  string
	isSet bool
}

func listSetFlags(flags ...flag) (names []string) {
	for _, each := range flags {
		if each.isSet {
			names = append(names, each.name)
		}
	}
	return names
}
