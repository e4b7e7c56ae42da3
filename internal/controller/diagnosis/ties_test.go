package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newDialPolicy(name string, identities, services *apiv1.Selector) *apiv1.Policy {
	return &apiv1.Policy{Name: name, Action: apiv1.Action_ACTION_DIAL, Identities: identities, Services: services}
}

func selectAny(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }

// addSites gives each of siteCount sites a policy, devices and a service with the same subnet. All may dial commonCount further services.
func (f *fleet) addSites(siteCount, devicesPerSite, commonCount int) {
	objects := []proto.Message{newDialPolicy("common", &apiv1.Selector{All: true}, selectAny("common"))}
	for index := range commonCount {
		objects = append(objects, &apiv1.Service{
			Name: fmt.Sprint("common-", index), Attributes: []string{"common"}, Addresses: []string{fmt.Sprintf("host-%d.example", index)},
		})
	}
	for index := range siteCount {
		site := fmt.Sprint("site-", index)
		objects = append(objects, newDialPolicy(site, selectAny(site), selectAny(site)),
			&apiv1.Service{Name: site, Attributes: []string{site, "lan"}, Addresses: []string{"192.168.1.0/24"}})
		for device := range devicesPerSite {
			objects = append(objects, &apiv1.Identity{Name: fmt.Sprintf("%s-device-%d", site, device), Attributes: []string{site}})
		}
	}
	for batch := range slices.Chunk(objects, 20_000) {
		f.put(batch...)
	}
}

func TestTieWarnings(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		added    []proto.Message
		expected string
	}{
		{"separate sites cause none", nil, ""},
		{"an identity has two sites", []proto.Message{&apiv1.Identity{Name: "rover", Attributes: []string{"site-1", "site-2"}}},
			"services site-1 and site-2 cover 192.168.1.0/24 equally, as on tcp/1, and identity rover may"},
		{"a policy names one device", []proto.Message{newDialPolicy("extra", &apiv1.Selector{Names: []string{"site-3-device-1"}}, selectAny("site-4"))},
			"services site-3 and site-4 cover 192.168.1.0/24 equally, as on tcp/1, and identity site-3-device-1 may"},
		{"a policy awaits its first identity", []proto.Message{newDialPolicy("support", selectAny("support"), selectAny("lan"))},
			"and 47 more cover 192.168.1.0/24 equally, as on tcp/1, and an identity with attribute support may"},
		{"an enrollment key awaits its first device", []proto.Message{
			&apiv1.EnrollmentKey{Name: "rovers", SecretHash: newKey(1), Attributes: []string{"site-1", "site-2"}, ExpiryMs: 1},
		}, "services site-1 and site-2 cover 192.168.1.0/24 equally, as on tcp/1, and an identity with attributes site-1"},
		{"every site meets a common service", []proto.Message{&apiv1.Service{Name: "hq", Attributes: []string{"common"}, Addresses: []string{"192.168.1.0/24"}}},
			"services hq and site-0 cover"},
		{"a narrower range wins", []proto.Message{
			&apiv1.Service{Name: "hq", Attributes: []string{"common"}, Addresses: []string{"192.168.1.0/24"}, Ports: []string{"tcp/80"}},
		}, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFleet(t)
			f.addSites(50, 2, 10)
			var cache TieCache
			cache.ListWarnings(t.Context(), f.snapshot, false)
			f.put(testCase.added...)
			warnings := cache.ListWarnings(t.Context(), f.snapshot, false)
			if len(warnings) != min(len(testCase.expected), 1) || !strings.Contains(strings.Join(warnings, ""), testCase.expected) {
				t.Errorf("warnings = %q, expected %q", warnings, testCase.expected)
			}
		})
	}
}

func TestTieWarningsAreBounded(t *testing.T) {
	f := newFleet(t)
	f.addSites(1, 1, 100)
	for index := range 100 {
		f.put(&apiv1.Service{Name: fmt.Sprint("copy-", index), Attributes: []string{"common"}, Addresses: []string{fmt.Sprintf("host-%d.example", index)}})
	}
	if warnings := describeTies(f.snapshot, listTieCandidates(f.snapshot)); len(warnings) != maxTieWarnings+1 || !strings.HasPrefix(warnings[maxTieWarnings], "further") {
		t.Errorf("warnings = %q, expected %d and a note", warnings, maxTieWarnings)
	}
}

func TestVerdictNamesTieOfIdentity(t *testing.T) {
	f := newFleet(t)
	f.addRouter(&apiv1.Router{Name: "site", Region: "east", Attributes: []string{"site"}}, 10, "east-1", "west-1")
	f.addDevices("site", 1)
	f.put(newDialPolicy("lans", selectAny("site"), selectAny("lan")))
	for _, name := range []string{"a", "b"} {
		f.addService(&apiv1.Service{Name: name, Attributes: []string{"lan"}, Addresses: []string{"*.lan.example"}, Ports: []string{"tcp/161"}}, "site")
	}
	view := f.newView()
	if headline := view.Explain("site-device-0", "").Verdict.Headline; !strings.Contains(headline, "services a and b cover *.lan.example equally") {
		t.Errorf("headline = %q, expected the tie", headline)
	}
	for target, expected := range map[string]string{"x.lan.example:161": "tied_services", "x.lan.example.b.holdfast.internal:161": "", "a": ""} {
		if response := view.Explain("site-device-0", target); response.Cause != expected {
			t.Errorf("Explain(%s) = %v, expected cause %q", target, response, expected)
		}
	}
}

func BenchmarkListTieWarnings(b *testing.B) {
	for _, siteCount := range []int{1250, 2500, 5000} {
		b.Run(fmt.Sprintf("sites=%d,services=%d,identities=%d", siteCount, 20*siteCount, 60*siteCount), func(b *testing.B) {
			f := newFleet(b)
			f.addSites(siteCount, 60, 19*siteCount)
			for b.Loop() {
				if warnings := describeTies(f.snapshot, listTieCandidates(f.snapshot)); len(warnings) > 0 {
					b.Fatalf("warnings = %q, expected none", warnings)
				}
			}
		})
	}
}
