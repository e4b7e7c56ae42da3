package metrics

import (
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
)

const (
	expiringPeriod       = 30 * 24 * time.Hour
	expiringScanInterval = time.Minute
)

// expiringCounter keeps a scan of all identities out of most scrapes.
type expiringCounter struct {
	scans rate.Sometimes
	count atomic.Int64
}

func (e emitter) emitCertificates(view *diagnosis.View, credentials *pki.Credentials, expiring *expiringCounter) {
	emitRemaining := func(kind, name string, expiryMs int64) {
		e.emit("certificate_remaining_seconds", "Time until the newest known certificate of a node, or of the CA, ends.",
			view.MeasureRemaining(expiryMs).Seconds(), prometheus.Labels{"kind": kind, "name": name})
	}
	for kind, encoded := range map[string][]byte{"controller": credentials.Chain[0], "issuer": credentials.Chain[1], "root": credentials.Roots[0]} {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			emitRemaining(kind, credentials.Name, certificate.NotAfter.UnixMilli())
		}
	}
	for router := range view.Snapshot.Routers() {
		if expiryMs := view.ReadRouterExpiryMs(router); expiryMs != 0 {
			emitRemaining("router", router.Name, expiryMs)
		}
	}
	expiring.scans.Do(func() { expiring.count.Store(int64(view.CountExpiring(expiringPeriod))) })
	e.emit("identity_certificates_expiring", "Identities whose newest known certificate ends within 30 days.", float64(expiring.count.Load()), nil)
}
