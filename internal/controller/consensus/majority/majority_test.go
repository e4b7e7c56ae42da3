package majority

import (
	"slices"
	"testing"
)

func TestCountSpare(t *testing.T) {
	type link struct{ sender, receiver int }
	for _, testCase := range []struct {
		name                                 string
		availableCount, voterCount, expected int
		cuts                                 []link
	}{
		{"five of five", 5, 5, 2, nil},
		{"three of five", 3, 5, 0, nil},
		{"two of five", 2, 5, -1, nil},
		{"three with a one-way cut", 3, 3, 0, []link{{1, 2}}},
		{"five with one cut", 5, 5, 2, []link{{3, 4}}},
		{"a bare majority with one cut", 3, 5, 0, []link{{0, 1}}},
		{"a bare majority without a link", 2, 3, -1, []link{{0, 1}}},
	} {
		isSilent := func(sender, receiver int) bool { return slices.Contains(testCase.cuts, link{sender, receiver}) }
		if actual := CountSpare([]int{0, 1, 2, 3, 4}[:testCase.availableCount], testCase.voterCount, isSilent); actual != testCase.expected {
			t.Errorf("%s: spare_count=%d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}
