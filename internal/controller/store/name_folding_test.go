package store

import (
	"strings"
	"testing"
	"unicode"

	"golang.org/x/net/idna"
)

// A failure after an update of package idna means that foldedRanges needs a successor in a new revision.
func TestFoldLastLabelAgreesWithIDNA(t *testing.T) {
	profile := idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false), idna.Transitional(true))
	isPlain := func(label string) bool { return strings.Trim(label, addressableCharacters) == "" }
	for character := range unicode.MaxRune + 1 {
		name := "q" + string(character) + "q"
		mapped, err := profile.ToASCII(name)
		if err != nil || !isNameRune(character, false) {
			continue
		}
		expected, actual := mapped[strings.LastIndexByte(mapped, '.')+1:], foldLastLabel(name)
		if isExpectedPlain := isPlain(expected) && !strings.HasPrefix(expected, punycodePrefix); (isExpectedPlain || isPlain(actual)) && actual != expected {
			t.Errorf("foldLastLabel(%+q) = %+q, expected %q", name, actual, expected)
		}
	}
}
