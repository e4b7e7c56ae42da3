package intercept

import (
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// unlimitedDots is the ndots with which the search domains apply to every name.
const unlimitedDots = 256

// trimToZone removes what follows address.Zone in name. That is a search domain, which may be that of another machine.
func trimToZone(name string) string {
	if relative, _, isFound := strings.Cut(name, "."+address.Zone+"."); isFound {
		return relative + "." + address.Zone
	}
	return name
}

// searchList describes how the system's resolver completes a name.
type searchList struct {
	// domains are folded.
	domains []string
	// ndots is the option of resolv.conf.
	ndots int
}

// appliesTo reports whether a resolver may ask for name in domains before it asks for name itself.
func (l searchList) appliesTo(name string) bool { return strings.Count(name, ".") < max(l.ndots, 1) }

// listShortNames returns the names for whose lookup a resolver may first ask for queried.
func (l searchList) listShortNames(queried string) (names []string) {
	for _, domain := range append(slices.Clip(l.domains), searchDomain) {
		if name, found := strings.CutSuffix(queried, "."+domain); found && l.appliesTo(name) {
			names = append(names, name)
		}
	}
	return names
}

// listQueriedNames is the inverse of listShortNames, without searchDomain, which reaches no name server.
func (l searchList) listQueriedNames(names []string) (queried []string) {
	for _, name := range names {
		for _, domain := range l.domains {
			if l.appliesTo(name) && domain != "" && domain != searchDomain {
				queried = append(queried, name+"."+domain)
			}
		}
	}
	return queried
}

func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}
