package presence

import (
	"maps"
	"slices"
	"strings"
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

// Refusal says why a Holder was refused although the configuration permits it. For an identity the cause is a certificate,
// a signature or an ID token. For a router, Message is the protocol that it speaks, and its next report ends the Refusal.
type Refusal struct {
	TimeMs  int64
	Message string
}

// RecordRefusal replaces the last Refusal of holder.
func (t *Table) RecordRefusal(holder Holder, message string) {
	refusal := Refusal{t.readTimeMs(), strings.ToValidUTF8(message, "\uFFFD")}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusals[holder] = refusal
}

// FindRefusal returns the zero Refusal if there is none.
func (t *Table) FindRefusal(holder Holder) Refusal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.refusals[holder]
}

// RecordDenial remembers that the named identity was denied service. At the limit it forgets the oldest denial.
func (t *Table) RecordDenial(identity, service string) {
	denial := Refusal{t.readTimeMs(), sanitizeText(service)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	others := slices.DeleteFunc(t.denials[identity], func(other Refusal) bool { return other.Message == denial.Message })
	t.denials[identity] = append(others[max(0, len(others)+1-maxDeniedServiceCount):], denial)
}

// ListDeniedServices is sorted.
func (t *Table) ListDeniedServices(identity string) (services []string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, denial := range t.denials[identity] {
		services = append(services, denial.Message)
	}
	return slices.Sorted(slices.Values(services))
}

// Host is a bind that had no committed record when a router announced it. Without
// quorum it gets none, and would leave no trace when it ends.
type Host struct {
	Service  ids.Service
	Identity ids.Identity
	Router   ids.Router
}

// RecordHosts remembers the Hosts in a report of router. An addressable service has too many, so only its last is kept.
func (t *Table) RecordHosts(snapshot *store.Snapshot, router ids.Router, report *wirev1.PresenceReport) {
	nowMs := t.readTimeMs()
	for _, announced := range report.Terminators {
		host := Host{ids.Service(announced.ServiceId), ids.Identity(announced.HostId), router}
		if snapshot.Service(host.Service).GetAddressable() {
			if snapshot.CanBind(host.Identity, host.Service) {
				t.mutex.Lock()
				t.lastHosts[host.Service] = host
				t.mutex.Unlock()
				t.isChanged.Store(true)
			}
			continue
		}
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

// ListHosts returns the cluster time of the last announcement of each Host.
func (t *Table) ListHosts() map[Host]int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return maps.Clone(t.hosts)
}

// FindLastHost returns the last announced host of an addressable service, or the zero Host.
func (t *Table) FindLastHost(service ids.Service) Host {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.lastHosts[service]
}

func (t *Table) deleteExpired() {
	minTimeMs := t.readTimeMs() - retention.Milliseconds()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for identity, denials := range t.denials {
		t.denials[identity] = slices.DeleteFunc(denials, func(denial Refusal) bool { return denial.TimeMs < minTimeMs })
	}
	maps.DeleteFunc(t.denials, func(_ string, denials []Refusal) bool { return len(denials) == 0 })
	maps.DeleteFunc(t.refusals, func(_ Holder, refusal Refusal) bool { return refusal.TimeMs < minTimeMs })
	maps.DeleteFunc(t.hosts, func(_ Host, timeMs int64) bool { return timeMs < minTimeMs })
}
