package relay

import (
	"flag"
	"net/netip"
	"testing"
)

var sharedTablePath = flag.String("shared-table", "", "the path of a table of ports that two accounts use in turn")

var sharedTableServer = netip.MustParseAddrPort("192.0.2.1:53")

func openSharedTable(t *testing.T) *machinePorts {
	if *sharedTablePath == "" {
		t.Skip("run `make test-wine`")
	}
	return &machinePorts{path: *sharedTablePath}
}

func TestFirstAccountClaimsMachinePort(t *testing.T) {
	if !mustSucceed(openSharedTable(t).claimPort(1, 1, sharedTableServer)) {
		t.Error("port=1: expected a claim in a new table")
	}
}

func TestSecondAccountClaimsOnlyFreeMachinePort(t *testing.T) {
	machine := openSharedTable(t)
	for port, expected := range map[uint16]bool{1: false, 2: true} {
		if isClaimed, err := machine.claimPort(2, port, sharedTableServer); isClaimed != expected || err != nil {
			t.Errorf("port=%d: is_claimed=%t error=%v, expected is_claimed=%t", port, isClaimed, err, expected)
		}
	}
}

func TestSecondAccountClaimsNoPortOfDeniedTable(t *testing.T) {
	if isClaimed, err := openSharedTable(t).claimPort(2, 1, sharedTableServer); isClaimed || err == nil {
		t.Errorf("is_claimed=%t error=%v, expected no claim and an error", isClaimed, err)
	}
}
