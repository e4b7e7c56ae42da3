package client

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// A controller is asked directly every 1 to 24 hours, because a router cannot vouch for roots.
	maxDirectoryAge = 24 * time.Hour
	// maxSearchInterval is the longest time between two lookups of a device that knows only one permitted router.
	maxSearchInterval = 10 * time.Minute
	// maxControllerCount bounds the addresses that routers can add.
	maxControllerCount = 32
	// maxKeptRouterCount bounds the known routers that a search keeps although its answer omits them.
	maxKeptRouterCount = 64
	// A connection that presented a superseded certificate is replaced at a
	// random time within reconnectWindow before that certificate expires.
	reconnectWindow = 24 * time.Hour
	// rotationSpread is the time over which the devices that hear of a new root together renew.
	rotationSpread = 4 * time.Minute
	// minSavePollInterval is the first delay before the device checks whether a renewed certificate is saved.
	minSavePollInterval = 20 * time.Millisecond
)

// directory keeps the addresses in the credentials current. It asks through the
// ingress when that announces a change, and a controller when no router helps.
type directory struct {
	// digest is the last one announced, and lookedUpDigest the last that the credentials reflect.
	digest, lookedUpDigest uint64
	lookup                 retry
	// searchAt is when the device next asks for other routers, or 0.
	searchAt clock.Instant
	// lookedUpAt is when the last answered lookup was sent, or 0.
	lookedUpAt clock.Instant
	// relayedIndex is that of the last directory that a router has relayed.
	relayedIndex uint64

	// fetchAt is the next periodic fetch on Config.Clock.
	fetchAt clock.Instant
	fetch   retry
	// fetchedNames holds the names that the last fetch asked for, at fetchedAt.
	fetchedNames []string
	fetchedAt    clock.Instant
}

// ReplaceKey takes the credentials of a new enrollment of the same identity. It ends the session, the bindings and the connections of the former key.
func (m *Machine) ReplaceKey(now clock.Instant, enrolled *pki.Credentials) {
	if m.isClosed {
		return
	}
	m.config.Logger.Info("loaded the key of a new enrollment from the identity file")
	m.replaceCredentials(enrolled)
	m.renewal = renewal{savedRootID: enrolled.ReadRootID(), retry: retry{isPending: m.renewal.retry.isPending}}
	m.renewal.adoptCertificate(enrolled)
	m.session.discardToken(m, now, m.session.serial)
	for _, l := range m.listeners.CloneValues() {
		l.replaceEndpoint(now, apierror.New(apierror.Unauthenticated, "a new enrollment has replaced the identity's key"))
	}
	for _, a := range slices.Clone(m.selection.attachments) {
		a.disconnect(now, nil)
	}
	m.session.retry.reset()
	m.reconcile(now)
}

func (m *Machine) replaceCredentials(updated *pki.Credentials) {
	m.credentials.Store(updated)
	m.output.SaveCredentials(updated)
}

func (d *directory) observeDigest(m *Machine, now clock.Instant, digest uint64) {
	if d.digest == 0 && !m.config.IsSaved {
		d.lookedUpDigest = digest
	} else if d.digest == d.lookedUpDigest && digest != d.digest {
		d.postponeLookup(m, now)
	}
	d.digest = cmp.Or(digest, d.digest)
}

// postponeLookup spreads the devices that learn of a changed address together, as a backoff would.
func (d *directory) postponeLookup(m *Machine, now clock.Instant) {
	d.lookup.backgroundAt = now.Add(m.drawDuration(maxRetryDelay, 0.1, 1))
}

// scheduleSearch follows a new refusal of a router, since the policy edit may have permitted another. One edit may concern every device.
func (d *directory) scheduleSearch(m *Machine, now clock.Instant) {
	d.searchAt = now.Add(m.drawDuration(maxRetryDelay, 0.1, 1))
}

func (d *directory) postponeFetch(m *Machine) {
	d.fetchAt = m.config.Clock.Now().Add(m.drawDuration(maxDirectoryAge, 1.0/24, 1))
}

func (d *directory) reconcile(m *Machine, now clock.Instant) {
	s := &m.selection
	names := s.listNames()
	if digest := d.digest; s.ingress != nil && (digest != d.lookedUpDigest || d.needsOtherRouter(m, now)) && d.lookup.isDue(m, now, false) {
		message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: &wirev1.LookupRequest{Directory: true, Routers: names}}}
		searchAt, sentAt := d.searchAt, now
		isSearch := searchAt != 0 && digest == d.lookedUpDigest
		s.ingress.sendRequest(now, &d.lookup, message, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
			relayed := new(apiv1.Directory)
			if err == nil {
				err = proto.Unmarshal(reply.GetLookup().GetView(), relayed)
			}
			d.lookup.record(m, now, err)
			if err == nil {
				d.lookedUpDigest = digest
				d.postponeLookup(m, now)
				if d.searchAt == searchAt {
					d.searchAt = 0
				}
				keepWorkingAddresses(m, relayed, reply.GetLookup().GetUnheardRouters())
				d.applyRelayed(m, relayed, isSearch)
				d.recordListing(m, sentAt, relayed)
			}
		})
	}
	lacksAddress := slices.ContainsFunc(names, func(name string) bool { return s.findRouter(name) == nil })
	hasUsefulRouter := slices.ContainsFunc(s.routers, func(r *router) bool {
		return r.isCandidate() && (r.attachment == nil || r.attachment.state != stateConnecting || r.attachment.isExpected(now))
	})
	if (m.config.Clock.Now() >= d.fetchAt || lacksAddress || !hasUsefulRouter) && d.fetch.isDue(m, now, !slices.Equal(names, d.fetchedNames)) {
		d.postponeFetch(m)
		d.fetch.isPending = true
		d.fetchedNames, d.fetchedAt = names, now
		m.output.FetchDirectory(names)
	}
}

// needsOtherRouter reports whether the device is held at a draining router, has been refused by a router, or has long had no standby.
// A policy may have permitted another router, which changes no digest.
func (d *directory) needsOtherRouter(m *Machine, now clock.Instant) bool {
	if m.selection.findAttachment(func(a *Attachment) bool { return a.welcome.GetDraining() && a.isInUse() }) != nil {
		return true
	}
	refusedCount := countFunc(m.selection.routers, func(r *router) bool {
		return now < r.forbiddenUntil || d.omitsRouter(r) || r.attachment != nil && r.attachment.isSessionRefused
	})
	if d.searchAt == 0 && len(m.Credentials().Routers)-refusedCount <= 1 {
		d.searchAt = now.Add(m.drawDuration(maxSearchInterval, 0.5, 1))
	}
	return d.searchAt != 0 && m.pollDeadline(now, d.searchAt)
}

// recordListing records which routers the answer to the lookup of sentAt lists.
func (d *directory) recordListing(m *Machine, sentAt clock.Instant, relayed *apiv1.Directory) {
	d.lookedUpAt = sentAt
	for _, listed := range relayed.Routers {
		if r := m.selection.findRouter(listed.Name); r != nil {
			r.listedAt = sentAt
		}
	}
}

// omitsRouter reports whether the last answered lookup did not list r, which policy then probably forbids.
func (d *directory) omitsRouter(r *router) bool { return r.listedAt < d.lookedUpAt }

// keepWorkingAddresses replaces in relayed the address of each unheard router to which the device is connected.
func keepWorkingAddresses(m *Machine, relayed *apiv1.Directory, unheard []string) {
	for _, listed := range relayed.Routers {
		connected := m.selection.findAttachment(func(a *Attachment) bool { return a.router.Name == listed.Name && a.isReady() })
		if connected != nil && slices.Contains(unheard, listed.Name) {
			listed.Address = connected.router.Address
		}
	}
}

// applyRelayed takes only addresses from a router, and drops no controller's,
// so that a compromised router can neither add a root nor strand the device.
// A controller is then asked directly for whatever else differs.
// A search removes no router: policy may permit it again, which only another attempt shows in time.
func (d *directory) applyRelayed(m *Machine, relayed *apiv1.Directory, isSearch bool) {
	d.relayedIndex = relayed.Index
	held := m.Credentials()
	updated := *held
	for _, address := range relayed.Controllers {
		if !slices.Contains(updated.Controllers, address) && len(updated.Controllers) < maxControllerCount {
			updated.Controllers = append(slices.Clip(updated.Controllers), address)
		}
	}
	var routers []pki.RouterAddress
	for _, entry := range relayed.Routers {
		routers = append(routers, pki.RouterAddress{Name: entry.Name, Address: entry.Address})
	}
	routers = append(routers, selectAddresses(held.Routers, relayed.UnknownRouters)...)
	if isSearch && len(held.Routers) <= maxKeptRouterCount {
		routers = append(routers, held.Routers...)
	}
	hasNewRoots := len(pki.MergeDER(held.Roots, relayed.Roots)) > len(held.Roots)
	hasNewRevocations := len(pki.MergeDER(held.RevokedIssuers, relayed.RevokedIssuers)) > len(held.RevokedIssuers)
	hasRemovedControllers := len(updated.Controllers) > len(relayed.Controllers)
	mayEndRevocations := len(held.RevokedIssuers) > 0 && ids.GetClusterEpoch(relayed.Index) > held.RevocationEpoch
	if hasNewRoots || hasNewRevocations || mayEndRevocations || hasRemovedControllers {
		d.fetchAt = 0
	}
	d.applyRouters(m, &updated, routers)
}

// HandleDirectory answers Output.FetchDirectory with the credentials as a controller has updated them.
func (m *Machine) HandleDirectory(now clock.Instant, fetched *pki.Credentials, err error) {
	if m.isClosed {
		return
	}
	d := &m.directory
	if err == nil {
		updated := *m.Credentials()
		d.applyControllers(&updated, fetched)
		updated.Roots = pki.MergeDER(updated.Roots, fetched.Roots)
		updated.UpdateRevokedIssuers(fetched.RevocationEpoch, fetched.RevokedIssuers)
		if d.applyRouters(m, &updated, fetched.Routers) {
			d.fetch.reset()
			// That controller may only remember an address, which a lookup through the ingress corrects.
			d.lookedUpDigest = 0
		}
	}
	// An answer is spaced like a failure, because it may have changed nothing.
	d.fetch.isPending = false
	d.fetch.record(m, now, apierror.Unavailable)
	d.reportMissingRouters(m, now, err)
	m.selection.applyDeferredDenial(now)
	m.reconcile(now)
}

// applyControllers takes the addresses of fetched. A controller that is behind the relayed directory removes none.
func (d *directory) applyControllers(updated, fetched *pki.Credentials) {
	if fetched.ControllersIndex >= d.relayedIndex && !slices.Equal(updated.Controllers, fetched.Controllers) {
		updated.Controllers, updated.ControllersIndex = fetched.Controllers, fetched.ControllersIndex
	}
	for _, address := range fetched.Controllers {
		if !slices.Contains(updated.Controllers, address) {
			updated.Controllers = append(slices.Clip(updated.Controllers), address)
		}
	}
}

// applyRouters completes updated with listed, and adopts it if it differs from the credentials.
// Known routers keep their order. A directory is a bounded selection, so routers in use stay too.
func (d *directory) applyRouters(m *Machine, updated *pki.Credentials, listed []pki.RouterAddress) (isChanged bool) {
	held := m.Credentials()
	var names []string
	for _, known := range slices.Concat(held.Routers, listed) {
		isListed := len(listed) == 0 || slices.ContainsFunc(listed, func(address pki.RouterAddress) bool { return address.Name == known.Name })
		isAttached := m.selection.findAttachment(func(a *Attachment) bool { return a.router.Name == known.Name }) != nil
		if isListed || isAttached || slices.Contains(m.selection.listNames(), known.Name) {
			names = append(names, known.Name)
		}
	}
	updated.Routers = selectAddresses(slices.Concat(listed, held.Routers), names)
	if reflect.DeepEqual(updated, held) {
		return false
	}
	m.replaceCredentials(updated)
	m.selection.listRouters()
	return true
}

// reportMissingRouters fails the calls that have no router to try after a fetch that ended with err.
func (d *directory) reportMissingRouters(m *Machine, now clock.Instant, err error) {
	s := &m.selection
	name := m.Credentials().Name
	explainMissing := func(names ...string) error {
		if len(names) == 0 {
			return cmp.Or[error](err, apierror.New(apierror.Unavailable, "identity %q knows the address of no permitted router", name))
		}
		return cmp.Or[error](err, apierror.New(apierror.NotFound, "none of the routers %q is online and permitted for identity %q", names, name))
	}
	if s.findRouter(s.pinned) == nil && slices.Contains(d.fetchedNames, s.pinned) {
		s.roams.fail(now, d.fetchedAt, explainMissing(s.pinned))
	}
	if len(s.routers) == 0 {
		s.err = explainMissing(m.config.Routers...)
		m.failCalls(now, d.fetchedAt, s.err)
		for _, listener := range m.listeners.CloneValues() {
			listener.failStart(now, s.err)
		}
	}
}

// renewal keeps the certificate valid.
type renewal struct {
	// expiry and rootID are those of the present certificate. savedRootID is that of the one in the identity file.
	expiry              time.Time
	rootID, savedRootID pki.RootID
	// renewedAt is the time of the last renewal, and rotateAt when a router's news of another root makes one due. Each may be 0.
	renewedAt, rotateAt clock.Instant
	isDue               bool
	retry               retry
}

func (r *renewal) adoptCertificate(credentials *pki.Credentials) {
	// An unreadable certificate counts as expired.
	_, r.expiry, _ = credentials.ReadValidity()
	r.rootID = credentials.ReadRootID()
}

// selectAnnouncedRootID returns Ping.saved_root_id. Until a renewal the handshake says the same.
func (r *renewal) selectAnnouncedRootID() pki.RootID {
	if r.renewedAt == 0 {
		return 0
	}
	return r.savedRootID
}

// announceSavedRoot tells the routers once a certificate under another root is saved. Only then may the previous root be retired.
func (r *renewal) announceSavedRoot(m *Machine, now clock.Instant) {
	if r.savedRootID == r.rootID || m.config.ReadSavedRootID == nil {
		return
	}
	if m.config.ReadSavedRootID() != r.rootID {
		m.wakeBy(now.Add(max(minSavePollInterval, now.Sub(r.renewedAt))))
		return
	}
	r.savedRootID = r.rootID
	for _, a := range m.selection.attachments {
		if a.isReady() {
			a.requestWelcome(now)
		}
	}
}

// request renews the present certificate if it is due. That can be newer than a connection's.
func (r *renewal) request(clusterTime time.Time, renewBeforeMs int64) {
	r.isDue = r.isDue || pki.IsRenewalDue(r.expiry, clusterTime, renewBeforeMs)
}

// checkCertificate renews by the time of a's beacon, because a host may be unable to log in.
func (r *renewal) checkCertificate(now clock.Instant, a *Attachment) {
	clusterTime := time.UnixMilli(a.beacon.TimeMs)
	r.request(clusterTime, 0)
	if r.rootID.IsSupersededBy(pki.RootID(a.welcome.GetRequiredRootId())) {
		r.rotateAt = cmp.Or(r.rotateAt, now.Add(a.machine.drawDuration(rotationSpread, 0, 1)))
		r.isDue = r.isDue || now >= r.rotateAt
	}
	if r.expiry.After(a.certificateExpiry) && a.certificateExpiry.Sub(clusterTime) < a.machine.drawDuration(reconnectWindow, 0.5, 1) {
		a.disconnect(now, nil)
	}
}

func (r *renewal) reconcile(m *Machine, now clock.Instant) {
	r.announceSavedRoot(m, now)
	ingress := m.selection.ingress
	if !r.isDue || ingress == nil || (m.config.NeedsIDToken && !m.hasToken()) || !r.retry.isDue(m, now, false) {
		return
	}
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Renew{Renew: &wirev1.RenewRequest{Token: m.selectStaffToken()}}}
	ingress.sendRequest(now, &r.retry, message, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		var renewed *pki.Credentials
		if err == nil {
			renewed, err = m.Credentials().WithRelayedChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
		}
		r.retry.record(m, now, err)
		if err == nil {
			// The delay holds even if the new certificate is due as well.
			r.isDue = false
			r.retry.backgroundAt = now.Add(lingerTime)
			m.replaceCredentials(renewed)
			r.adoptCertificate(renewed)
			r.renewedAt, r.rotateAt = now, 0
			m.config.Logger.Info("renewed the certificate")
		} else if !m.isClosed {
			m.config.Logger.Warn("certificate renewal failed", "error", err)
		}
	})
}
