package session

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// A connection that presented a superseded certificate is replaced at a
	// random time within reconnectWindow before that certificate expires.
	reconnectWindow = 24 * time.Hour
	// rotationSpread is the time over which the devices that hear of a new root together renew.
	rotationSpread = 4 * time.Minute
	// minSavePollInterval is the first delay before the device checks whether a renewed certificate is saved.
	minSavePollInterval = 20 * time.Millisecond
)

// renewal keeps the certificate valid.
type renewal struct {
	// expiry and rootID are those of the present certificate. savedRootID is that of the one in the identity file.
	expiry              time.Time
	rootID, savedRootID pki.RootID
	// renewedAt is the time of the last renewal, and rotateAt when a router's news of another root makes one due. Each
	// may be 0.
	renewedAt, rotateAt clock.Instant
	isDue               bool
	retry               reconcile.Retry
}

func (r *renewal) adoptCertificate(credentials *pki.Credentials) {
	// An unreadable certificate counts as expired.
	_, r.expiry, _ = credentials.ReadValidity()
	r.rootID = credentials.ReadRootID()
}

// ResetRenewal starts over with the certificate of the credentials, which is saved.
func (s *Session) ResetRenewal() {
	s.renewal = renewal{retry: reconcile.Retry{IsPending: s.renewal.retry.IsPending}}
	s.renewal.adoptCertificate(s.identity.Credentials())
	s.renewal.savedRootID = s.renewal.rootID
}

// GetCertificateExpiry implements routerselect.Needs.
func (s *Session) GetCertificateExpiry() time.Time { return s.renewal.expiry }

// GetSavedRootID implements routerselect.Needs. Until a renewal the handshake says the same.
func (s *Session) GetSavedRootID() pki.RootID {
	if s.renewal.renewedAt == 0 {
		return 0
	}
	return s.renewal.savedRootID
}

// announceSavedRoot tells the routers once a certificate under another root is saved. Only then may the previous root
// be retired.
func (r *renewal) announceSavedRoot(s *Session, now clock.Instant) {
	if r.savedRootID == r.rootID || s.config.ReadSavedRootID == nil {
		return
	}
	if s.config.ReadSavedRootID() != r.rootID {
		s.WakeBy(now.Add(max(minSavePollInterval, now.Sub(r.renewedAt))))
		return
	}
	r.savedRootID = r.rootID
	for _, a := range s.selector.Attachments() {
		if a.IsReady() {
			a.RequestWelcome(now)
		}
	}
}

// request renews the present certificate if it is due. That can be newer than a connection's.
func (r *renewal) request(clusterTime time.Time, renewBeforeMs int64) {
	r.isDue = r.isDue || pki.IsRenewalDue(r.expiry, clusterTime, renewBeforeMs)
}

// HandleBeacon renews the certificate by the time of a's beacon, because a host may be unable to log in.
func (s *Session) HandleBeacon(now clock.Instant, a *routerselect.Attachment) {
	r := &s.renewal
	beacon, _ := a.Beacon()
	clusterTime := time.UnixMilli(beacon.TimeMs)
	r.request(clusterTime, 0)
	if r.rootID.IsSupersededBy(pki.RootID(a.Welcome().GetRequiredRootId())) {
		r.rotateAt = cmp.Or(r.rotateAt, now.Add(s.DrawDuration(rotationSpread, 0, 1)))
		r.isDue = r.isDue || now >= r.rotateAt
	}
	if r.expiry.After(a.CertificateExpiry()) && a.CertificateExpiry().Sub(clusterTime) < s.DrawDuration(reconnectWindow, 0.5, 1) {
		a.Disconnect(now, nil)
	}
}

func (r *renewal) reconcile(s *Session, now clock.Instant) {
	r.announceSavedRoot(s, now)
	ingress := s.selector.Ingress()
	if !r.isDue || ingress == nil || (s.config.NeedsIDToken && !s.HasToken()) || !r.retry.IsDue(s.Loop, now, false) {
		return
	}
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Renew{Renew: &wirev1.RenewRequest{Token: s.SelectStaffToken()}}}
	ingress.SendRequest(now, &r.retry, message, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		var renewed *pki.Credentials
		if err == nil {
			renewed, err = s.identity.Credentials().WithRelayedChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
		}
		r.retry.Record(s.Loop, now, err)
		if err == nil {
			// The delay holds even if the new certificate is due as well.
			r.isDue = false
			r.retry.BackgroundAt = now.Add(routerselect.LingerTime)
			s.identity.ReplaceCredentials(renewed)
			r.adoptCertificate(renewed)
			r.renewedAt, r.rotateAt = now, 0
			s.Logger.Info("renewed the certificate")
		} else if !s.IsClosed() {
			s.Logger.Warn("certificate renewal failed", "error", err)
		}
	})
}
