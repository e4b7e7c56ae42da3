package pki

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPeerMonitorClosesOnlyConnectionsUnderRetiredRoot(t *testing.T) {
	_, _, retired := createCluster()
	_, _, current := createCluster()
	synctest.Test(t, func(t *testing.T) {
		var monitor PeerMonitor
		closeCounts := map[string]*atomic.Int32{}
		watchPeer := func(name string, peer *Credentials) (stop func()) {
			closeCount := new(atomic.Int32)
			closeCounts[name] = closeCount
			return monitor.Watch(tls.ConnectionState{PeerCertificates: must(parseChain(peer.Chain))}, func() { closeCount.Add(1) })
		}
		requireCloseCounts := func(delay time.Duration, expected map[string]int32) {
			t.Helper()
			time.Sleep(delay)
			for name, count := range closeCounts {
				if count.Load() != expected[name] {
					t.Fatalf("connection=%q: close_count=%d, expected %d", name, count.Load(), expected[name])
				}
			}
		}
		watchPeer("retired", retired)
		watchPeer("current", current)
		stop := watchPeer("ended", retired)
		monitor.SetRoots(MergeDER(current.Roots, retired.Roots))
		requireCloseCounts(maxCloseDelay, nil)
		monitor.SetRoots(current.Roots)
		stop()
		watchPeer("handshake during the change", retired)
		requireCloseCounts(minCloseDelay-1, nil)
		requireCloseCounts(maxCloseDelay, map[string]int32{"retired": 1, "handshake during the change": 1})
	})
}
