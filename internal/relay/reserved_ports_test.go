package relay

import (
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"
)

func TestOnlyOneHostOfAnUnusableFileHasReservedPorts(t *testing.T) {
	path, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	first, second := NewPortFile(path, "", logger), NewPortFile(path, "", logger)
	requireClaim := func(file *PortFile, expected error) {
		t.Helper()
		file.requiredUntil = time.Now()
		if _, err := file.claimPort("caller", 40001, netip.MustParseAddrPort("127.0.0.1:9")); !errors.Is(err, expected) {
			t.Fatalf("error = %v, expected %v", err, expected)
		}
	}
	requireClaim(first, errUnrecorded)
	requireClaim(second, errReservedPortsTaken)
	first.reservedPorts.socket.Close()
	requireClaim(second, errReservedPortsTaken)
	if !second.reservedPorts.tryAcquire(time.Now().Add(replyTimeout)) {
		t.Errorf("the second host has no reserved ports %s after the first has exited", replyTimeout)
	}
}
