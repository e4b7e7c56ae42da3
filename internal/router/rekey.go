package router

import (
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

const (
	defaultLinkKeyLifetime = 24 * time.Hour
	// maxKeyUsage is a third of the bytes that RFC 8446, section 5.5, allows for one key of AES-GCM.
	maxKeyUsage = 128 << 30
	// usageCheckCount is the number of times that the usage is checked in one lifetime.
	usageCheckCount = 24 * 60
)

// waitUntilKeysExpire returns false if ended closes first. crypto/tls never starts a key update, so the dialer
// of a link replaces its connection. The age is random, so that links which start together spread out.
// A change of the roots expires the keys too, so that the link has a new connection before either end closes one under a retired root.
func waitUntilKeysExpire(conn *driver.Conn, ended, rootsChanged <-chan struct{}, lifetime time.Duration) (hasExpired bool) {
	ticker := time.NewTicker(lifetime / usageCheckCount)
	defer ticker.Stop()
	for expiresAt := time.Now().Add(lifetime - rand.N(lifetime/2)); time.Now().Before(expiresAt) && conn.TransferredSize() < maxKeyUsage; {
		select {
		case <-ended:
			return false
		case <-rootsChanged:
			return true
		case <-ticker.C:
		}
	}
	return true
}
