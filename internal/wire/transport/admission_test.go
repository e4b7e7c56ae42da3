package transport

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
)

// fillLimiter starts handshakes from addresses until one is refused, and returns their number.
func fillLimiter(limiter *handshakeLimiter, formatAddress func(index int) string) int {
	count := 0
	for limiter.tryAcquire(ParseSource(&net.TCPAddr{IP: net.ParseIP(formatAddress(count)), Port: count})) {
		count++
	}
	return count
}

func TestOneSourceCannotExcludeOthers(t *testing.T) {
	for name, formatAddress := range map[string]func(int) string{
		"one IPv4 address": func(int) string { return "192.0.2.1" },
		"one IPv6 network": func(index int) string { return fmt.Sprintf("2001:db8::%x", index) },
	} {
		t.Run(name, func(t *testing.T) {
			limiter := handshakeLimiter{sourceCounts: map[netip.Prefix]int{}}
			if count, expected := fillLimiter(&limiter, formatAddress), maxPendingHandshakes-reservedHandshakes; count != expected {
				t.Errorf("one source started %d handshakes, expected %d", count, expected)
			}
			if count := fillLimiter(&limiter, func(index int) string { return fmt.Sprintf("198.18.%d.%d", index/256, index%256) }); count != reservedHandshakes {
				t.Errorf("other sources started %d handshakes, expected %d", count, reservedHandshakes)
			}
			limiter.release(ParseSource(&net.TCPAddr{IP: net.ParseIP(formatAddress(0))}))
			if count := fillLimiter(&limiter, func(int) string { return "192.0.2.2" }); count != 1 {
				t.Errorf("%d handshakes started after one ended, expected 1", count)
			}
		})
	}
}
