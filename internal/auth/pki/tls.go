package pki

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"slices"
)

// ALPN names of the HTTPS API.
const (
	ProtocolHTTP2 = "h2"
	ProtocolHTTP1 = "http/1.1"
)

func newTLSConfig(protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		NextProtos:       protocols,
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256},
		// A resumed session would not prove possession of the private key.
		SessionTicketsDisabled: true,
	}
}

// newClientConfig replaces Go's verification, which reads the local clock and
// matches host names, with verify.
func newClientConfig(protocol string, verify func(tls.ConnectionState) error) *tls.Config {
	config := newTLSConfig([]string{protocol})
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != protocol {
			return fmt.Errorf("server negotiated protocol %q, expected %q", state.NegotiatedProtocol, protocol)
		}
		return verify(state)
	}
	return config
}

// ClientTLS returns a configuration that accepts only a server of this cluster
// that has expectedRole and speaks protocol.
func (c *Credentials) ClientTLS(protocol string, expectedRole Role) *tls.Config {
	config := newClientConfig(protocol, func(state tls.ConnectionState) error {
		peer, err := c.VerifyPeer(state)
		if err != nil {
			return err
		}
		if peer.Role == RoleController && containsDER(c.RevokedIssuers, peer.IssuerKey) {
			return fmt.Errorf("%w: the issuer of %q belongs to a removed controller", ErrUntrusted, peer.Name)
		}
		return checkRole(peer, expectedRole)
	})
	certificate := c.buildTLSCertificate()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return config
}

// FormerControllerTLS is ClientTLS for only those controllers whose intermediate CA has one of issuerKeys, under any root.
// They may be revoked, so the caller must send no secret, and must not use the reply.
func (c *Credentials) FormerControllerTLS(protocol string, issuerKeys [][]byte) *tls.Config {
	pinned := *c
	pinned.Roots, pinned.RevokedIssuers, pinned.MemberIssuers = nil, nil, issuerKeys
	return pinned.ClientTLS(protocol, RoleController)
}

// ServerTLS returns a configuration that accepts clients of this cluster with
// any role. The caller checks the role against the negotiated protocol.
//
// It accepts any HTTP client, and the caller must call VerifyPeer. In TLS 1.3 a
// client learns of a refused certificate only by a race with the reset that
// follows, whereas an HTTP error always reaches it.
func (c *Credentials) ServerTLS(protocols ...string) *tls.Config {
	config := newTLSConfig(protocols)
	config.Certificates = []tls.Certificate{c.buildTLSCertificate()}
	config.ClientAuth = tls.RequestClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.Contains(protocols, cmp.Or(state.NegotiatedProtocol, ProtocolHTTP1)) {
			return fmt.Errorf("client offered none of the protocols %q", protocols)
		}
		if isHTTP(state) {
			return nil
		}
		_, err := c.VerifyPeer(state)
		return err
	}
	return config
}

// ControllerServerTLS is ServerTLS, except that for peerProtocol a removed controller completes the handshake even if
// its root is retired, so that it can be sent the cluster epoch. The handler of peerProtocol must call VerifyPeer.
func (c *Credentials) ControllerServerTLS(peerProtocol string, protocols []string) *tls.Config {
	config := c.ServerTLS(protocols...)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol == peerProtocol {
			if peer, err := parsePeer(state); err == nil && peer.ClusterID == c.ClusterID && containsDER(c.RevokedIssuers, peer.IssuerKey) {
				return cmp.Or(checkRole(peer, RoleController), verifyLeaf(state.PeerCertificates))
			}
		}
		return verify(state)
	}
	return config
}

func isHTTP(state tls.ConnectionState) bool {
	return slices.Contains([]string{"", ProtocolHTTP1, ProtocolHTTP2}, state.NegotiatedProtocol)
}

// PinnedClientTLS returns a configuration with no client certificate that
// accepts only a controller whose chain leads to one of pins, which may be its intermediate CA.
func PinnedClientTLS(protocol string, pins []Fingerprint) *tls.Config {
	return newClientConfig(protocol, func(state tls.ConnectionState) error {
		peer, err := parsePeer(state)
		if err != nil {
			return err
		}
		if slices.Contains(pins, FingerprintKey(peer.IssuerKey)) {
			err = verifyLeaf(state.PeerCertificates)
		} else {
			err = verifyChain(state.PeerCertificates, selectPinnedRoots(state.PeerCertificates, pins))
		}
		return cmp.Or(err, checkRole(peer, RoleController))
	})
}

func (c *Credentials) buildTLSCertificate() tls.Certificate {
	if c.TLSKey != nil {
		return tls.Certificate{Certificate: c.Chain, PrivateKey: c.TLSKey}
	}
	return tls.Certificate{Certificate: c.Chain, PrivateKey: c.Key}
}

// VerifyPeer returns the peer of a handshake if its chain belongs to this cluster.
func (c *Credentials) VerifyPeer(state tls.ConnectionState) (Peer, error) {
	peer, err := parsePeer(state)
	if err != nil {
		return Peer{}, err
	}
	if peer.ClusterID != c.ClusterID {
		return Peer{}, fmt.Errorf("%w: peer is in cluster %q, expected %q", ErrUntrusted, peer.ClusterID, c.ClusterID)
	}
	if peer.Role == RoleController && containsDER(c.MemberIssuers, peer.IssuerKey) {
		err = verifyLeaf(state.PeerCertificates)
	} else {
		err = verifyChain(state.PeerCertificates, c.Roots)
	}
	if err != nil {
		return Peer{}, err
	}
	return peer, nil
}

func checkRole(peer Peer, expectedRole Role) error {
	if peer.Role != expectedRole {
		return fmt.Errorf("peer %q has role %q, expected %q", peer.Name, peer.Role, expectedRole)
	}
	return nil
}
