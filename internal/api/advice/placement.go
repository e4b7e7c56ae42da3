package advice

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RegionShare is the number of voters in one region, out of VoterCount in all.
type RegionShare struct {
	Region            string
	Count, VoterCount int
}

// ListCriticalRegions returns the regions without which the other voters are no majority, in order of name.
// voterRegions has the region of each voter.
func ListCriticalRegions(voterRegions []string) (shares []RegionShare) {
	counts := make(map[string]int)
	for _, region := range voterRegions {
		counts[region]++
	}
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		if 2*counts[region] >= len(voterRegions) {
			shares = append(shares, RegionShare{region, counts[region], len(voterRegions)})
		}
	}
	return shares
}

// ListVoterRegions returns the region of each voter, also of one that has lost its vote with its disk.
func ListVoterRegions(members []*apiv1.MemberStatus) (regions []string) {
	for _, member := range members {
		if member.Voter || member.HasLostVote {
			regions = append(regions, member.Region)
		}
	}
	return regions
}

// FormatWarning says that quorum needs the region.
func (s RegionShare) FormatWarning() string {
	share := "a majority"
	if 2*s.Count == s.VoterCount {
		share = "half"
	}
	return fmt.Sprintf("region %s holds %s (%d of %d voters): losing it loses quorum", s.Region, share, s.Count, s.VoterCount)
}

// DescribeVoters is ComparePlacements for a running cluster. It says so if members do not yet have the roles of placement.
func DescribeVoters(members []*apiv1.MemberStatus, placement apiv1.Placement) string {
	var controllerRegions, voterRegions, voterNames []string
	for _, member := range members {
		if !member.RemovalPending {
			controllerRegions = append(controllerRegions, member.Region)
		}
		if member.Voter {
			voterRegions, voterNames = append(voterRegions, member.Region), append(voterNames, member.Name)
		}
	}
	expectedRegions := slices.Sorted(slices.Values(controllerRegions))
	if placement == apiv1.Placement_PLACEMENT_PER_REGION {
		expectedRegions = slices.Compact(expectedRegions)
	}
	comparison := ComparePlacements(controllerRegions, placement)
	if slices.Sort(voterRegions); comparison == "" || slices.Equal(voterRegions, expectedRegions) {
		return comparison
	}
	return fmt.Sprintf("The present voters are: %s. The following holds only once every controller has its role. %s", cmp.Or(strings.Join(voterNames, ", "), "none"), comparison)
}

// ComparePlacements says which losses quorum survives under each voter_placement, once all controllers run. controllerRegions has
// the region of each controller. It returns "" if there is no choice to make: every controller votes and no region is critical, or there is one region.
func ComparePlacements(controllerRegions []string, placement apiv1.Placement) string {
	regions, critical := slices.Compact(slices.Sorted(slices.Values(controllerRegions))), ListCriticalRegions(controllerRegions)
	isPerRegion := placement == apiv1.Placement_PLACEMENT_PER_REGION
	if len(regions) < 2 || len(critical) == 0 && !isPerRegion {
		return ""
	}
	withAll := fmt.Sprintf("quorum survives the loss of any %d of %d controllers", (len(controllerRegions)-1)/2, len(controllerRegions))
	others := regions
	if len(critical) == 0 {
		withAll += ", and of any one region"
	} else {
		withAll += ", but not of region " + critical[0].Region
		others = slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return region == critical[0].Region })
	}
	if len(regions) < 3 {
		return fmt.Sprintf("With voter_placement all, %s. Surviving the loss of any region takes controllers in a third one.", withAll)
	}
	fatalCount := (len(regions) + 1) / 2
	withPerRegion := fmt.Sprintf("one controller in each of %d regions votes, so while all of them run, quorum survives the loss of any one region, but not of %d voters at once, as with the loss of %s",
		len(regions), fatalCount, strings.Join(others[:fatalCount], " and "))
	if isPerRegion {
		return fmt.Sprintf("With voter_placement per_region, as now, %s. With all, %s.", withPerRegion, withAll)
	}
	return fmt.Sprintf("With voter_placement all, as now, %s. With per_region, %s.", withAll, withPerRegion)
}
