// Package edge serves the devices that are connected to a router. It relays
// their requests to the controllers, and holds no authority of its own. It is sans-I/O.
package edge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxConnectionCount is the limit for one key at one router. A key that its
	// identity no longer has must not exhaust the limit of its successor.
	maxConnectionCount = 256
	maxDeviceBatchSize = 4096
	// announcementBatchSize is the number of Welcomes between two passes over the input.
	announcementBatchSize = 64
	// presenceDelay is how long a connect or a disconnect waits for others, and for the device's version and login, to share a report.
	presenceDelay = 100 * time.Millisecond
)

// account is what the connections of one key share.
type account struct {
	// devices is in order of connection.
	devices []*Device
	// refusal is a controller's last OVERLOADED for the key, which the router repeats until retryAt.
	refusal *apiv1.Error
	retryAt clock.Instant
}

// Server owns the device connections.
type Server struct {
	*machine.Environment
	pool    *controllers.Pool
	links   *link.Table
	ingress *ingress.Ingress
	egress  *egress.Egress

	devices ordered.Map[*Device, *Device]
	// accounts is keyed by token.KeyPrefix.
	accounts map[uint64]*account
	// unreported holds, for each key, the connection whose state reportTimer or the next heartbeat sends.
	unreported  ordered.Map[uint64, *Device]
	reportTimer clock.Timer
	grants      *fairtable.Table[ids.Identity, ids.Binding, retainedGrant]
	// localBindings holds the keys of grants by their names, or is nil.
	localBindings map[listenerName][]ids.Binding
	// announced is what every device that must know it has been told.
	announced *wirev1.Welcome
	// uninformed holds the devices that wait for an announcement. isAnnouncing says that sendAnnouncements is due.
	uninformed   ordered.Map[*Device, *Device]
	isAnnouncing bool
	// catalogIndex is the controllers' as of announced.
	catalogIndex uint64
}

// NewServer returns a Server with no connections.
func NewServer(environment *machine.Environment, pool *controllers.Pool, links *link.Table, dialers *ingress.Ingress, hosts *egress.Egress) *Server {
	s := &Server{Environment: environment, pool: pool, links: links, ingress: dialers, egress: hosts, accounts: map[uint64]*account{}, announced: &wirev1.Welcome{}}
	s.reportTimer.Fire = s.reportChanges
	s.pool.RunAtHeartbeat(s.sweepDevices)
	s.grants = fairtable.New[ids.Identity, ids.Binding, retainedGrant](egress.MaxTerminatorCount)
	s.pool.RunAtHeartbeat(s.sweepGrants)
	s.pool.RunAtHeartbeat(func(clock.Instant) { s.localBindings = nil })
	return s
}

// Len returns the number of connections, without those that only ask whether the router still drains.
func (s *Server) Len() int {
	if !s.pool.Config().GetDraining() {
		return s.devices.Len()
	}
	return len(s.devices.Select(func(d *Device) bool { return d.host != nil || d.client.SessionExpiryMs() != 0 }))
}

// Add serves a connection whose other end has proved the key of identity.
func (s *Server) Add(now clock.Instant, identity *wirev1.Device, name, sourceAddress string, conn protocol.Conn) (*Device, error) {
	keyPrefix := token.KeyPrefix(identity.PublicKey)
	shared := s.accounts[keyPrefix]
	switch {
	case s.pool.IsRemoved():
		return nil, errors.New("the cluster has removed this router")
	case shared == nil:
		shared = new(account)
		s.accounts[keyPrefix] = shared
	case len(shared.devices) >= maxConnectionCount:
		return nil, fmt.Errorf("identity_id=%d has too many connections: limit=%d", identity.IdentityId, maxConnectionCount)
	}
	s.pool.AddIdentity(now, ids.Identity(identity.IdentityId), name)
	added := &Device{server: s, conn: conn, identity: identity, keyPrefix: keyPrefix, account: shared, sourceAddress: sourceAddress, keepalive: protocol.DeviceKeepalive}
	added.client = s.ingress.Attach(conn, identity, sourceAddress, added.checkRequest)
	added.client.OnSessionChange = added.announceSession
	shared.devices = append(shared.devices, added)
	s.devices.Set(added, added)
	s.unreported.Set(keyPrefix, added)
	s.Timers.ScheduleBy(&s.reportTimer, now.Add(presenceDelay))
	added.sendLoad(now)
	added.sendWelcome(0, s.newWelcome())
	return added, nil
}

// Remove closes a connection and what it holds. wasClosedByPeer says that the device closed or reset it. It is idempotent.
func (s *Server) Remove(now clock.Instant, device *Device, wasClosedByPeer bool) {
	if device.isRemoved {
		return
	}
	device.isRemoved = true
	device.conn.Close()
	resumeTimeout := max(protocol.ResumeTimeout-now.Sub(device.conn.LastReceived()), protocol.HeartbeatInterval)
	if wasClosedByPeer {
		// A middlebox may have reset it, and the device may then wait for a saturated router.
		resumeTimeout = protocol.ResumeTimeout
	}
	device.client.Detach(now, resumeTimeout)
	if device.host != nil {
		s.egress.Detach(now, device.host, wasClosedByPeer)
	}
	s.devices.Delete(device)
	s.uninformed.Delete(device)
	s.pool.RemoveIdentity(ids.Identity(device.identity.IdentityId))
	s.Timers.ScheduleBy(&s.reportTimer, now.Add(presenceDelay))
	shared := device.account
	shared.devices = slices.DeleteFunc(shared.devices, func(other *Device) bool { return other == device })
	if count := len(shared.devices); count > 0 {
		s.unreported.Set(device.keyPrefix, shared.devices[count-1])
	} else {
		s.unreported.Set(device.keyPrefix, device)
		delete(s.accounts, device.keyPrefix)
	}
}

// RemoveAll closes every connection.
func (s *Server) RemoveAll(now clock.Instant) {
	for _, device := range s.devices.CloneValues() {
		s.Remove(now, device, false)
	}
}

func (s *Server) newWelcome() *wirev1.Welcome {
	welcome, _ := s.pool.Summarize()
	welcome.Draining = s.pool.Config().GetDraining()
	welcome.IsIsolated, welcome.HasLostMostLinks = s.links.IsIsolated(), s.links.HasLostMostLinks()
	welcome.LinkedNeighborIds = s.links.ListNeighbors(true)
	welcome.EndsFinalCircuits = true
	welcome.DelayMs, welcome.IsLate = s.DelayMs, s.IsLate
	welcome.MaxKeepaliveMs = uint32(protocol.MaxKeepalive.Milliseconds())
	welcome.RequiredRootId = uint64(s.identifyRequiredRoot())
	return welcome
}

func (s *Server) identifyRequiredRoot() pki.RootID {
	return pki.IdentifyRequiredRoot(s.pool.Config().GetRoots())
}

// sendWelcome sets the fields of welcome that differ between connections.
func (d *Device) sendWelcome(requestID uint64, welcome *wirev1.Welcome) {
	d.server.uninformed.Delete(d)
	d.hasAnnouncedSession = d.client.HasSession()
	d.announcedGrantIndex, d.mayHaveLostAccess = d.client.GrantIndex(), false
	welcome.HasSession, welcome.GrantIndex = new(d.hasAnnouncedSession), d.announcedGrantIndex
	d.reply(requestID, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Welcome{Welcome: welcome}}, nil)
}

// needsViewIndex reports whether the device must hear that some view has changed. The identities of a fleet are edited all the time,
// so an idle device hears only of its own: of a loss here, and of a gain through announceSession. Its next ping covers any other case.
func (d *Device) needsViewIndex(hasNewCatalog bool) bool {
	return d.isWatching && (hasNewCatalog || d.mayHaveLostAccess || !d.isIdle())
}

// recordLosses marks the devices whose views changes may have narrowed.
func (s *Server) recordLosses(changes *wirev1.Changes) {
	for _, device := range s.devices.Values() {
		if device.isWatching && controllers.MayRevoke(changes, controllers.ContainsID(changes.Identities, device.identity.IdentityId), 0) {
			device.mayHaveLostAccess = true
		}
	}
}

// announceSession reports a new grant, and a session, for which a device waits before it leaves a working router.
func (d *Device) announceSession() {
	if !d.hasAnnouncedSession && d.client.HasSession() || d.client.GrantIndex() > d.announcedGrantIndex {
		d.sendWelcome(0, d.server.newWelcome())
	}
}

// Announce tells every device of the first beacon, of a controller's return, of new signing keys, of draining, of lost links and of slowness, and those that watch of a new view index.
func (s *Server) Announce() {
	welcome := s.newWelcome()
	// A device does not start to use a router that it believes to have no controller.
	hasGainedController := welcome.HasController && (!s.announced.HasController || s.announced.IsLoginLeaseExpired && !welcome.IsLoginLeaseExpired)
	hasNewKeys := welcome.KeySet.GetIndex() > s.announced.KeySet.GetIndex() && !bytes.Equal(welcome.KeySet.HashPrefix, s.announced.KeySet.GetHashPrefix())
	hasOtherConnectivity := welcome.IsIsolated != s.announced.IsIsolated || welcome.HasLostMostLinks != s.announced.HasLostMostLinks || welcome.DelayMs != s.announced.DelayMs
	concernsAll := hasGainedController || hasNewKeys || welcome.Draining != s.announced.Draining || welcome.Beacon != nil && s.announced.Beacon == nil ||
		hasOtherConnectivity
	s.announced.HasController, s.announced.IsLoginLeaseExpired = welcome.HasController, welcome.IsLoginLeaseExpired
	if !concernsAll && welcome.ViewIndex <= s.announced.ViewIndex {
		return
	}
	catalogIndex := s.pool.FindCatalogIndex()
	hasNewCatalog := catalogIndex > s.catalogIndex
	s.announced, s.catalogIndex = welcome, catalogIndex
	for _, device := range s.devices.Values() {
		if concernsAll || device.needsViewIndex(hasNewCatalog) {
			s.uninformed.Set(device, device)
		}
	}
	if !s.isAnnouncing {
		s.sendAnnouncements(0)
	}
}

// sendAnnouncements sends a batch of Welcomes, and the next after the input. Each costs a write, so
// all at once would stop a large ingress for as long as its lateness, which they may announce, has lasted.
func (s *Server) sendAnnouncements(clock.Instant) {
	welcome := s.newWelcome()
	for count := 0; s.uninformed.Len() > 0 && (count < announcementBatchSize || s.AfterInput == nil); count++ {
		s.uninformed.Values()[s.uninformed.Len()-1].sendWelcome(0, welcome)
	}
	if s.isAnnouncing = s.uninformed.Len() > 0; s.isAnnouncing {
		s.AfterInput(s.sendAnnouncements)
	}
}

// sweepDevices closes silent connections, and reports the changes of presence.
func (s *Server) sweepDevices(now clock.Instant) {
	for _, device := range s.devices.CloneValues() {
		dueAt := device.conn.LastReceived().Add(device.keepalive)
		if now.Sub(dueAt) > protocol.KeepaliveGrace {
			s.Remove(now, device, false)
		} else if device.client.SessionExpiryMs() != device.reportedExpiryMs {
			s.unreported.Set(device.keyPrefix, device)
		}
	}
	s.reportChanges(now)
}

func (s *Server) reportChanges(now clock.Instant) {
	s.Timers.Cancel(&s.reportTimer)
	for _, device := range s.unreported.Values() {
		device.reportedExpiryMs = device.client.SessionExpiryMs()
	}
	s.sendReports(now, s.unreported.Values(), false, s.pool.Broadcast)
	s.unreported = ordered.Map[uint64, *Device]{}
}

// ReportDevices sends every connected device to a controller that has just connected.
func (s *Server) ReportDevices(now clock.Instant, session *controllers.Session) {
	s.sendReports(now, s.devices.Values(), true, session.Send)
}

// sendReports sends devices in batches. With isFull the first, which may be empty, replaces what the controller knows.
func (s *Server) sendReports(now clock.Instant, devices []*Device, isFull bool, send func(protocol.Flags, *wirev1.RouterMessage)) {
	for nowMs := s.pool.ClusterTimeMs(); isFull || len(devices) > 0; isFull = false {
		report := &wirev1.DeviceReport{Full: isFull}
		for _, device := range devices[:min(len(devices), maxDeviceBatchSize)] {
			report.Devices = append(report.Devices, &wirev1.DeviceState{
				IdentityId: device.identity.IdentityId, KeyPrefix: device.keyPrefix, Online: !device.isRemoved,
				SourceAddress: device.sourceAddress, Version: device.version, SessionExpiryMs: device.client.SessionExpiryMs(),
				LastSeenMs: max(0, nowMs-now.Sub(device.conn.LastReceived()).Milliseconds()), CertificateExpiryMs: device.identity.CertificateExpiryMs,
				RootId: uint64(device.selectReportedRootID(s.identifyRequiredRoot())),
			})
		}
		devices = devices[len(report.Devices):]
		send(0, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Devices{Devices: report}})
	}
}
