package scenario

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func readReference(t testing.TB) string {
	t.Helper()
	content, err := os.ReadFile("../../../scenarios/region-fire.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestParseNamesTheProblem(t *testing.T) {
	reference := readReference(t)
	for _, testCase := range []struct{ name, old, replacement, expected string }{
		{"unknown field", "uplinks: 3", "uplink: 3", `unknown field "uplink"`},
		{"uplinks in words", "uplinks: 3", "uplinks: all", `uplinks="all" must be auto or a number`},
		{"redial with no lifetime", "rate: 20}", "rate: 20, redial_within: 1s}", "redial_within=1s needs lifetimes"},
		{"later version", "version: 1", "version: 2", "version=2"},
		{"missing round trip", "    - {between: [east, west], time: 70ms}\n", "", "between east and west"},
		{"shares that do not sum to 1", "site_share: 0.6", "site_share: 0.5", "expected 1"},
		{"second document", "\nfaults:", "\n---\nfaults:", "expected one YAML document"},
		{"unknown group", "group: handhelds", "group: phones", `unknown group "phones"`},
		{"unknown region", "regions: [central]", "regions: [north]", `unknown region "north"`},
		{"unknown action", "action: kill", "action: melt", `unknown action "melt"`},
		{"fault after the end", "at: 160s", "at: 201s", "faults[6].at=3m21s"},
		{"busiest controller", "role: transit, pick: busiest", "role: controller, pick: busiest", "pick busiest needs"},
		{"raised limit", "duration: 200s", "duration: 200s\nlimits: {session_ttl: 11m}", "11m0s must be from"},
		{"three regions in a round trip", "between: [east, central]", "between: [east, central, west]", "between has 3 regions"},
		{"negative rate", "rate: 667", "rate: -1", "rate=-1"},
		{"period beside a rate", "rate: 14333", "rate: 14333\n      period: 1s", "period=1s excludes rate"},
		{"site service that no site has", "rate: 667", "rate: 667\n      at_site: true", "needs population.site_services"},
		{"negative line rate", "uplinks: 3", "site_line_mbit: -1", "site_line_mbit=-1"},
		{"empty transfer", "  readers:", "  transfers: [{count: 1}]\n  readers:", "transfers[0].bytes=0"},
		{"killed site", "role: hosting, share", "role: site, share", "role site needs action cut"},
		{"unknown dial", "rate: 667", "rate: 667\n      dial: late", `dial="late" must be`},
		{"slow with no share", "action: kill", "action: slow", "running_share=0 must be"},
		{"outage with an alternative", "role: hosting, share", "has_alternative: true, role: hosting, share", "needs action slow or degrade"},
		{"unknown voter placement", "uplinks: 3", "voter_placement: some", `voter_placement="some" must be`},
		{"unknown check", "require: [P1,", "require: [P9,", `unknown check "P9"`},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			_, err := Parse([]byte(strings.Replace(reference, testCase.old, testCase.replacement, 1)))
			if err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("error = %v, expected one that contains %q", err, testCase.expected)
			}
		})
	}
}

func TestScaleKeepsTimesAndSource(t *testing.T) {
	source, err := Parse([]byte(readReference(t)))
	if err != nil {
		t.Fatal(err)
	}
	scaled, err := source.Scale(0.5)
	if err != nil {
		t.Fatal(err)
	}
	if stream := scaled.Traffic.Connects[1]; stream.Rate != 333.5 || stream.Lifetimes[0].Mean != 2*time.Second || scaled.Population.Identities != 150_000 {
		t.Errorf("scaled stream = %+v, identities = %d", stream, scaled.Population.Identities)
	}
	if rate := source.Traffic.Connects[1].Rate; rate != 667 {
		t.Errorf("the source's rate became %v, expected 667", rate)
	}
	for _, factor := range []float64{0, -1, 4, 30, math.NaN(), math.Inf(1)} {
		if _, err := source.Scale(factor); err == nil {
			t.Errorf("scale=%v was accepted", factor)
		}
	}
}

func TestInterpolateRate(t *testing.T) {
	stream := ConnectStream{Rate: 10, Ramp: []RatePoint{{10 * time.Second, 110}, {20 * time.Second, 50}}}
	for offset, expected := range map[time.Duration]float64{0: 10, 5 * time.Second: 60, 15 * time.Second: 80, time.Minute: 50} {
		if rate := stream.InterpolateRate(offset); rate != expected {
			t.Errorf("rate at %s = %v, expected %v", offset, rate, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readReference(f))
	f.Fuzz(func(t *testing.T, content string) {
		if parsed, err := Parse([]byte(content)); err == nil && parsed.Duration <= 0 {
			t.Errorf("duration=%s was accepted", parsed.Duration)
		}
	})
}

func TestReferenceRemovesNoEndpoint(t *testing.T) {
	source, err := Parse([]byte(readReference(t)))
	if err != nil {
		t.Fatal(err)
	}
	for _, fault := range source.Faults {
		if fault.RemovesEndpoints() {
			t.Errorf("fault %+v would lift the limit on ineligible connects", fault)
		}
	}
	if regionLoss := (Fault{Action: PowerOff, Target: Target{Regions: []string{"east"}}}); !regionLoss.RemovesEndpoints() {
		t.Error("the loss of a region is expected to remove endpoints")
	}
}

func TestOnlyScenariosOfLostEndpointsLiftTheLimitOnIneligibleConnects(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	var lifted []string
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		source, err := Parse(content)
		if err != nil {
			t.Fatal(err)
		}
		if source.RemovesEndpoints() {
			lifted = append(lifted, source.Name)
		}
	}
	if expected := []string{"host-loss", "site-cut-off", "site-outages", "split-controllers"}; !slices.Equal(lifted, expected) {
		t.Errorf("scenarios=%q lift the limit, expected %q", lifted, expected)
	}
}
