// Package pki issues, stores and verifies a cluster's certificates.
//
// The operator's root CA signs one intermediate CA for each controller, and
// those sign every leaf. A handshake checks chain, cluster and role. It never
// reads the local clock, because a device may boot in 1970: controllers check
// expiry against cluster time, and keys against committed state.
package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Role says what kind of node a certificate names.
type Role string

// IDs are unique within a role.
const (
	RoleController Role = "controller"
	RoleRouter     Role = "router"
	RoleIdentity   Role = "identity"
)

const (
	subjectScheme    = "holdfast"
	nodeKeyParameter = "key"
)

// ErrNoCertificate means that the peer presented no certificate.
var ErrNoCertificate = errors.New("peer presented no certificate")

// Subject is what a leaf certificate asserts.
type Subject struct {
	Role Role
	ID   uint32
	Name string
	// PublicKey is the certificate's key. For a controller, whose TLS key is
	// ECDSA, it is the node key that the certificate names.
	PublicKey ed25519.PublicKey
}

// Peer is the other end of a verified handshake.
type Peer struct {
	Role      Role
	ID        uint32
	Name      string
	PublicKey ed25519.PublicKey
	ClusterID string
	NotAfter  time.Time
	// IssuerKey is the DER SubjectPublicKeyInfo of the intermediate CA. Any
	// intermediate can name any subject, so a controller is authenticated only
	// once IssuerKey equals the committed one.
	IssuerKey []byte
	// RootID names the root that signed the intermediate CA.
	RootID RootID
}

// ReadPeer returns the peer of a handshake that used a configuration from this
// package. For HTTP, use VerifyPeer.
func ReadPeer(state tls.ConnectionState) (Peer, error) {
	if isHTTP(state) {
		return Peer{}, errors.New("an HTTP handshake does not verify its client")
	}
	return parsePeer(state)
}

func parsePeer(state tls.ConnectionState) (Peer, error) {
	chain := state.PeerCertificates
	if len(chain) == 0 {
		return Peer{}, ErrNoCertificate
	}
	if len(chain) < 2 {
		return Peer{}, errors.New("certificate chain has no intermediate CA")
	}
	peer, err := parseLeaf(chain[0])
	peer.IssuerKey, peer.RootID = chain[1].RawSubjectPublicKeyInfo, newRootID(chain[1].AuthorityKeyId)
	return peer, err
}

// formatSubjectURI returns holdfast://CLUSTER/ROLE/ID.
func formatSubjectURI(clusterID string, subject Subject) *url.URL {
	uri := &url.URL{Scheme: subjectScheme, Host: clusterID, Path: fmt.Sprintf("/%s/%d", subject.Role, subject.ID)}
	if subject.Role == RoleController {
		uri.RawQuery = nodeKeyParameter + "=" + hex.EncodeToString(subject.PublicKey)
	}
	return uri
}

func parseLeaf(leaf *x509.Certificate) (Peer, error) {
	if leaf.IsCA || len(leaf.URIs) != 1 || leaf.URIs[0].Scheme != subjectScheme {
		return Peer{}, fmt.Errorf("certificate %q is not a Holdfast leaf", leaf.Subject.CommonName)
	}
	uri := leaf.URIs[0]
	role, idText, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	id, err := strconv.ParseUint(idText, 10, 32)
	if err != nil || id == 0 {
		return Peer{}, fmt.Errorf("certificate URI %q has no valid ID", uri)
	}
	peer := Peer{Role: Role(role), ID: uint32(id), Name: leaf.Subject.CommonName, ClusterID: uri.Host, NotAfter: leaf.NotAfter}
	switch peer.Role {
	case RoleController:
		peer.PublicKey, err = hex.DecodeString(uri.Query().Get(nodeKeyParameter))
	case RoleRouter, RoleIdentity:
		peer.PublicKey, _ = leaf.PublicKey.(ed25519.PublicKey)
	default:
		return Peer{}, fmt.Errorf("certificate URI %q has an unknown role", uri)
	}
	if err != nil || len(peer.PublicKey) != ed25519.PublicKeySize {
		return Peer{}, fmt.Errorf("certificate %q has no Ed25519 key", peer.Name)
	}
	return peer, nil
}
