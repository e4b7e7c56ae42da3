package presence

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// Holder is the identity or the router that a certificate names.
type Holder struct {
	Role pki.Role
	ID   uint32
}

// ReadCertificateExpiryMs returns 0 if no certificate of holder is recorded.
func (t *Table) ReadCertificateExpiryMs(holder Holder) int64 {
	t.certificateMutex.RLock()
	defer t.certificateMutex.RUnlock()
	return t.certificateExpiriesMs[holder]
}

// RecordCertificate keeps the later of expiryMs and the recorded time.
func (t *Table) RecordCertificate(holder Holder, expiryMs int64) {
	if expiryMs <= t.ReadCertificateExpiryMs(holder) {
		return
	}
	t.certificateMutex.Lock()
	t.certificateExpiriesMs[holder] = max(t.certificateExpiriesMs[holder], expiryMs)
	t.certificateMutex.Unlock()
	t.isChanged.Store(true)
}

// RecordIssuance records a certificate that the controller with credentials has just issued to holder.
func (t *Table) RecordIssuance(snapshot *store.Snapshot, credentials *pki.Credentials, holder Holder) {
	issuedAtMs := t.readTimeMs()
	// renew_before_ms allows for a controller that is slow to adopt a new root. This one has adopted it.
	if settings := snapshot.Settings(); len(settings.GetRoots()) > 0 && bytes.Equal(credentials.Roots[0], settings.Roots[0]) {
		issuedAtMs = max(issuedAtMs, settings.RenewBeforeMs)
	}
	t.RecordCertificate(holder, issuedAtMs+pki.LeafLifetime.Milliseconds())
}
