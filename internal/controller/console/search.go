package console

import (
	"cmp"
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
	if request.RequestsPresence {
		return &apiv1.SearchResponse{Index: snapshot.Index(), Presence: collectPresence(view)}, nil
	}
	found := &matcher{view: view, request: request, terms: terms, isOnlineElsewhere: map[ids.Identity]bool{}}
	for _, id := range request.Presence.GetIdentityIds() {
		found.isOnlineElsewhere[ids.Identity(id)] = true
	}
	var hostedServices []string
	for _, id := range request.Presence.GetServiceIds() {
		hostedServices = append(hostedServices, snapshot.Service(ids.Service(id)).GetName())
	}
	view.ConfirmServices(hostedServices)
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
	return &apiv1.SearchResponse{Index: snapshot.Index(), Groups: []*apiv1.SearchGroup{identities, services, routers}, HeardRouterIds: listHeardRouters(view)}, nil
}

func listHeardRouters(view *diagnosis.View) (routerIDs []uint32) {
	for router := range view.Snapshot.Routers() {
		if view.IsHeard(ids.Router(router.Id)) {
			routerIDs = append(routerIDs, router.Id)
		}
	}
	return routerIDs
}

func collectPresence(view *diagnosis.View) *apiv1.SearchPresence {
	heard := &apiv1.SearchPresence{RouterStates: map[uint32]string{}}
	for _, id := range listHeardRouters(view) {
		heard.RouterStates[id] = view.Topology().Routers[ids.Router(id)].State
	}
	for identity := range view.Snapshot.Identities() {
		if device := view.ReadDevice(&identity); device.IsOnline && slices.ContainsFunc(device.Routers, view.IsHeard) {
			heard.IdentityIds = append(heard.IdentityIds, uint32(identity.ID))
		}
	}
	for service := range view.Snapshot.Services() {
		if view.ReadServiceState(ids.Service(service.Id)) == apiv1.ServiceState_SERVICE_STATE_ONLINE {
			heard.ServiceIds = append(heard.ServiceIds, service.Id)
		}
	}
	return heard
}

// matcher collects the matches of one kind at a time.
type matcher struct {
	view    *diagnosis.View
	request *apiv1.SearchRequest
	terms   []string
	names   []string
	// isOnlineElsewhere holds the identities of request.Presence.
	isOnlineElsewhere map[ids.Identity]bool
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
	isAbsent := !device.IsOnline && !m.isOnlineElsewhere[identity.ID]
	return listSetFlags(
		flag{"admin", identity.Admin}, flag{"blocked", identity.Blocked || m.view.State.Blocks.Contains(identity.ID)},
		flag{"never seen", isAbsent && identity.Enrolled && device.LastSeenMs == 0}, flag{"not enrolled", !identity.Enrolled}, flag{"offline", isAbsent && device.LastSeenMs != 0})
}

func (m *matcher) listServiceFlags(service *apiv1.Service) []string {
	id := ids.Service(service.Id)
	state := m.view.ReadServiceState(id)
	return listSetFlags(flag{"degraded", m.view.IsDegraded(id)},
		flag{"never hosted", state == apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED}, flag{"offline", state == apiv1.ServiceState_SERVICE_STATE_OFFLINE})
}

func (m *matcher) listRouterFlags(router *apiv1.Router) []string {
	state := m.view.Topology().Routers[ids.Router(router.Id)].State
	if !m.view.IsHeard(ids.Router(router.Id)) {
		state = cmp.Or(m.request.Presence.GetRouterStates()[router.Id], state)
	}
	return listSetFlags(flag{"draining", router.GetDraining()}, flag{state, state != "online"}, flag{"transit", router.Transit})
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
