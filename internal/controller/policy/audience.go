package policy

import (
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Audience is a subset of the identities that may act on one target: those that
// an `all` selector or one of the first few `any_of` attributes selects. It is
// one flat value, so it decides the common case without the cache misses of
// Index.Allows. The zero Audience is empty.
type Audience struct {
	all            bool
	attributeCount uint8
	attributes     [4]string
}

// FindAudience returns the Audience of target under the rules of action.
func (x *Index) FindAudience(action apiv1.Action, target Entity) (audience Audience) {
	for _, id := range x.FindRules(action, TargetSide, target) {
		selector := &x.rules.Get(id).Identities
		if selector.All {
			return Audience{all: true}
		}
		for _, attribute := range selector.AnyOf {
			if int(audience.attributeCount) == len(audience.attributes) {
				break
			}
			if !audience.Includes([]string{attribute}) {
				audience.attributes[audience.attributeCount] = attribute
				audience.attributeCount++
			}
		}
	}
	return audience
}

// Includes reports whether an identity with attributes is in a. If not, only Index.Allows can decide.
func (a *Audience) Includes(attributes []string) bool {
	for _, attribute := range a.attributes[:a.attributeCount] {
		if slices.Contains(attributes, attribute) {
			return true
		}
	}
	return a.all
}
