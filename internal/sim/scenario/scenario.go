// Package scenario parses, validates and scales the simulator's scenario files.
// docs/simulator.md is the reference for the language.
package scenario

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
)

// FormatVersion is the only supported value of Scenario.Version.
const FormatVersion = 1

// Scenario describes a network, its load and its faults. Every time offset
// counts from the end of set-up.
type Scenario struct {
	Version      int           `yaml:"version"`
	Name         string        `yaml:"name"`
	Description  string        `yaml:"description"`
	Duration     time.Duration `yaml:"duration"`
	Limits       Limits        `yaml:"limits"`
	Topology     Topology      `yaml:"topology"`
	Population   Population    `yaml:"population"`
	Traffic      Traffic       `yaml:"traffic"`
	Faults       []Fault       `yaml:"faults"`
	RandomFaults *RandomFaults `yaml:"random_faults"`
	Windows      []Window      `yaml:"windows"`
	// KeepsEndpoints keeps the limit on ineligible connects, although a fault could remove endpoints.
	KeepsEndpoints bool `yaml:"keeps_endpoints"`
	// Require names the checks that must run for the run to succeed.
	Require []string `yaml:"require"`
}

// Limits are the cluster's two security limits.
type Limits struct {
	SessionTTL   time.Duration `yaml:"session_ttl"`
	MaxIsolation time.Duration `yaml:"max_isolation"`
}

// Topology describes regions and routers.
type Topology struct {
	Regions []Region `yaml:"regions"`
	// LocalRoundTrip applies between two nodes of one region.
	LocalRoundTrip time.Duration `yaml:"local_round_trip"`
	RoundTrips     []RoundTrip   `yaml:"round_trips"`
	// VoterPlacement is the cluster's setting. Empty means VotersAll.
	VoterPlacement VoterPlacement `yaml:"voter_placement"`
	// LeaderRegion holds the leader at offset 0. Empty means any region.
	LeaderRegion   string       `yaml:"leader_region"`
	Routers        RouterCounts `yaml:"routers"`
	RoutersPerSite int          `yaml:"routers_per_site"`
	// RemoteFallback gives each device a last-choice access router in each other region.
	RemoteFallback bool    `yaml:"remote_fallback"`
	Uplinks        Uplinks `yaml:"uplinks"`
	// DeviceRoundTrip is added between a device and any other node.
	DeviceRoundTrip time.Duration `yaml:"device_round_trip"`
	// SiteLineMbit limits each site's traffic with the outside, in Mbit/s each way. 0 means no limit.
	SiteLineMbit float64 `yaml:"site_line_mbit"`
}

// VoterPlacement says which controllers vote.
type VoterPlacement string

// The values of ClusterSettings.voter_placement.
const (
	VotersAll       VoterPlacement = "all"
	VotersPerRegion VoterPlacement = "per_region"
)

// Region is a failure domain.
type Region struct {
	Name        string `yaml:"name"`
	Controllers int    `yaml:"controllers"`
	// SiteShare is the region's fraction of sites and access routers.
	SiteShare float64 `yaml:"site_share"`
}

// RoundTrip is the round-trip time between two regions.
type RoundTrip struct {
	Between []string      `yaml:"between"`
	Time    time.Duration `yaml:"time"`
}

// RouterCounts are totals. Hosting and transit routers are spread evenly over the regions.
type RouterCounts struct {
	Access  int `yaml:"access"`
	Hosting int `yaml:"hosting"`
	Transit int `yaml:"transit"`
}

// Population describes devices, hosts, services and policies.
type Population struct {
	// Identities counts devices. Hosts have identities of their own.
	Identities int `yaml:"identities"`
	// SiteSkew is the Zipf exponent of the sites' sizes, and so of their traffic.
	SiteSkew float64        `yaml:"site_skew"`
	Groups   []Group        `yaml:"groups"`
	Hosts    int            `yaml:"hosts"`
	Services []ServiceClass `yaml:"services"`
	Policies PolicyShape    `yaml:"policies"`
	// SiteServices is the number of services that one more host at each site
	// binds through the site's routers. Only that site's devices may dial them.
	SiteServices int `yaml:"site_services"`
	// AddressableGroup is the group whose devices also host one addressable service, which every member may dial, or "".
	AddressableGroup string `yaml:"addressable_group"`
}

// Group is a named fraction of every site's devices.
type Group struct {
	Name  string  `yaml:"name"`
	Share float64 `yaml:"share"`
}

// ServiceClass is a set of alike services. Earlier classes are more popular.
type ServiceClass struct {
	Name  string `yaml:"name"`
	Count int    `yaml:"count"`
	// A service has HostsPerService times RoutersPerHost terminators.
	HostsPerService int `yaml:"hosts_per_service"`
	RoutersPerHost  int `yaml:"routers_per_host"`
	// Regions restricts the hosts' placement. Empty means all regions.
	Regions []string `yaml:"regions"`
}

// PolicyShape grants the CommonServices most popular services to every device,
// and divides the others among teams, with one dial policy for each team.
type PolicyShape struct {
	Count          int `yaml:"count"`
	CommonServices int `yaml:"common_services"`
}

// Window is a named measurement interval, From inclusive and Until exclusive.
type Window struct {
	Name  string        `yaml:"name"`
	From  time.Duration `yaml:"from"`
	Until time.Duration `yaml:"until"`
	// Overloaded means that the machine is meant to be too small for the load, so lag and stalls within the window are expected.
	Overloaded bool `yaml:"overloaded"`
	// WarmGoal and ColdGoal, if either is set, replace the report's goals for the p99.9 latency.
	WarmGoal time.Duration `yaml:"warm_goal"`
	ColdGoal time.Duration `yaml:"cold_goal"`
}

// Parse decodes and validates a scenario. Unknown fields are errors.
func Parse(content []byte) (*Scenario, error) {
	file, err := textfile.Decode("scenario", content)
	if err != nil {
		return nil, err
	}
	scenario := &Scenario{}
	if _, err := file.DecodeMapping(scenario); err != nil {
		return nil, err
	}
	scenario.applyDefaults()
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

func (s *Scenario) applyDefaults() {
	setDefault(&s.Limits.SessionTTL, maxLimit)
	setDefault(&s.Limits.MaxIsolation, maxLimit)
	setDefault(&s.Topology.RoutersPerSite, 1)
	setDefault(&s.Topology.VoterPlacement, VotersAll)
	setDefault(&s.Topology.Uplinks, Uplinks{Count: 3})
	setDefault(&s.Population.Hosts, s.Topology.Routers.Hosting)
	setDefault(&s.Population.Policies.Count, 1)
	if len(s.Population.Groups) == 0 {
		s.Population.Groups = []Group{{Name: "devices", Share: 1}}
	}
	for index := range s.Population.Services {
		setDefault(&s.Population.Services[index].HostsPerService, 1)
		setDefault(&s.Population.Services[index].RoutersPerHost, 2)
	}
	s.Traffic.applyDefaults(s.Population.Groups[0].Name)
}

// FindRegion returns the index of the named region, or -1.
func (t *Topology) FindRegion(name string) int {
	for index, region := range t.Regions {
		if region.Name == name {
			return index
		}
	}
	return -1
}

// FindRoundTrip returns the round-trip time between two regions, by name.
func (t *Topology) FindRoundTrip(first, second string) (time.Duration, bool) {
	if first == second {
		return t.LocalRoundTrip, true
	}
	for _, roundTrip := range t.RoundTrips {
		if slices.Equal(roundTrip.Between, []string{first, second}) || slices.Equal(roundTrip.Between, []string{second, first}) {
			return roundTrip.Time, true
		}
	}
	return 0, false
}

// FindGroup returns the index of the named group, or -1.
func (p *Population) FindGroup(name string) int {
	for index, group := range p.Groups {
		if group.Name == name {
			return index
		}
	}
	return -1
}
