// Package presence remembers which devices routers report as connected, and when
// the others were last seen. Every controller keeps its own table, so none of it needs quorum.
package presence

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// identitySlack is how many identities a router may know that this controller has not applied yet.
	identitySlack = 1 << 20
	// maxAttachmentCount bounds the routers and keys that are remembered for one identity.
	maxAttachmentCount = 16
	// usualAttachmentCount sizes the buffers that stay on the stack.
	usualAttachmentCount = 4
	maxTextLength        = 128
)

// feed is the reports of one control connection, from its full report on.
type feed struct {
	router ids.Router
	// endedAtMs is when the connection was last heard, or 0 while it lasts.
	endedAtMs int64
	// isReplaced means that a later full report has listed the router's devices again.
	isReplaced bool
}

// attachment is the last report of one key at one router.
type attachment struct {
	feed                        *feed
	keyPrefix                   uint64
	sourceAddress               address
	version                     unique.Handle[string]
	sessionExpiryMs, lastSeenMs int64
	reportedAtMs                int64
	certificateExpiryMs         int64
	isOnline                    bool
}

// isHeld reports whether no report has contradicted that the device is connected.
func (a *attachment) isHeld() bool { return a.isOnline && !a.feed.isReplaced }

// readTimes returns when the device was last seen, and the time of that knowledge.
func (a *attachment) readTimes(nowMs int64) (lastSeenMs, observedMs int64) {
	if !a.isOnline {
		return a.lastSeenMs, a.reportedAtMs
	}
	heardMs := max(cmp.Or(a.feed.endedAtMs, nowMs), a.lastSeenMs)
	return heardMs, heardMs
}

// Table is safe for concurrent use. Every time is cluster time.
type Table struct {
	readTimeMs func() int64

	// mutex is a leaf. No holder scans all devices.
	mutex   sync.RWMutex
	devices attachmentLists
	// feeds holds each router's newest feed.
	feeds    map[ids.Router]*feed
	refusals map[ids.Identity]Refusal
	hosts    map[Host]int64
	// denials holds when an identity was last denied a service, by their names.
	denials map[string]map[string]int64
	// mismatches holds the routers that were refused for their protocol version, and have not reported since.
	mismatches map[ids.Router]Refusal
	// startedAtMs is when the records begin, or 0 before the first report.
	startedAtMs int64
	isChanged   atomic.Bool

	certificates certificateTable
}

// NewTable returns an empty Table.
func NewTable(readTimeMs func() int64) *Table {
	return &Table{
		readTimeMs: readTimeMs, devices: attachmentLists{indexes: map[ids.Identity]int32{}},
		feeds: map[ids.Router]*feed{}, refusals: map[ids.Identity]Refusal{}, hosts: map[Host]int64{},
		mismatches: map[ids.Router]Refusal{}, denials: map[string]map[string]int64{}, certificates: certificateTable{expiriesMs: map[Holder]int64{}},
	}
}

// ApplyReport records a report of router. snapshot bounds the identity IDs.
func (t *Table) ApplyReport(snapshot *store.Snapshot, router ids.Router, report *wirev1.DeviceReport) {
	nowMs := t.readTimeMs()
	lastID := snapshot.LastID(apiv1.Kind_KIND_IDENTITY)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAtMs = cmp.Or(t.startedAtMs, nowMs)
	t.isChanged.Store(true)
	delete(t.mismatches, router)
	current := t.feeds[router]
	if current != nil && report.Full {
		current.isReplaced = true
		current.endedAtMs = cmp.Or(current.endedAtMs, nowMs)
	}
	if current == nil || report.Full {
		current = &feed{router: router}
		t.feeds[router] = current
	}
	for _, state := range report.Devices {
		_, exists := snapshot.Identity(ids.Identity(state.IdentityId))
		if mayBeNew := state.IdentityId > lastID && state.IdentityId-lastID <= identitySlack; !exists && !mayBeNew {
			continue
		}
		t.putAttachment(ids.Identity(state.IdentityId), nowMs, attachment{
			feed: current, keyPrefix: state.KeyPrefix, isOnline: state.Online, reportedAtMs: nowMs,
			sourceAddress: newAddress(state.SourceAddress), version: unique.Make(sanitizeText(state.Version)),
			certificateExpiryMs: state.CertificateExpiryMs, sessionExpiryMs: state.SessionExpiryMs, lastSeenMs: min(cmp.Or(max(state.LastSeenMs, 0), nowMs), nowMs),
		})
	}
}

func sanitizeText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "\uFFFD")
}

// putAttachment keeps, for each key, the attachments that are held and the newest other one.
func (t *Table) putAttachment(id ids.Identity, nowMs int64, added attachment) {
	attachments := slices.DeleteFunc(append(make([]attachment, 0, usualAttachmentCount), t.devices.find(id)...), func(other attachment) bool {
		return other.keyPrefix == added.keyPrefix && other.feed.router == added.feed.router
	})
	attachments = append(attachments, added)
	slices.SortStableFunc(attachments, func(a, b attachment) int {
		firstMs, _ := a.readTimes(nowMs)
		secondMs, _ := b.readTimes(nowMs)
		return cmp.Compare(secondMs, firstMs)
	})
	hasEnded := false
	attachments = slices.DeleteFunc(attachments, func(other attachment) bool {
		if other.keyPrefix != added.keyPrefix || other.isHeld() {
			return false
		}
		isSuperseded := hasEnded
		hasEnded = true
		return isSuperseded
	})
	t.devices.replace(id, attachments[:min(len(attachments), maxAttachmentCount)])
}

// EndFeed records that router's control connection has ended, and was last heard silenceMs ago.
func (t *Table) EndFeed(router ids.Router, silenceMs int64) {
	nowMs := t.readTimeMs()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.feeds[router]; current != nil && current.endedAtMs == 0 {
		current.endedAtMs = nowMs - silenceMs
		t.isChanged.Store(true)
	}
}

// ReadRouterSeenMs returns when the controller last heard router, or 0.
func (t *Table) ReadRouterSeenMs(router ids.Router, nowMs int64) int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if current := t.feeds[router]; current != nil {
		return cmp.Or(current.endedAtMs, nowMs)
	}
	return 0
}

// StartedAtMs returns when the records begin, or 0 if there is none.
func (t *Table) StartedAtMs() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.startedAtMs
}

// Device is the presence of an identity's enrolled key. Its fields are those of apiv1.DeviceStatus.
type Device struct {
	IsOnline, IsStale                       bool
	Routers                                 []ids.Router
	SourceAddress, Version                  string
	LastSeenMs, ObservedMs, SessionExpiryMs int64
	// CertificateExpiryMs is the latest that a router has reported, or 0.
	CertificateExpiryMs int64
	// HasOtherKey means that a key which is no longer enrolled was seen later.
	HasOtherKey bool
}

// ReadDevice reuses the Routers of device. A device is online only at a router for which isAlive holds.
func (t *Table) ReadDevice(device *Device, identity *store.Identity, nowMs int64, isAlive func(ids.Router) bool) {
	*device = Device{Routers: device.Routers[:0]}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	attachments := t.devices.find(identity.ID)
	var (
		newest         *attachment
		otherKeySeenMs int64
	)
	for index := range attachments {
		found := &attachments[index]
		lastSeenMs, observedMs := found.readTimes(nowMs)
		if !identity.Enrolled || found.keyPrefix != identity.KeyPrefix() {
			otherKeySeenMs = max(otherKeySeenMs, lastSeenMs)
			continue
		}
		isOnline := found.isHeld() && isAlive(found.feed.router)
		if isOnline {
			device.Routers = append(device.Routers, found.feed.router)
		}
		device.SessionExpiryMs = max(device.SessionExpiryMs, found.sessionExpiryMs)
		device.CertificateExpiryMs = max(device.CertificateExpiryMs, found.certificateExpiryMs)
		device.ObservedMs = max(device.ObservedMs, observedMs)
		isFirstOnline := isOnline && !device.IsOnline
		if newest == nil || isFirstOnline || isOnline == device.IsOnline && lastSeenMs > device.LastSeenMs {
			newest = found
			device.IsOnline = isOnline
			device.LastSeenMs = lastSeenMs
		}
	}
	device.HasOtherKey = otherKeySeenMs > device.LastSeenMs
	if newest == nil {
		return
	}
	device.SourceAddress = newest.sourceAddress.String()
	device.Version = newest.version.Value()
	device.IsStale = newest.isHeld() && newest.feed.endedAtMs != 0
	if !device.IsOnline {
		device.Routers = append(device.Routers, newest.feed.router)
	}
}
