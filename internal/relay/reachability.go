package relay

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

const (
	// handoffDelay is how long a client waits for a connect that is expected to time out, before it may try another host.
	handoffDelay = 250 * time.Millisecond
	// timeoutThreshold is the number of consecutive slow failures from which the next is expected.
	timeoutThreshold = 2
	maxScopeCount    = 4096
)

// reachability counts a forwarding host's consecutive slow failures to connect, which no health check
// can find for a subnet. It is safe for concurrent use.
type reachability struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// failureCounts is keyed by the results of listScopes.
	failureCounts *fairtable.Table[struct{}, string, int]
	// connectDurations holds how long each destination took to answer last, until its own failures reach timeoutThreshold.
	connectDurations *fairtable.Table[struct{}, string, time.Duration]
}

func newReachability() *reachability {
	return &reachability{
		failureCounts: fairtable.New[struct{}, string, int](maxScopeCount), connectDurations: fairtable.New[struct{}, string, time.Duration](maxScopeCount),
	}
}

// listScopes returns what may be cut off if hostPort is: that port, its machine or subnet, and everything.
func listScopes(hostPort string) [3]string {
	host, _, _ := net.SplitHostPort(hostPort)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = netip.PrefixFrom(ip, min(ip.BitLen()-8, 64)).Masked().String()
	}
	return [3]string{hostPort, host, ""}
}

func (r *reachability) expectsTimeout(hostPort string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, scope := range listScopes(hostPort) {
		if count, _ := r.failureCounts.Get(scope); count >= timeoutThreshold {
			return true
		}
	}
	return false
}

// getHandoffDelay allows for the time that hostPort took to answer, so that other destinations' timeouts do not lock out a distant server.
func (r *reachability) getHandoffDelay(hostPort string) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	duration, _ := r.connectDurations.Get(hostPort)
	return max(handoffDelay, 2*duration)
}

// recordConnect takes the outcome of a connect. A quick failure tells nothing, since it may be local.
func (r *reachability) recordConnect(hostPort string, duration time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, scope := range listScopes(hostPort) {
		if count, _ := r.failureCounts.Get(scope); err == nil || isPortUnreachable(err) {
			r.failureCounts.Remove(scope)
		} else if duration >= handoffDelay {
			r.failureCounts.Add(struct{}{}, scope, count+1)
		}
	}
	if count, _ := r.failureCounts.Get(hostPort); err == nil {
		r.connectDurations.Add(struct{}{}, hostPort, duration)
	} else if count >= timeoutThreshold {
		r.connectDurations.Remove(hostPort)
	}
}
