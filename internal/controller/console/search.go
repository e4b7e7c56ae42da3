package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxQuerySize  = 256
	maxTermCount  = 8
	maxMatchCount = 20
)

// Search scans snapshot. It keeps no index, which every write would have to
// update; journal/console.md has the measurements. isBlocked reports emergency blocks.
func Search(snapshot *store.Snapshot, presence Presence, isBlocked func(ids.Identity) bool, query string) (*apiv1.SearchResponse, error) {
	terms := strings.Fields(strings.ToLower(query))
	if len(query) > maxQuerySize || len(terms) == 0 || len(terms) > maxTermCount {
		return nil, apierror.New(apierror.InvalidArgument, "query has %d bytes and %d terms, expected at most %d bytes and 1 to %d terms",
			len(query), len(terms), maxQuerySize, maxTermCount)
	}
	identities := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_IDENTITY}
	for identity := range snapshot.Identities() {
		addIfMatching(identities, terms, identity.Name, identity.Attributes)
	}
	for _, match := range identities.Matches {
		identity, _ := snapshot.IdentityByName(match.Name)
		setFlags(match, map[string]bool{"admin": identity.Admin, "blocked": identity.Blocked || isBlocked(identity.ID), "not enrolled": !identity.Enrolled})
	}

	services, online := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_SERVICE}, presence.findOnlineServices()
	for service := range snapshot.Services() {
		addIfMatching(services, terms, service.Name, service.Attributes)
	}
	for _, match := range services.Matches {
		setFlags(match, map[string]bool{"offline": !online[match.Name]})
	}

	routers := &apiv1.SearchGroup{Kind: apiv1.Kind_KIND_ROUTER}
	for router := range snapshot.Routers() {
		addIfMatching(routers, terms, router.Name, router.Attributes)
	}
	for _, match := range routers.Matches {
		router := snapshot.RouterByName(match.Name)
		setFlags(match, map[string]bool{
			"transit": router.Transit, "draining": router.GetDraining(),
			"not enrolled": len(router.PublicKey) == 0, "offline": !presence.Routers[ids.Router(router.Id)].Alive,
		})
	}
	return &apiv1.SearchResponse{Index: snapshot.Index(), Groups: []*apiv1.SearchGroup{identities, services, routers}}, nil
}

// addIfMatching orders shorter names first, so that an exact name is not hidden
// by the names that contain it.
func addIfMatching(group *apiv1.SearchGroup, terms []string, name string, attributes []string) {
	for _, term := range terms {
		containsTerm := func(text string) bool { return len(text) >= len(term) && strings.Contains(strings.ToLower(text), term) }
		if !containsTerm(name) && !slices.ContainsFunc(attributes, containsTerm) {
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
