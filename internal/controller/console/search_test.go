package console

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listScanners is in descending order, which makes every match displace another.
func listScanners(count int) (scanners []proto.Message) {
	for number := count; number > 0; number-- {
		scanners = append(scanners, &apiv1.Identity{Name: fmt.Sprintf("scanner-%d", number), Attributes: []string{"handheld", fmt.Sprintf("site-%d", number%4000)}})
	}
	return scanners
}

func TestSearch(t *testing.T) {
	snapshot := buildSnapshot(t,
		&apiv1.Identity{Id: 1, Name: "Dock-Scanner", Attributes: []string{"site-1"}}, &apiv1.Identity{Id: 1 << 20, Name: "printer", Attributes: []string{"dock"}},
		&apiv1.Service{Id: 1, Name: "dock-api"}, &apiv1.Service{Id: 2, Name: "wms", Attributes: []string{"site-1"}, Addresses: []string{"stock.example"}},
		&apiv1.Router{Name: "edge-dock"}, newRouter(9, "gate", "east", false), newRouter(10, "hub", "west", false))
	network := fakeNetwork{
		routers: []routing.RouterStatus{{ID: 10, Alive: true, Connected: true}}, terminators: []routing.TerminatorStatus{{Service: 2, Host: 1 << 20, Router: 10, Online: true, Allowed: true}},
	}
	for query, expected := range map[string][]string{
		"DOCK":         {"Dock-Scanner[blocked,not enrolled]", "printer[not enrolled]", "dock-api[never hosted]", "edge-dock[not enrolled]"},
		"east":         {"gate[offline]"},
		"stock.ex":     {"wms[]"},
		" site-1 ann ": {"Dock-Scanner[blocked,not enrolled]"},
		"wms":          {"wms[]"},
		".*":           nil,
	} {
		response, err := Search(newView(snapshot, network), &apiv1.SearchRequest{Query: query})
		var actual []string
		for _, group := range response.GetGroups() {
			for _, match := range group.Matches {
				actual = append(actual, fmt.Sprintf("%s[%s]", match.Name, strings.Join(match.Flags, ",")))
			}
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("query %q: matches = %q, error = %v, expected %q", query, actual, err, expected)
		}
	}
}

func TestSearchPagesThroughAllMatchesInNameOrder(t *testing.T) {
	const matchCount = 450
	view := newView(buildSnapshot(t, listScanners(matchCount)...), fakeNetwork{})
	var expectedNames []string
	for number := range matchCount {
		expectedNames = append(expectedNames, fmt.Sprintf("scanner-%d", number+1))
	}
	slices.Sort(expectedNames)
	for _, query := range []string{"scanner", ""} {
		var listedCount uint32
		for range matchCount/pageLength + 2 {
			response, err := Search(view, &apiv1.SearchRequest{Query: query, Offsets: map[string]uint32{"KIND_IDENTITY": listedCount}})
			if err != nil {
				t.Fatal(err)
			}
			group := response.Groups[0]
			if group.MatchCount != matchCount || len(group.Matches) != min(pageLength, int(matchCount-listedCount)) {
				t.Fatalf("query=%q offset=%d: %d of %d matches are listed", query, listedCount, len(group.Matches), group.MatchCount)
			}
			for _, match := range group.Matches {
				if listedCount++; match.Name != expectedNames[listedCount-1] {
					t.Fatalf("query=%q: match %d = %q", query, listedCount, match.Name)
				}
			}
		}
	}
}

func TestSearchPutsExactNameFirstAndFiltersByFlag(t *testing.T) {
	view := newView(buildSnapshot(t,
		&apiv1.Identity{Id: 1, Name: "a-gate"}, &apiv1.Identity{Id: 2, Name: "gate"}, &apiv1.Identity{Id: 3, Name: "gate-2"},
		&apiv1.Service{Id: 1, Name: "gate-api"}, newRouter(9, "gate-router", "east", false)), fakeNetwork{})
	for flag, expected := range map[string][]string{
		"": {"gate", "a-gate", "gate-2", "gate-api", "gate-router"}, "blocked": {"a-gate"}, "never hosted": {"gate-api"}, "offline": {"gate-router"}, "draining": nil,
	} {
		response, err := Search(view, &apiv1.SearchRequest{Query: "Gate", Flag: flag})
		var actual []string
		for _, group := range response.GetGroups() {
			for _, match := range group.Matches {
				actual = append(actual, match.Name)
			}
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("flag=%q: matches = %q, error = %v, expected %q", flag, actual, err, expected)
		}
	}
	if _, err := Search(view, &apiv1.SearchRequest{Flag: "stolen"}); !errors.Is(err, apierror.InvalidArgument) {
		t.Errorf("flag=stolen: error = %v, expected INVALID_ARGUMENT", err)
	}
}

func TestSearchRefusesInvalidQuery(t *testing.T) {
	for _, query := range []string{strings.Repeat("a", maxQuerySize+1), strings.Repeat("a ", maxTermCount+1)} {
		if _, err := Search(newView(store.Empty(), fakeNetwork{}), &apiv1.SearchRequest{Query: query}); !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("query %q: error = %v, expected INVALID_ARGUMENT", query, err)
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	snapshot := buildSnapshot(b, listScanners(300_000)...)
	for _, request := range []*apiv1.SearchRequest{{Query: "scanner-123456"}, {Query: "scanner"}, {Query: "handheld site-12"}, {Query: "absent"}, {Flag: "offline"}} {
		b.Run(request.Query+request.Flag, func(b *testing.B) {
			for b.Loop() {
				if _, err := Search(newView(snapshot, fakeNetwork{}), request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestSearchTakesPresenceFromOtherControllers(t *testing.T) {
	snapshot := buildSnapshot(t, &apiv1.Identity{Id: 2, Name: "printer", PublicKey: make([]byte, 32)}, &apiv1.Service{Id: 1, Name: "labels"}, newRouter(9, "gate", "west", false))
	hearing := fakeNetwork{
		routers: []routing.RouterStatus{{ID: 9, Alive: true, Connected: true}}, terminators: []routing.TerminatorStatus{{Service: 1, Host: 2, Router: 9, Online: true, Allowed: true}},
	}
	heard, err := Search(newView(snapshot, hearing), &apiv1.SearchRequest{RequestsPresence: true})
	if err != nil {
		t.Fatal(err)
	}
	heard.Presence.IdentityIds = append(heard.Presence.IdentityIds, 2)
	for presence, expected := range map[*apiv1.SearchPresence][]string{nil: {"never seen", "never hosted", "offline"}, heard.Presence: nil} {
		response, err := Search(newView(snapshot, fakeNetwork{}), &apiv1.SearchRequest{Presence: presence})
		var flags []string
		for _, group := range response.GetGroups() {
			flags = append(flags, group.Matches[0].Flags...)
		}
		if err != nil || !slices.Equal(flags, expected) {
			t.Errorf("presence = %v: flags = %q, error = %v, expected %q", presence, flags, err, expected)
		}
	}
}
