package scenario

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"
)

const (
	minLimit = 5 * time.Second
	maxLimit = 10 * time.Minute
	// maxDuration bounds the history, which a report holds in memory.
	maxDuration = 12 * time.Hour
	// minPayloadBytes keeps a wrong payload from verifying by chance.
	minPayloadBytes = 32
	// MaxPayloadBytes lets a request travel as early data.
	MaxPayloadBytes = 16 << 10
	// maxBodyBytes bounds a reply or a transfer, whose length travels in 32 bits.
	maxBodyBytes = 1 << 30
	// minLineMbit is the rate at which a packet takes about a second.
	minLineMbit = 0.01
	maxLineMbit = 100_000
	// maxSiteServices bounds the listeners of one site's host.
	maxSiteServices = 100
	// minPeriod bounds the rate of a periodic sender.
	minPeriod = time.Millisecond
	// minMeasuredOffset leaves time to measure a target before its fault.
	minMeasuredOffset = 2 * time.Second
	// minFaultPeriod bounds the number of steps that a scenario expands to.
	minFaultPeriod = 100 * time.Millisecond
)

var (
	namePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,39}$`)
	checkNames  = []string{"P1", "P2", "P3", "P4", "P5", "F1", "F2", "F3", "F4"}
)

// validator collects every problem, so that one attempt reports all of them.
type validator struct {
	*Scenario
	problems []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func (v *validator) requireUniqueName(path, name string, seen map[string]bool) {
	v.require(namePattern.MatchString(name), "%s.name=%q must match %s", path, name, namePattern)
	v.require(!seen[name], "%s.name=%q is used twice", path, name)
	seen[name] = true
}

func (v *validator) requireRegions(path string, names ...string) {
	for _, name := range names {
		v.require(v.Topology.FindRegion(name) >= 0, "%s: unknown region %q", path, name)
	}
}

func (v *validator) requireGroup(path, name string) {
	v.require(v.Population.FindGroup(name) >= 0, "%s: unknown group %q", path, name)
}

func (v *validator) requireUnitSum(path string, sum float64) {
	v.require(math.Abs(sum-1) < 1e-6, "%s sum to %v, expected 1", path, sum)
}

func (v *validator) requireOffset(path string, offset time.Duration) {
	v.require(offset >= 0 && offset <= v.Duration, "%s=%s must be from 0s to duration=%s", path, offset, v.Duration)
}

func (v *validator) requireFinite(path string, value float64) {
	v.require(value >= 0 && !math.IsInf(value, 0), "%s=%v must be finite and not negative", path, value)
}

func (v *validator) requireSize(path string, size, minimum, maximum int) {
	v.require(size >= minimum && size <= maximum, "%s=%d must be from %d to %d", path, size, minimum, maximum)
}

// requirePeriod accepts 0, which means not periodic.
func (v *validator) requirePeriod(path string, period time.Duration) {
	v.require(period == 0 || period >= minPeriod && period <= maxDuration, "%s=%s must be from %s to %s", path, period, minPeriod, maxDuration)
}

func (s *Scenario) validate() error {
	v := &validator{Scenario: s}
	v.require(s.Version == FormatVersion, "version=%d is not supported, expected %d", s.Version, FormatVersion)
	v.require(s.Name != "", "name is required")
	v.require(s.Duration > 0 && s.Duration <= maxDuration, "duration=%s must be positive and at most %s", s.Duration, maxDuration)
	for _, limit := range []time.Duration{s.Limits.SessionTTL, s.Limits.MaxIsolation} {
		v.require(limit >= minLimit && limit <= maxLimit, "limits: %s must be from %s to %s", limit, minLimit, maxLimit)
	}
	v.validateTopology()
	v.validatePopulation()
	v.validateTraffic()
	for index := range s.Faults {
		v.validateTimedFault(fmt.Sprintf("faults[%d]", index), &s.Faults[index])
	}
	if s.RandomFaults != nil {
		v.validateRandomFaults()
	}
	windowNames := map[string]bool{}
	for index, window := range s.Windows {
		path := fmt.Sprintf("windows[%d]", index)
		v.requireUniqueName(path, window.Name, windowNames)
		v.requireOffset(path+".until", window.Until)
		v.require(window.WarmGoal >= 0 && window.ColdGoal >= 0, "%s: warm_goal=%s and cold_goal=%s must not be negative", path, window.WarmGoal, window.ColdGoal)
		v.require(window.From >= 0 && window.From < window.Until, "%s.from=%s must be from 0s to until=%s", path, window.From, window.Until)
	}
	for _, name := range s.Require {
		v.require(slices.Contains(checkNames, name), "require: unknown check %q, expected one of %v", name, checkNames)
	}
	return errors.Join(v.problems...)
}

func (v *validator) validateTopology() {
	topology := &v.Topology
	names := map[string]bool{}
	shareSum, controllerCount := 0.0, 0
	for index, region := range topology.Regions {
		path := fmt.Sprintf("topology.regions[%d]", index)
		v.requireUniqueName(path, region.Name, names)
		v.requireFinite(path+".site_share", region.SiteShare)
		v.require(region.Controllers >= 0, "%s.controllers=%d must not be negative", path, region.Controllers)
		shareSum += region.SiteShare
		controllerCount += region.Controllers
		for _, other := range topology.Regions[:index] {
			_, exists := topology.FindRoundTrip(other.Name, region.Name)
			v.require(exists, "topology.round_trips has no entry between %s and %s", other.Name, region.Name)
		}
	}
	v.requireUnitSum("topology.regions: site_share values", shareSum)
	v.require(controllerCount >= 1 && controllerCount <= 9, "topology.regions has %d controllers, expected 1 to 9", controllerCount)
	v.require(topology.LocalRoundTrip >= 0, "topology.local_round_trip=%s must not be negative", topology.LocalRoundTrip)
	v.require(topology.DeviceRoundTrip >= 0, "topology.device_round_trip=%s must not be negative", topology.DeviceRoundTrip)
	v.require(topology.SiteLineMbit == 0 || topology.SiteLineMbit >= minLineMbit && topology.SiteLineMbit <= maxLineMbit,
		"topology.site_line_mbit=%v must be from %v to %v", topology.SiteLineMbit, minLineMbit, maxLineMbit)
	for index, roundTrip := range topology.RoundTrips {
		path := fmt.Sprintf("topology.round_trips[%d]", index)
		v.require(len(roundTrip.Between) == 2, "%s.between has %d regions, expected 2", path, len(roundTrip.Between))
		v.requireRegions(path, roundTrip.Between...)
		v.require(roundTrip.Time >= 0, "%s.time=%s must not be negative", path, roundTrip.Time)
	}
	v.require(topology.VoterPlacement == VotersAll || topology.VoterPlacement == VotersPerRegion,
		"topology.voter_placement=%q must be all or per_region", topology.VoterPlacement)
	if topology.LeaderRegion != "" {
		index := topology.FindRegion(topology.LeaderRegion)
		v.require(index >= 0 && topology.Regions[index].Controllers > 0, "topology.leader_region=%q must name a region with a controller", topology.LeaderRegion)
	}
	regionCount, routers := len(topology.Regions), topology.Routers
	v.require(topology.RoutersPerSite >= 1, "topology.routers_per_site=%d must be positive", topology.RoutersPerSite)
	v.require(topology.Uplinks.IsAuto || topology.Uplinks.Count >= 1, "topology.uplinks=%d must be positive or auto", topology.Uplinks.Count)
	transitsPerRegion := max(1, topology.Uplinks.Count)
	v.require(routers.Access >= regionCount*topology.RoutersPerSite, "topology.routers.access=%d must be at least routers_per_site for each region", routers.Access)
	v.require(routers.Hosting >= 1, "topology.routers.hosting=%d must be positive", routers.Hosting)
	v.require(routers.Transit >= regionCount*transitsPerRegion, "topology.routers.transit=%d must be at least uplinks=%d for each region", routers.Transit, transitsPerRegion)
}

func (v *validator) validatePopulation() {
	population := &v.Population
	v.require(population.Identities >= 1, "population.identities=%d must be positive", population.Identities)
	v.require(population.Hosts >= 1, "population.hosts=%d must be positive", population.Hosts)
	v.requireSize("population.site_services", population.SiteServices, 0, maxSiteServices)
	v.requireFinite("population.site_skew", population.SiteSkew)
	names, shareSum := map[string]bool{}, 0.0
	for index, group := range population.Groups {
		path := fmt.Sprintf("population.groups[%d]", index)
		v.requireUniqueName(path, group.Name, names)
		v.require(group.Share > 0, "%s.share=%v must be positive", path, group.Share)
		shareSum += group.Share
	}
	v.requireUnitSum("population.groups: share values", shareSum)
	v.require(len(population.Services) > 0, "population.services needs at least one class")
	clear(names)
	for index, class := range population.Services {
		path := fmt.Sprintf("population.services[%d]", index)
		v.requireUniqueName(path, class.Name, names)
		v.require(class.Count >= 1 && class.HostsPerService >= 1, "%s: count=%d and hosts_per_service=%d must be positive", path, class.Count, class.HostsPerService)
		v.require(class.RoutersPerHost == 1 || class.RoutersPerHost == 2, "%s.routers_per_host=%d must be 1 or 2", path, class.RoutersPerHost)
		v.requireRegions(path+".regions", class.Regions...)
	}
	policies := population.Policies
	v.require(policies.Count >= 1 && policies.CommonServices >= 0, "population.policies: count=%d must be positive and common_services=%d not negative", policies.Count, policies.CommonServices)
}

func (v *validator) validateTraffic() {
	traffic := &v.Traffic
	v.requireFinite("traffic.service_skew", traffic.ServiceSkew)
	v.requireSize("traffic.request_bytes", traffic.RequestBytes, minPayloadBytes, MaxPayloadBytes)
	v.requireSize("traffic.reply_bytes", traffic.ReplyBytes, minPayloadBytes, maxBodyBytes)
	v.requireSize("traffic.probes.payload_bytes", traffic.Probes.PayloadBytes, minPayloadBytes, MaxPayloadBytes)
	for index, pushes := range traffic.Pushes {
		path := fmt.Sprintf("traffic.pushes[%d]", index)
		v.requireGroup(path+".group", pushes.Group)
		v.requireSize(path+".payload_bytes", pushes.PayloadBytes, minPayloadBytes, MaxPayloadBytes)
		v.requirePeriod(path+".period", pushes.Period)
		v.require(pushes.Count >= 1, "%s.count=%d must be positive", path, pushes.Count)
	}
	for index, transfers := range traffic.Transfers {
		path := fmt.Sprintf("traffic.transfers[%d]", index)
		v.requireGroup(path+".group", transfers.Group)
		v.requireSize(path+".bytes", transfers.Bytes, 1, maxBodyBytes)
		v.require(transfers.Count >= 1, "%s.count=%d must be positive", path, transfers.Count)
		v.require(transfers.Direction == Download || transfers.Direction == Upload, "%s.direction=%q must be download or upload", path, transfers.Direction)
	}
	for index, grant := range traffic.Grants {
		v.requireOffset(fmt.Sprintf("traffic.grants[%d].at", index), grant.At)
	}
	v.requireFinite("traffic.admin.change_rate", traffic.Admin.ChangeRate)
	v.require(traffic.ConnectTimeout > 0, "traffic.connect_timeout=%s must be positive", traffic.ConnectTimeout)
	for index := range traffic.Connects {
		v.validateConnectStream(fmt.Sprintf("traffic.connects[%d]", index), &traffic.Connects[index])
	}
	v.requireGroup("traffic.probes.group", traffic.Probes.Group)
	v.require(traffic.Probes.Count >= 0 && traffic.Probes.Period > 0, "traffic.probes: count=%d must not be negative and period=%s must be positive", traffic.Probes.Count, traffic.Probes.Period)
	v.require(traffic.Readers.Count >= 0 && traffic.Readers.Period > 0, "traffic.readers: count=%d must not be negative and period=%s must be positive", traffic.Readers.Count, traffic.Readers.Period)
	v.requireFinite("traffic.admin.write_rate", traffic.Admin.WriteRate)
	v.requireFinite("traffic.admin.read_rate", traffic.Admin.ReadRate)
	v.requireFinite("traffic.admin.linearizable_read_rate", traffic.Admin.LinearizableReadRate)
	for index, burst := range traffic.Admin.Bursts {
		path := fmt.Sprintf("traffic.admin.bursts[%d]", index)
		v.requireOffset(path+".at", burst.At)
		v.requireOffset(path+": at + over", burst.At+burst.Over)
		v.require(burst.Writes >= 1 && burst.Over >= 0, "%s: writes=%d must be positive and over=%s not negative", path, burst.Writes, burst.Over)
	}
	for index, revocation := range traffic.Revocations {
		path := fmt.Sprintf("traffic.revocations[%d]", index)
		v.requireOffset(path+".at", revocation.At)
		v.require(revocation.Delete == RevokeIdentity || revocation.Delete == RevokePolicy, "%s.delete=%q must be identity or policy", path, revocation.Delete)
	}
}

func (v *validator) validateConnectStream(path string, stream *ConnectStream) {
	v.require(slices.Contains([]ConnectKind{Warm, Cold, Forbidden}, stream.Kind), "%s.kind=%q must be warm, cold or forbidden", path, stream.Kind)
	v.requireGroup(path+".group", stream.Group)
	v.requireFinite(path+".rate", stream.Rate)
	v.requireSize(path+".reply_bytes", stream.ReplyBytes, v.Traffic.ReplyBytes, maxBodyBytes)
	v.requirePeriod(path+".period", stream.Period)
	v.require(stream.Period == 0 || stream.PeakRate() == 0 && stream.Kind != Cold, "%s: period=%s excludes rate, ramp and kind cold", path, stream.Period)
	v.require(stream.Spread >= 0 && stream.Spread <= stream.Period, "%s.spread=%s must be from 0s to period=%s", path, stream.Spread, stream.Period)
	v.require(!stream.AtSite || v.Population.SiteServices > 0 && stream.Kind != Forbidden, "%s.at_site needs population.site_services, and kind warm or cold", path)
	hostingGroup := v.Population.AddressableGroup
	if stream.ToDevices {
		v.requireGroup("population.addressable_group", hostingGroup)
		v.require(stream.Kind != Forbidden && !stream.AtSite, "%s.to_devices excludes at_site and kind forbidden", path)
	}
	v.require(stream.Kind != Cold || stream.Group != hostingGroup, "%s: the devices of addressable_group=%q are never idle, so they exclude kind cold", path, hostingGroup)
	isKnownMode := slices.Contains([]DialMode{DialEarly, DialPlain, DialIdempotent}, stream.Dial)
	v.require(isKnownMode, "%s.dial=%q must be early, plain or idempotent", path, stream.Dial)
	v.requirePeriod(path+".redial_within", stream.RedialWithin)
	v.require(stream.RedialWithin == 0 || len(stream.Lifetimes) > 0, "%s.redial_within=%s needs lifetimes", path, stream.RedialWithin)
	previous := time.Duration(0)
	for _, point := range stream.Ramp {
		v.requireFinite(path+".ramp.rate", point.Rate)
		v.require(point.At > previous, "%s.ramp: at=%s must be later than %s", path, point.At, previous)
		previous = point.At
	}
	if len(stream.Lifetimes) > 0 {
		shareSum := 0.0
		for _, lifetime := range stream.Lifetimes {
			v.require(lifetime.Share > 0 && lifetime.Mean > 0, "%s.lifetimes: share=%v and mean=%s must be positive", path, lifetime.Share, lifetime.Mean)
			shareSum += lifetime.Share
		}
		v.requireUnitSum(path+".lifetimes: share values", shareSum)
	}
	v.require(stream.InitialCircuits == 0 || stream.InitialCircuits > 0 && stream.Kind == Warm && len(stream.Lifetimes) > 0,
		"%s.initial_circuits=%d must be positive, and needs kind warm and lifetimes", path, stream.InitialCircuits)
}
