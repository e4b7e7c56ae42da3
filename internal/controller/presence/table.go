// Package presence remembers which devices routers report as connected, and when
// the others were last seen. Every controller keeps its own table, so none of it needs quorum.
package presence

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// identitySlack is how many identities a router may know that this controller has not applied yet.
	identitySlack = 1 << 20
	// usualAttachmentCount sizes the buffers that stay on the stack.
	usualAttachmentCount = 4
	maxTextLength        = 128
)

// Table is safe for concurrent use. Every time is cluster time.
type Table struct {
	readTimeMs func() int64

	// mutex is a leaf. No holder scans all devices.
	mutex sync.RWMutex
	// The first attachment of an identity is stored in the map itself, or the garbage collector would mark millions of slices.
	firstAttachments map[ids.Identity]attachment
	otherAttachments map[ids.Identity][]attachment
	// feeds holds each router's newest feed.
	feeds    map[ids.Router]*feed
	refusals map[Holder]Refusal
	hosts    map[Host]int64
	// lastHosts has one Host of each addressable service.
	lastHosts map[ids.Service]Host
	// denials holds the names of the services that an identity was last denied, oldest first, by its name.
	denials map[string][]Refusal
	// startedAtMs is when the records begin, or 0 before the first report.
	startedAtMs int64
	isChanged   atomic.Bool

	// certificateMutex is a leaf. Reports do not take it, so a save may hold it for a whole copy.
	certificateMutex sync.RWMutex
	// certificateExpiriesMs holds the end of the newest certificate that this controller has issued to a
	// Holder, or has accepted from it. Those that devices present to routers are in their attachments.
	certificateExpiriesMs map[Holder]int64
	presentedRoots        map[Holder]PresentedRoot
}

// NewTable returns an empty Table.
func NewTable(readTimeMs func() int64) *Table {
	return &Table{
		readTimeMs: readTimeMs, firstAttachments: map[ids.Identity]attachment{}, otherAttachments: map[ids.Identity][]attachment{}, feeds: map[ids.Router]*feed{},
		refusals: map[Holder]Refusal{}, hosts: map[Host]int64{}, lastHosts: map[ids.Service]Host{},
		denials: map[string][]Refusal{}, certificateExpiriesMs: map[Holder]int64{},
		presentedRoots: map[Holder]PresentedRoot{},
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
	delete(t.refusals, Holder{pki.RoleRouter, uint32(router)})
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
		t.putAttachment(ids.Identity(state.IdentityId), nowMs, state.SourceAddress, attachment{
			feed: current, keyPrefix: state.KeyPrefix, isOnline: state.Online, reportedAtMs: nowMs, version: unique.Make(sanitizeText(state.Version)),
			certificateExpiryMs: state.CertificateExpiryMs, sessionExpiryMs: state.SessionExpiryMs, lastSeenMs: min(cmp.Or(max(state.LastSeenMs, 0), nowMs), nowMs),
			rootID: pki.RootID(state.RootId),
		})
	}
}

func sanitizeText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "\uFFFD")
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
	// RootIDs names the roots of the certificates at Routers, where those have reported one.
	RootIDs []pki.RootID
	// HasOtherKey means that a key which is no longer enrolled was seen later.
	HasOtherKey bool
}

// ReadDevice reuses the slices of device. A device is online only at a router for which isAlive holds.
func (t *Table) ReadDevice(device *Device, identity *store.Identity, nowMs int64, isAlive func(ids.Router) bool) {
	*device = Device{Routers: device.Routers[:0], RootIDs: device.RootIDs[:0]}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	attachments := t.appendAttachments(make([]attachment, 0, usualAttachmentCount), identity.ID)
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
			device.addAttachment(found)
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
	device.SourceAddress = newest.formatAddress()
	device.Version = newest.version.Value()
	device.IsStale = newest.isHeld() && newest.feed.endedAtMs != 0
	if !device.IsOnline {
		device.addAttachment(newest)
	}
}

func (d *Device) addAttachment(added *attachment) {
	d.Routers = append(d.Routers, added.feed.router)
	if added.rootID != 0 {
		d.RootIDs = append(d.RootIDs, added.rootID)
	}
}
