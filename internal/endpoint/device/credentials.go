package device

import (
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// directoryJitter spreads the devices that learn of a changed address together.
	directoryJitter = 30 * time.Second
	// A controller is asked directly every 1 to 24 hours, because a router cannot vouch for roots.
	maxDirectoryAge = 24 * time.Hour
	// maxControllerCount bounds the addresses that routers can add.
	maxControllerCount = 32
	// A connection that presented a superseded certificate is replaced at a
	// random time within reconnectWindow before that certificate expires.
	reconnectWindow = 24 * time.Hour
)

// directory keeps the addresses in the credentials current. It asks through the
// ingress when that announces a change, and a controller when no router helps.
type directory struct {
	// digest is the last one announced. lookupAt is when to ask for it, or 0.
	digest   uint64
	lookupAt clock.Instant
	lookup   retry

	// fetchAt is the next periodic fetch on Config.Clock, or 0 before the first connection.
	fetchAt clock.Instant
	fetch   retry
	// fetchedNames holds the names that the last fetch asked for.
	fetchedNames []string
}

func (m *Machine) replaceCredentials(updated *pki.Credentials) {
	m.credentials.Store(updated)
	m.output.SaveCredentials(updated)
}

func (m *Machine) observeDirectoryDigest(now clock.Instant, digest uint64) {
	d := &m.directory
	if digest == 0 || digest == d.digest {
		return
	}
	if d.lookupAt == 0 && (d.digest != 0 || m.config.IsSaved) {
		d.lookupAt = now.Add(m.drawDuration(directoryJitter, 0.1, 1))
	}
	d.digest = digest
}

func (m *Machine) reconcileDirectory(now clock.Instant) {
	d := &m.directory
	if ingress := m.selection.ingress; ingress != nil && d.lookupAt != 0 && m.pollDeadline(now, d.lookupAt) && d.lookup.isDue(m, now, false) {
		m.lookUpDirectory(now, ingress)
	}
	if d.fetchAt == 0 {
		m.schedulePeriodicFetch()
	}
	names := m.selection.listNames()
	isDue := m.config.Clock.Now() >= d.fetchAt || m.lacksRouters(now, names)
	isNewRequest := !slices.Equal(names, d.fetchedNames)
	if isDue && d.fetch.isDue(m, now, isNewRequest) {
		m.schedulePeriodicFetch()
		d.fetch.isPending = true
		d.fetchedNames = names
		m.output.FetchDirectory(names)
	}
}

func (m *Machine) schedulePeriodicFetch() {
	m.directory.fetchAt = m.config.Clock.Now().Add(m.drawDuration(maxDirectoryAge, 1.0/24, 1))
}

// lacksRouters reports whether a named router has no address, or no known router is of use.
func (m *Machine) lacksRouters(now clock.Instant, names []string) bool {
	s := &m.selection
	for _, name := range names {
		if !slices.ContainsFunc(s.routers, func(r *router) bool { return r.Name == name }) {
			return true
		}
	}
	return !slices.ContainsFunc(s.routers, func(r *router) bool {
		a := r.attachment
		isFailing := r.retry.err != nil || (a != nil && a.state == stateConnecting && !a.isExpected(now))
		return !isFailing && !r.isForbidden(now)
	})
}

func (m *Machine) lookUpDirectory(now clock.Instant, ingress *Attachment) {
	d := &m.directory
	digest := d.digest
	d.lookup.isPending = true
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: &wirev1.LookupRequest{Directory: true, Routers: m.selection.listNames()}}}
	ingress.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		relayed := new(apiv1.Directory)
		if err == nil {
			err = proto.Unmarshal(reply.GetLookup().GetView(), relayed)
		}
		d.lookup.finish(m, now, err)
		if err != nil {
			return
		}
		d.lookupAt = 0
		if digest != d.digest {
			d.lookupAt = now.Add(m.drawDuration(directoryJitter, 0.1, 1))
		}
		m.applyRelayedDirectory(relayed)
	})
}

// applyRelayedDirectory takes only addresses from a router, and drops no controller's,
// so that a compromised router can neither add a root nor strand the device.
// A controller is then asked directly for whatever else differs.
func (m *Machine) applyRelayedDirectory(relayed *apiv1.Directory) {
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
	hasNewRoots := len(pki.MergeDER(held.Roots, relayed.Roots)) > len(held.Roots)
	hasNewRevocations := len(pki.MergeDER(held.RevokedIssuers, relayed.RevokedIssuers)) > len(held.RevokedIssuers)
	hasRemovedControllers := len(updated.Controllers) > len(relayed.Controllers)
	if hasNewRoots || hasNewRevocations || hasRemovedControllers {
		m.directory.fetchAt = m.config.Clock.Now()
	}
	m.applyRouters(&updated, routers)
}

// HandleDirectory answers Output.FetchDirectory with the credentials as a controller has updated them.
func (m *Machine) HandleDirectory(now clock.Instant, fetched *pki.Credentials, err error) {
	if m.isClosed {
		return
	}
	d := &m.directory
	if err == nil {
		updated := *m.Credentials()
		updated.Controllers = fetched.Controllers
		updated.Roots = pki.MergeDER(updated.Roots, fetched.Roots)
		updated.RevokedIssuers = pki.MergeDER(updated.RevokedIssuers, fetched.RevokedIssuers)
		if m.applyRouters(&updated, fetched.Routers) {
			d.fetch.reset()
		}
	}
	// An answer is spaced like a failure, because it may have changed nothing.
	d.fetch.finish(m, now, apierror.Unavailable)
	m.reportMissingRouters(now, err)
	m.invalidate(now)
	m.finishInput(now)
}

// applyRouters completes updated with listed, and adopts it if it differs from the credentials.
// Known routers keep their order. A directory is a bounded selection, so routers in use stay too.
func (m *Machine) applyRouters(updated *pki.Credentials, listed []pki.RouterAddress) (isChanged bool) {
	held := m.Credentials()
	if len(listed) > 0 {
		names := m.selection.listNames()
		updated.Routers = nil
		for _, known := range held.Routers {
			isAttached := slices.ContainsFunc(m.selection.attachments, func(a *Attachment) bool {
				return a.state == stateReady && a.router.Name == known.Name
			})
			if current := selectAddresses(listed, []string{known.Name}); current != nil {
				updated.Routers = append(updated.Routers, current...)
			} else if isAttached || slices.Contains(names, known.Name) {
				updated.Routers = append(updated.Routers, known)
			}
		}
		for _, address := range listed {
			if !slices.Contains(updated.Routers, address) {
				updated.Routers = append(updated.Routers, address)
			}
		}
	}
	if reflect.DeepEqual(updated, held) {
		return false
	}
	m.replaceCredentials(updated)
	m.selection.listRouters()
	return true
}

// reportMissingRouters fails the calls that have no router to try after a fetch that ended with err.
func (m *Machine) reportMissingRouters(now clock.Instant, err error) {
	s := &m.selection
	name := m.Credentials().Name
	explainMissing := func(names []string) error {
		switch {
		case err != nil:
			return err
		case len(names) > 0:
			return apierror.New(apierror.NotFound, "none of the routers %q is online and permitted for identity %q", names, name)
		}
		return apierror.New(apierror.Unavailable, "identity %q knows the address of no permitted router", name)
	}
	isPinnedMissing := s.pinned != "" && (len(s.routers) == 0 || s.routers[0].Name != s.pinned)
	if isPinnedMissing && slices.Contains(m.directory.fetchedNames, s.pinned) {
		s.roams.fail(now, explainMissing([]string{s.pinned}))
	}
	if len(s.routers) > 0 {
		return
	}
	s.err = explainMissing(m.config.Routers)
	m.failCalls(now, s.err)
	for _, listener := range m.listeners.CloneValues() {
		listener.failStart(now, s.err)
	}
}

// renewal keeps the certificate valid.
type renewal struct {
	// expiry is that of the present certificate, or zero until it is needed.
	expiry time.Time
	isDue  bool
	retry  retry
}

func (m *Machine) readCertificateExpiry() time.Time {
	if m.renewal.expiry.IsZero() {
		// An unreadable certificate counts as expired.
		_, m.renewal.expiry, _ = m.Credentials().ReadValidity()
	}
	return m.renewal.expiry
}

// requestRenewal renews the present certificate if it is due. That can be newer than a connection's.
func (m *Machine) requestRenewal(clusterTime time.Time, renewBeforeMs int64) {
	m.renewal.isDue = m.renewal.isDue || pki.IsRenewalDue(m.readCertificateExpiry(), clusterTime, renewBeforeMs)
}

// checkCertificate renews by the time of a's beacon, because a host may be unable to log in.
func (m *Machine) checkCertificate(now clock.Instant, a *Attachment) {
	clusterTime := time.UnixMilli(a.beacon.TimeMs)
	m.requestRenewal(clusterTime, 0)
	remaining := a.certificateExpiry.Sub(clusterTime)
	isSuperseded := m.renewal.expiry.After(a.certificateExpiry)
	if isSuperseded && remaining < reconnectWindow && remaining < m.drawDuration(reconnectWindow, 0.5, 1) {
		m.disconnect(now, a, nil)
	}
}

func (m *Machine) reconcileRenewal(now clock.Instant) {
	r := &m.renewal
	ingress := m.selection.ingress
	if !r.isDue || ingress == nil || (m.config.NeedsIDToken && !m.hasToken()) || !r.retry.isDue(m, now, false) {
		return
	}
	r.retry.isPending = true
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Renew{Renew: &wirev1.RenewRequest{Token: m.selectStaffToken()}}}
	ingress.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		var renewed *pki.Credentials
		if err == nil {
			renewed, err = m.Credentials().WithRelayedChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
		}
		if err != nil {
			r.retry.finish(m, now, err)
			if !m.isClosed {
				m.config.Logger.Warn("certificate renewal failed", "error", err)
			}
			return
		}
		// The delay holds even if the new certificate is due as well.
		*r = renewal{retry: retry{backgroundAt: now.Add(lingerTime)}}
		m.replaceCredentials(renewed)
		m.config.Logger.Info("renewed the certificate")
	})
}

// selectStaffToken returns the token that binds and renewals carry, or "".
func (m *Machine) selectStaffToken() string {
	if m.session.isStaff && m.hasToken() {
		return m.session.token
	}
	return ""
}
