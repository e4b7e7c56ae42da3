package presence

import "github.com/wirrin-logistics/holdfast/internal/auth/pki"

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

// RecordIssuance records the expiry of a certificate that this controller has just issued to holder.
func (t *Table) RecordIssuance(holder Holder) {
	t.RecordCertificate(holder, t.readTimeMs()+pki.LeafLifetime.Milliseconds())
}

// rootTimeResolutionMs lets most requests record their root under the read lock.
const rootTimeResolutionMs = 100

// PresentedRoot is the root of the certificate that a Holder last presented to this controller.
type PresentedRoot struct {
	ID     pki.RootID
	TimeMs int64
}

// ReadRoot returns the zero value if holder has presented no certificate.
func (t *Table) ReadRoot(holder Holder) PresentedRoot {
	t.certificateMutex.RLock()
	defer t.certificateMutex.RUnlock()
	return t.presentedRoots[holder]
}

// RecordRoot records that holder has just presented a certificate under the root id.
func (t *Table) RecordRoot(holder Holder, id pki.RootID) {
	nowMs := t.readTimeMs()
	if recorded := t.ReadRoot(holder); recorded.ID == id && nowMs-recorded.TimeMs < rootTimeResolutionMs {
		return
	}
	t.certificateMutex.Lock()
	t.presentedRoots[holder] = PresentedRoot{ID: id, TimeMs: nowMs}
	t.certificateMutex.Unlock()
	t.isChanged.Store(true)
}
