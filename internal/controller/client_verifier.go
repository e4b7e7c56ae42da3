package controller

import (
	"crypto/tls"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// clientVerifier verifies the certificate of one HTTP connection against the current state, which the credentials follow with a delay.
type clientVerifier struct {
	controller *Controller
	conn       *tls.Conn
	mutex      sync.Mutex
	// err is the result for committedRoots.
	committedRoots [][]byte
	err            error
}

// verifyPeer requires mutex once v is shared.
func (v *clientVerifier) verifyPeer() (peer pki.Peer, err error) {
	credentials := *v.controller.credentials.Load()
	v.committedRoots = v.controller.store.Current().Settings().GetRoots()
	credentials.Roots = credentials.SelectRoots(v.committedRoots)
	peer, v.err = credentials.VerifyPeer(v.conn.ConnectionState())
	return peer, v.err
}

// recheckPeer repeats the verification if the roots have changed. A connection can outlast a retirement, or can have been
// accepted under the roots of an old state or of credentials.pem. The roots of a controller that is not ready deny nobody.
func (v *clientVerifier) recheckPeer() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !equalDER(v.committedRoots, v.controller.store.Current().Settings().GetRoots()) && v.controller.Lease().Ready {
		_, _ = v.verifyPeer()
	}
	return v.err
}
