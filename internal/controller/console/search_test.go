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
		&apiv1.Router{Name: "edge-dock"}, newRouter(9, "gate", "east", false))
	network := fakeNetwork{terminators: []routing.TerminatorStatus{{Service: 2, Host: 1 << 20, Online: true, Allowed: true}}}
	for query, expected := range map[string][]string{
		"DOCK":         {"printer[not enrolled]", "Dock-Scanner[blocked,not enrolled]", "dock-api[never hosted]", "edge-dock[not enrolled]"},
		"east":         {"gate[offline]"},
		"stock.ex":     {"wms[]"},
		" site-1 ann ": {"Dock-Scanner[blocked,not enrolled]"},
		"wms":          {"wms[]"},
		".*":           nil,
	} {
		response, err := Search(newView(snapshot, network), query)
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

func TestSearchCountsAllMatchesAndListsShortest(t *testing.T) {
	response, err := Search(newView(buildSnapshot(t, listScanners(500)...), fakeNetwork{}), "scanner")
	if err != nil {
		t.Fatal(err)
	}
	group := response.Groups[0]
	if group.MatchCount != 500 || len(group.Matches) != maxMatchCount {
		t.Fatalf("%d of %d matches are listed, expected %d of 500", len(group.Matches), group.MatchCount, maxMatchCount)
	}
	for index, match := range group.Matches {
		if expected := fmt.Sprintf("scanner-%d", index+1); match.Name != expected {
			t.Errorf("match %d = %q, expected %q", index, match.Name, expected)
		}
	}
}

func TestSearchRefusesInvalidQuery(t *testing.T) {
	for _, query := range []string{"", " ", strings.Repeat("a", maxQuerySize+1), strings.Repeat("a ", maxTermCount+1)} {
		if _, err := Search(newView(store.Empty(), fakeNetwork{}), query); !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("query %q: error = %v, expected INVALID_ARGUMENT", query, err)
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	snapshot := buildSnapshot(b, listScanners(300_000)...)
	for _, query := range []string{"scanner-123456", "scanner", "handheld site-12", "absent"} {
		b.Run(query, func(b *testing.B) {
			for b.Loop() {
				if _, err := Search(newView(snapshot, fakeNetwork{}), query); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
