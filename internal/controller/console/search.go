package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxQuerySize  = 256
	maxTermCount  = 8
	maxMatchCount = 20
)

// Search scans the configuration. It keeps no index, which every write would have to
// update; journal/console.md has the measurements.
func Search(view *diagnosis.View, query string) (*apiv1.SearchResponse, error) {
	snapshot := view.Snapshot
	terms := strings.Fields(strings.ToLower(query))
	if len(query) > maxQuerySize || len(terms) == 0 || len(terms) > maxTermCount {
		return nil, apierror.New(apierror.InvalidArgument, "query has %d bytes and %d terms, expected at most %d bytes and 1 to %d terms",
			len(query), len(terms), maxQuerySize, maxTermCount)
	}
	identities := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_IDENTITY}
	for identity := range snapshot.Identities() {
		addIfMatching(identities, terms, identity.Name, identity.Attributes, nil)
	}
	for _, match := range identities.Matches {
		identity, _ := snapshot.IdentityByName(match.Name)
		device := view.ReadDevice(&identity)
		setFlags(match, map[string]bool{
			"admin": identity.Admin, "blocked": identity.Blocked || view.State.Blocks.Contains(identity.ID), "not enrolled": !identity.Enrolled,
			"offline": !device.IsOnline && device.LastSeenMs != 0, "never seen": identity.Enrolled && device.LastSeenMs == 0,
		})
	}

	services := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_SERVICE}
	for service := range snapshot.Services() {
		addIfMatching(services, terms, service.Name, service.Attributes, service.Addresses)
	}
	for _, match := range services.Matches {
		state := view.ReadServiceState(ids.Service(snapshot.ServiceByName(match.Name).Id))
		setFlags(match, map[string]bool{
			"offline": state == apiv1.ServiceState_SERVICE_STATE_OFFLINE, "never hosted": state == apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED,
		})
	}

	routers := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_ROUTER}
	for router := range snapshot.Routers() {
		addIfMatching(routers, terms, router.Name, router.Attributes, []string{router.Region})
	}
	for _, match := range routers.Matches {
		router := snapshot.RouterByName(match.Name)
		setFlags(match, map[string]bool{
			"transit": router.Transit, "draining": router.GetDraining(),
			"not enrolled": len(router.PublicKey) == 0, "offline": len(router.PublicKey) > 0 && !view.Routers[ids.Router(router.Id)].Alive,
		})
	}
	return &apiv1.SearchResponse{Index: snapshot.Index(), Groups: []*apiv1.SearchGroup{identities, services, routers}}, nil
}

// addIfMatching orders shorter names first, so that an exact name is not hidden
// by the names that contain it. keywords are matched like attributes, and not listed.
func addIfMatching(group *apiv1.SearchGroup, terms []string, name string, attributes, keywords []string) {
	for _, term := range terms {
		containsTerm := func(text string) bool { return len(text) >= len(term) && strings.Contains(strings.ToLower(text), term) }
		if !containsTerm(name) && !slices.ContainsFunc(attributes, containsTerm) && !slices.ContainsFunc(keywords, containsTerm) {
			return
		}
	}
	group.MatchCount++
	index, _ := slices.BinarySearchFunc(group.Matches, name, func(match *apiv1.SearchMatch, name string) int {
		return cmp.Or(cmp.Compare(len(match.Name), len(name)), strings.Compare(match.Name, name))
	})
	if index == maxMatchCount {
		return
	}
	if len(group.Matches) < maxMatchCount {
		group.Matches = append(group.Matches, &apiv1.SearchMatch{})
	}
	// The last message is new or displaced. Reusing it bounds the allocations of a scan.
	match := group.Matches[len(group.Matches)-1]
	match.Name, match.Attributes = name, attributes
	copy(group.Matches[index+1:], group.Matches[index:])
	group.Matches[index] = match
}

func setFlags(match *apiv1.SearchMatch, flags map[string]bool) {
	for flag, isSet := range flags {
		if isSet {
			match.Flags = append(match.Flags, flag)
		}
	}
	slices.Sort(match.Flags)
}
