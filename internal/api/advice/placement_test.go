package advice

import (
	"strings"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestComparePlacements(t *testing.T) {
	const all, perRegion = apiv1.Placement_PLACEMENT_ALL, apiv1.Placement_PLACEMENT_PER_REGION
	for _, testCase := range []struct {
		regions   string
		placement apiv1.Placement
		expected  []string
	}{
		{"east east east", all, nil},
		{"east east central central west", all, nil},
		{"east east west", all, []string{"any 1 of 3 controllers, but not of region east", "a third one"}},
		{"east east east central west", all, []string{"all, as now", "any 2 of 5 controllers, but not of region east", "not of 2 voters at once, as with the loss of central and west"}},
		{"east east central west", all, []string{"any 1 of 4 controllers, but not of region east"}},
		{"east east central central west", perRegion, []string{"per_region, as now", "any 2 of 5 controllers, and of any one region"}},
		{"a b c d e", perRegion, []string{"each of 5 regions", "not of 3 voters at once"}},
	} {
		text := ComparePlacements(strings.Fields(testCase.regions), testCase.placement)
		if testCase.expected == nil && text != "" {
			t.Errorf("regions=%q: advice = %q, expected none", testCase.regions, text)
		}
		for _, expected := range testCase.expected {
			if !strings.Contains(text, expected) {
				t.Errorf("regions=%q: advice = %q, expected %q in it", testCase.regions, text, expected)
			}
		}
	}
}

func TestDescribeVotersNamesThePresentVotersUntilEachRegionHasOne(t *testing.T) {
	members := []*apiv1.MemberStatus{{Name: "c1", Region: "east", Voter: true}, {Name: "c2", Region: "east"}, {Name: "c3", Region: "central", Voter: true}, {Name: "c4", Region: "west"}}
	for _, isPlaced := range []bool{false, true} {
		members[3].Voter = isPlaced
		if text := DescribeVoters(members, apiv1.Placement_PLACEMENT_PER_REGION); strings.HasPrefix(text, "The present voters are: c1, c3.") == isPlaced {
			t.Errorf("is_placed=%t: text = %q", isPlaced, text)
		}
	}
}
