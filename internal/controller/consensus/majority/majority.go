// Package majority judges quorum beside cut links. Voters have quorum only if one of them, which can then lead, exchanges messages with a majority.
package majority

import "slices"

// CountSpare returns how many of the available voters may fail, whichever they are, before quorum is lost. It is negative without quorum.
// voterCount includes the unavailable voters. isSilent reports whether receiver gets no message from sender.
// The result is exact if no link is cut, or if it is negative, and otherwise a lower bound.
func CountSpare[Voter any](available []Voter, voterCount int, isSilent func(sender, receiver Voter) bool) int {
	majorityCount, linkCounts := voterCount/2+1, make([]int, len(available))
	for i, voter := range available {
		for j, other := range available {
			if i == j || !isSilent(voter, other) && !isSilent(other, voter) {
				linkCounts[i]++
			}
		}
	}
	slices.Sort(linkCounts)
	slices.Reverse(linkCounts)
	// After failureCount failures, one of the failureCount+1 voters with the most links is left, and has lost at most that many.
	failureCount := 0
	for failureCount < len(linkCounts) && linkCounts[failureCount]-failureCount >= majorityCount {
		failureCount++
	}
	return failureCount - 1
}
