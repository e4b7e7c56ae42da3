package presence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// retention is how long a Refusal, a denial or a Host is kept. It exceeds the longest lease.
	retention    = time.Hour
	maxHostCount = 1 << 16
	// maxDeniedServiceCount bounds the denials of one identity, which chooses their names.
	maxDeniedServiceCount = 16
)

// Refusal is a login that failed although the configuration permits it: the cause is a certificate, a signature or an ID token.
type Refusal struct {
	TimeMs  int64
	Message string
}

// RecordRefusal replaces the identity's last Refusal.
func (t *Table) RecordRefusal(identity ids.Identity, message string) {
	refusal := Refusal{TimeMs: t.readTimeMs(), Message: message}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusals[identity] = refusal
}

// FindRefusal returns the zero Refusal if there is none.
func (t *Table) FindRefusal(identity ids.Identity) Refusal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.refusals[identity]
}

// RecordMismatch records that router speaks protocol, which the controller does not.
func (t *Table) RecordMismatch(router ids.Router, protocol string) {
	refusal := Refusal{TimeMs: t.readTimeMs(), Message: sanitizeText(protocol)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mismatches[router] = refusal
}

// FindMismatch returns the protocol of RecordMismatch, or "".
func (t *Table) FindMismatch(router ids.Router) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.mismatches[router].Message
}

// RecordDenial remembers that the named identity was denied service. At the limit it forgets the oldest denial.
func (t *Table) RecordDenial(identity, service string) {
	nowMs := t.readTimeMs()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.denials[identity] == nil {
		t.denials[identity] = map[string]int64{}
	}
	timesMs := t.denials[identity]
	if timesMs[sanitizeText(service)] = nowMs; len(timesMs) > maxDeniedServiceCount {
		delete(timesMs, slices.MinFunc(slices.Collect(maps.Keys(timesMs)), func(a, b string) int { return cmp.Compare(timesMs[a], timesMs[b]) }))
	}
}

// ListDeniedServices is sorted.
func (t *Table) ListDeniedServices(identity string) []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Sorted(maps.Keys(t.denials[identity]))
}

// Host is a bind that had no committed record when a router announced it. Without
// quorum it gets none, and would leave no trace when it ends.
type Host struct {
	Service  ids.Service
	Identity ids.Identity
	Router   ids.Router
}

// RecordHosts remembers the Hosts in a report of router.
func (t *Table) RecordHosts(snapshot *store.Snapshot, router ids.Router, report *wirev1.PresenceReport) {
	nowMs := t.readTimeMs()
	for _, announced := range report.Terminators {
		host := Host{ids.Service(announced.ServiceId), ids.Identity(announced.HostId), router}
		if !announced.Online || !snapshot.CanBind(host.Identity, host.Service) || snapshot.HasTerminatorRecord(host.Service, host.Identity, router, announced.Instance) {
			continue
		}
		t.mutex.Lock()
		if len(t.hosts) < maxHostCount {
			t.hosts[host] = nowMs
		}
		t.mutex.Unlock()
	}
}

// ListHosts returns the Hosts in no particular order.
func (t *Table) ListHosts() []Host {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.hosts))
}

func (t *Table) deleteExpired() {
	minTimeMs := t.readTimeMs() - retention.Milliseconds()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusals, func(_ ids.Identity, refusal Refusal) bool { return refusal.TimeMs < minTimeMs })
	maps.DeleteFunc(t.mismatches, func(_ ids.Router, refusal Refusal) bool { return refusal.TimeMs < minTimeMs })
	maps.DeleteFunc(t.denials, func(_ string, timesMs map[string]int64) bool {
		maps.DeleteFunc(timesMs, func(_ string, timeMs int64) bool { return timeMs < minTimeMs })
		return len(timesMs) == 0
	})
	maps.DeleteFunc(t.hosts, func(_ Host, timeMs int64) bool { return timeMs < minTimeMs })
}
