package console

import (
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxQuerySize = 256
	maxTermCount = 8
)

// Search scans the configuration. It keeps no index, which every write would have to
// update; journal/console.md has the measurements.
func Search(view *diagnosis.View, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	snapshot, query := view.Snapshot, request.Query
	terms := strings.Fields(strings.ToLower(query))
	if len(query) > maxQuerySize || len(terms) > maxTermCount {
		return nil, apierror.New(apierror.InvalidArgument, "query has %d bytes and %d terms, expected at most %d bytes and %d terms",
			len(query), len(terms), maxQuerySize, maxTermCount)
	}
	found := &matcher{terms: terms, offsets: request.Offsets}
	for identity := range snapshot.IdentitiesAfter("") {
		found.addIfMatching(identity.Name, identity.Attributes, nil)
	}
	identities := found.takeGroup(apiv1.Kind_KIND_IDENTITY)
	for _, match := range identities.Matches {
		identity, _ := snapshot.IdentityByName(match.Name)
		match.Attributes = identity.Attributes
		device := view.ReadDevice(&identity)
		setFlags(match, map[string]bool{
			"admin": identity.Admin, "blocked": identity.Blocked || view.State.Blocks.Contains(identity.ID), "not enrolled": !identity.Enrolled,
			"offline": !device.IsOnline && device.LastSeenMs != 0, "never seen": identity.Enrolled && device.LastSeenMs == 0,
		})
	}

	for service := range snapshot.Services() {
		found.addIfMatching(service.Name, service.Attributes, service.Addresses)
	}
	services := found.takeGroup(apiv1.Kind_KIND_SERVICE)
	for _, match := range services.Matches {
		service := snapshot.ServiceByName(match.Name)
		match.Attributes = service.Attributes
		state := view.ReadServiceState(ids.Service(service.Id))
		setFlags(match, map[string]bool{
			"offline": state == apiv1.ServiceState_SERVICE_STATE_OFFLINE, "never hosted": state == apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED,
		})
	}

	for router := range snapshot.Routers() {
		found.addIfMatching(router.Name, router.Attributes, []string{router.Region})
	}
	routers := found.takeGroup(apiv1.Kind_KIND_ROUTER)
	for _, match := range routers.Matches {
		router := snapshot.RouterByName(match.Name)
		match.Attributes = router.Attributes
		summary := view.Topology().Routers[ids.Router(router.Id)]
		setFlags(match, map[string]bool{
			"transit": router.Transit, "draining": router.GetDraining(), summary.State: summary.Health != apiv1.RouterHealth_ROUTER_HEALTH_ONLINE,
		})
	}
	return &apiv1.SearchResponse{Index: snapshot.Index(), Groups: []*apiv1.SearchGroup{identities, services, routers}}, nil
}

// matcher collects the matches of one kind at a time.
type matcher struct {
	terms   []string
	offsets map[string]uint32
	// byLength holds the matching names by their length. Shorter names come first, so that an exact name is not hidden by the names that contain it.
	byLength [][]string
}

// addIfMatching must be called in name order. keywords are matched like attributes.
func (m *matcher) addIfMatching(name string, attributes, keywords []string) {
	for _, term := range m.terms {
		containsTerm := func(text string) bool { return len(text) >= len(term) && strings.Contains(strings.ToLower(text), term) }
		if !containsTerm(name) && !slices.ContainsFunc(attributes, containsTerm) && !slices.ContainsFunc(keywords, containsTerm) {
			return
		}
	}
	for len(m.byLength) <= len(name) {
		m.byLength = append(m.byLength, nil)
	}
	m.byLength[len(name)] = append(m.byLength[len(name)], name)
}

// takeGroup returns the requested page of the matches, and forgets them.
func (m *matcher) takeGroup(kind apiv1.Kind) *apiv1.SearchGroup {
	names, count := selectPage(slices.Concat(m.byLength...), m.offsets[kind.String()])
	m.byLength = nil
	group := &apiv1.SearchGroup{Kind: kind, MatchCount: count}
	for _, name := range names {
		group.Matches = append(group.Matches, &apiv1.SearchMatch{Name: name})
	}
	return group
}

func setFlags(match *apiv1.SearchMatch, flags map[string]bool) {
	for flag, isSet := range flags {
		if isSet {
			match.Flags = append(match.Flags, flag)
		}
	}
	slices.Sort(match.Flags)
}
