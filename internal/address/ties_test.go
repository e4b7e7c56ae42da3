package address

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestLookupRefusesTie(t *testing.T) {
	const addresses = "192.168.1.0/24 fd00::/64 *.site.example db.example"
	table := NewTable([]Service{
		{Name: "west", Ranges: mustParseRanges(t, addresses, "tcp/9100-9103 udp/161")}, {Name: "east", Ranges: mustParseRanges(t, addresses, "tcp/9102-9105 udp/161")},
		{Name: "wide", Ranges: mustParseRanges(t, "192.168.0.0/16", "")}, {Name: "repeated", Ranges: mustParseRanges(t, "10.0.0.1 10.0.0.1/32", "")},
	})
	for _, testCase := range []struct{ network, destination, expectedService string }{
		{TCP, "192.168.1.50:9102", ""}, {UDP, "192.168.1.50:161", ""}, {TCP, "[fd00::]:9103", ""}, {TCP, "a.b.site.example:9102", ""},
		{TCP, "DB.example:9102", ""}, {TCP, "192.168.1.50:9101", "west"}, {TCP, "192.168.1.50:9104", "east"}, {TCP, "10.0.0.1:80", "repeated"},
	} {
		destination, _ := ParseDestination(testCase.destination)
		route, err := table.Lookup(testCase.network, destination)
		if route.Service != testCase.expectedService || !table.HasHost(destination.Host) {
			t.Errorf("Lookup(%s) = %v, %v; expected service %q", destination, route, err, testCase.expectedService)
		}
		if testCase.expectedService != "" {
			continue
		}
		if tie, _ := errors.AsType[*TieError](err); tie == nil || !slices.Equal(tie.Services, []string{"east", "west"}) {
			t.Fatalf("Lookup(%s) error = %v, expected a tie of east and west", destination, err)
		}
		_, suggestion, _ := strings.Cut(err.Error(), "such as ")
		host, _ := ParseHost(suggestion)
		if route, err := table.Lookup(testCase.network, Destination{host, destination.Port}); route != (Route{Service: "east", Destination: destination}) {
			t.Errorf("the suggestion %s has route %v, %v; expected %s at east", suggestion, route, err, destination)
		}
	}
}

func TestFindTiesAgreesWithLookup(t *testing.T) {
	const portCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	host, _ := ParseHost("10.0.0.1")
	for range 5000 {
		var services []Service
		var pointers []*Service
		for index := range 2 + random.IntN(4) {
			var ports []string
			for range 1 + random.IntN(3) {
				first := 1 + random.IntN(portCount-3)
				ports = append(ports, fmt.Sprintf("%s/%d-%d", []string{TCP, UDP}[random.IntN(2)], first, first+random.IntN(4)))
			}
			services = append(services, Service{Name: fmt.Sprint("service-", index), Ranges: mustParseRanges(t, "10.0.0.0/24", strings.Join(ports, " "))})
			pointers = append(pointers, new(services[index]))
		}
		table, tiedNames := NewTable(services), map[string][]string{}
		for _, network := range []string{TCP, UDP} {
			for port := range uint16(portCount + 1) {
				_, err := table.Lookup(network, Destination{host, port})
				if tie, isTie := errors.AsType[*TieError](err); isTie {
					tiedNames[fmt.Sprint(network, port)] = tie.Services
				}
			}
		}
		ties := FindTies(SelectTieCandidates(pointers))
		if len(ties) != min(len(tiedNames), 1) || len(ties) > 0 && !slices.Equal(ties[0].Services, tiedNames[fmt.Sprint(ties[0].Network, ties[0].Port)]) {
			t.Fatalf("services = %v: FindTies = %v, expected one of %v", services, ties, tiedNames)
		}
	}
}
