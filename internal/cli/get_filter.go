package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/mod/semver"

	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var (
	deviceStates = []string{"online", "offline", "never seen"}
	// versionOperators lists the results of semver.Compare that each prefix of --version accepts.
	versionOperators = map[string][]int{"": {0}, "=": {0}, "!=": {-1, 1}, "<": {-1}, "<=": {-1, 0}, ">": {1}, ">=": {0, 1}}
)

// nodeFilter selects routers or devices. The command applies it, because a controller that is not yet upgraded would ignore it.
type nodeFilter struct {
	version            string
	attributes, states []string
}

func (f *nodeFilter) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.version, "version", "", "list only the routers or devices with this `VERSION`, which may start with <, <=, >, >= or !=")
	flags.StringSliceVar(&f.attributes, "attribute", nil, "list only the routers or devices with this `ATTRIBUTE` (repeatable: all must match)")
	flags.StringSliceVar(&f.states, "state", nil, "list only the routers or devices in this `STATE` (repeatable: one must match)")
}

func (f *nodeFilter) isEmpty() bool { return f.version == "" && len(f.attributes)+len(f.states) == 0 }

// prepare checks the flags for the kind with the name plural, and brings states and attributes into stored form.
func (f *nodeFilter) prepare(plural string) error {
	knownStates := map[string][]string{"routers": diagnosis.ListRouterStates(), "devices": deviceStates}[plural]
	if knownStates == nil && !f.isEmpty() {
		return newUsageError("--version, --attribute and --state apply only to routers and devices, not to %s", plural)
	}
	for index, state := range f.states {
		if f.states[index] = strings.NewReplacer("-", " ", "_", " ").Replace(strings.ToLower(state)); !slices.Contains(knownStates, f.states[index]) {
			return newUsageError("--state=%q, expected one of: %s", state, strings.Join(knownStates, ", "))
		}
	}
	if results, bound := f.splitVersion(); f.version != "" && (results == nil || !semver.IsValid(bound)) {
		return newUsageError("--version=%q, expected a version such as 0.5.0, optionally after <, <=, >, >= or !=", f.version)
	}
	slices.Sort(f.attributes)
	f.attributes = slices.Compact(f.attributes)
	return nil
}

func (f *nodeFilter) splitVersion() (results []int, bound string) {
	bound = strings.TrimLeft(f.version, "<>=!")
	return versionOperators[strings.TrimSuffix(f.version, bound)], "v" + strings.TrimPrefix(strings.TrimSpace(bound), "v")
}

// matchesPresence counts an unknown version as earlier than every other, so that a search for outdated nodes omits none.
func (f *nodeFilter) matchesPresence(version, state string) bool {
	results, bound := f.splitVersion()
	hasVersion := f.version == "" || slices.Contains(results, semver.Compare("v"+version, bound))
	return hasVersion && (len(f.states) == 0 || slices.Contains(f.states, state))
}

// getRequestLimit returns the limit to send, which must not cut off a later match.
func (f *nodeFilter) getRequestLimit(limit uint32) uint32 {
	if f.isEmpty() {
		return limit
	}
	return 0
}

func (f *nodeFilter) selectRouters(routers []*apiv1.RouterStatus) []*apiv1.RouterStatus {
	return slices.DeleteFunc(routers, func(status *apiv1.RouterStatus) bool {
		return !f.matchesPresence(status.Version, status.State) || !policy.ContainsAll(status.Router.GetAttributes(), f.attributes)
	})
}

// selectDevices leaves the attributes to Client.ListDevices, which reads them from the snapshot that it lists.
func (f *nodeFilter) selectDevices(devices []*apiv1.DeviceStatus) []*apiv1.DeviceStatus {
	return slices.DeleteFunc(devices, func(device *apiv1.DeviceStatus) bool {
		return !f.matchesPresence(device.Version, getDeviceState(device))
	})
}

func getDeviceState(device *apiv1.DeviceStatus) string {
	switch {
	case device.Online:
		return "online"
	case device.LastSeenMs == 0:
		return "never seen"
	}
	return "offline"
}

// withLimit keeps the first limit items, or all if that is 0.
func (l listing) withLimit(limit uint32) listing {
	if limit > 0 && len(l.Items) > int(limit) {
		l.Items, l.Truncated = l.Items[:limit], true
	}
	return l
}
