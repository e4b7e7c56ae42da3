package presence

import (
	"bytes"
	"maps"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// Holder is the identity or the router that a certificate names.
type Holder struct {
	Role pki.Role
	ID   uint32
}

// certificateTable holds the end of the newest certificate that this controller has issued to a
// Holder, or has accepted from it. Those that devices present to routers are in their attachments.
type certificateTable struct {
	// mutex is a leaf. Reports do not take it, so a save may hold it for a whole copy.
	mutex      sync.RWMutex
	expiriesMs map[Holder]int64
}

func (c *certificateTable) copyExpiries() map[Holder]int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return maps.Clone(c.expiriesMs)
}

// ReadCertificateExpiryMs returns 0 if no certificate of holder is recorded.
func (t *Table) ReadCertificateExpiryMs(holder Holder) int64 {
	t.certificates.mutex.RLock()
	defer t.certificates.mutex.RUnlock()
	return t.certificates.expiriesMs[holder]
}

// RecordCertificate keeps the later of expiryMs and the recorded time.
func (t *Table) RecordCertificate(holder Holder, expiryMs int64) {
	if expiryMs <= t.ReadCertificateExpiryMs(holder) {
		return
	}
	t.certificates.mutex.Lock()
	t.certificates.expiriesMs[holder] = max(t.certificates.expiriesMs[holder], expiryMs)
	t.certificates.mutex.Unlock()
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

// FindHolder returns the named identity or, if there is none, the named router.
func FindHolder(snapshot *store.Snapshot, identityName, routerName string) Holder {
	if identity, exists := snapshot.IdentityByName(identityName); exists {
		return Holder{pki.RoleIdentity, uint32(identity.ID)}
	}
	return Holder{pki.RoleRouter, snapshot.RouterByName(routerName).GetId()}
}
