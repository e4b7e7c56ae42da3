package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/url"
	"slices"
	"time"
)

const (
	// LeafLifetime is the validity of a leaf certificate.
	LeafLifetime = 365 * 24 * time.Hour
	// RenewalWindow is the remaining validity below which a leaf is renewed.
	RenewalWindow = LeafLifetime * 2 / 3

	authorityLifetime = 20 * LeafLifetime
	// backdating covers clients such as curl, which do read their own clock.
	backdating = 24 * time.Hour
)

// Root is the operator's CA. No node holds its key.
type Root struct {
	ClusterID string
	// Certificate is DER and self-signed.
	Certificate []byte
	// CrossCertificate is the same key signed by the previous root, or nil. It
	// lets a device that has missed a rotation verify the new chains.
	CrossCertificate []byte
	// predecessor is the root that signed CrossCertificate, or nil if it is not known.
	predecessor []byte

	key     *ecdsa.PrivateKey
	parsed  *x509.Certificate
	entropy io.Reader
}

// Issuer is a controller's intermediate CA. It is safe for concurrent use.
type Issuer struct {
	clusterID string
	key       *ecdsa.PrivateKey
	parsed    *x509.Certificate
	// chain is the intermediate, any cross certificate, and a root that verifies them.
	chain [][]byte
}

// NewRoot returns the CA of a new cluster with a random ID.
func NewRoot(now time.Time) (*Root, error) { return NewRootFromEntropy(rand.Reader, now) }

// NewRootFromEntropy is NewRoot with the source of the cluster ID, the root's
// key and the keys of IssueController. Equal inputs give an equal certificate.
func NewRootFromEntropy(entropy io.Reader, now time.Time) (*Root, error) {
	clusterID := make([]byte, 8)
	if _, err := io.ReadFull(entropy, clusterID); err != nil {
		return nil, err
	}
	return createRoot(entropy, hex.EncodeToString(clusterID), now)
}

func createRoot(entropy io.Reader, clusterID string, now time.Time) (*Root, error) {
	key, err := readECDSAKey(entropy)
	if err != nil {
		return nil, err
	}
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	// Successive roots need distinct names, or OpenSSL picks the wrong one.
	template := newAuthorityTemplate(clusterID, fmt.Sprintf("Holdfast root %x", publicKey[1:5]), now)
	template.SerialNumber = big.NewInt(1)
	// A nil source of randomness selects RFC 6979 signatures.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParseCertificate(der)
	return &Root{ClusterID: clusterID, Certificate: der, key: key, parsed: parsed, entropy: entropy}, err
}

// readECDSAKey samples until the bytes are a valid P-256 scalar.
func readECDSAKey(entropy io.Reader) (*ecdsa.PrivateKey, error) {
	scalar := make([]byte, 32)
	for {
		if _, err := io.ReadFull(entropy, scalar); err != nil {
			return nil, err
		}
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar); err == nil {
			return key, nil
		}
	}
}

// NewSuccessor returns a new root for the same cluster, cross-signed by r.
func (r *Root) NewSuccessor(now time.Time) (*Root, error) {
	// HasNewerRoot orders roots by their start, whose unit is a second.
	if earliest := r.parsed.NotBefore.Add(backdating + time.Second); now.Before(earliest) {
		now = earliest
	}
	successor, err := createRoot(r.entropy, r.ClusterID, now)
	if err != nil {
		return nil, err
	}
	template := newAuthorityTemplate(r.ClusterID, successor.parsed.Subject.CommonName, now)
	cross, err := signCertificate(template, r.parsed, successor.key.Public(), r.key)
	if err != nil {
		return nil, err
	}
	successor.CrossCertificate, successor.predecessor = cross.Raw, r.Certificate
	return successor, nil
}

// AdoptPredecessor reports whether the DER root candidate has cross-signed r. Chains under r then end with it.
func (r *Root) AdoptPredecessor(candidate []byte) bool {
	cross, err := x509.ParseCertificate(r.CrossCertificate)
	if err != nil || !isCrossSigned(r.Certificate, []*x509.Certificate{cross}, [][]byte{candidate}) {
		return false
	}
	r.predecessor = candidate
	return true
}

// IssueController returns credentials with new keys and a new intermediate CA.
// hosts are the DNS names and IP addresses that HTTPS clients connect to.
func (r *Root) IssueController(id uint32, name string, hosts []string, now time.Time) (*Credentials, error) {
	issuerKey, err := readECDSAKey(r.entropy)
	if err != nil {
		return nil, err
	}
	tlsKey, err := readECDSAKey(r.entropy)
	if err != nil {
		return nil, err
	}
	_, nodeKey, err := ed25519.GenerateKey(r.entropy)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{
		ClusterID: r.ClusterID, Role: RoleController, ID: id, Name: name, Key: nodeKey, Roots: [][]byte{r.Certificate}, TLSKey: tlsKey,
	}
	issuerChain, err := r.signIssuer(name, issuerKey.Public(), now)
	if err != nil {
		return nil, err
	}
	if credentials.Issuer, err = newIssuer(r.ClusterID, issuerKey, issuerChain); err != nil {
		return nil, err
	}
	return credentials.issueControllerLeaf(hosts, now)
}

// CertifyIssuer signs the existing intermediate key of the named controller, and
// returns the input of WithIssuerChain. issuerKey is a DER SubjectPublicKeyInfo.
func (r *Root) CertifyIssuer(name string, issuerKey []byte, now time.Time) ([][]byte, error) {
	publicKey, err := x509.ParsePKIXPublicKey(issuerKey)
	if err != nil {
		return nil, fmt.Errorf("parse the issuer key of controller %q: %w", name, err)
	}
	return r.signIssuer(name, publicKey, now)
}

func (r *Root) signIssuer(name string, publicKey crypto.PublicKey, now time.Time) ([][]byte, error) {
	template := newAuthorityTemplate(r.ClusterID, "Holdfast controller "+name, now)
	template.MaxPathLenZero = true
	intermediate, err := signCertificate(template, r.parsed, publicKey, r.key)
	if err != nil {
		return nil, err
	}
	if r.predecessor != nil {
		// The cross certificate holds the key of r, so an enrollment token that pins either root finds its key.
		return [][]byte{intermediate.Raw, r.CrossCertificate, r.predecessor}, nil
	}
	if r.CrossCertificate != nil {
		return [][]byte{intermediate.Raw, r.CrossCertificate, r.Certificate}, nil
	}
	return [][]byte{intermediate.Raw, r.Certificate}, nil
}

func newIssuer(clusterID string, key *ecdsa.PrivateKey, chain [][]byte) (*Issuer, error) {
	certificates, err := parseChain(chain)
	if err != nil {
		return nil, err
	}
	if len(chain) < 2 || !key.PublicKey.Equal(certificates[0].PublicKey) {
		return nil, errors.New("the issuer chain does not certify this controller's issuer key")
	}
	return &Issuer{clusterID: clusterID, key: key, parsed: certificates[0], chain: chain}, nil
}

// WithIssuerChain returns a copy of a controller's credentials with the same keys
// under another root, which c.Roots must hold.
func (c *Credentials) WithIssuerChain(issuerChain [][]byte, now time.Time) (*Credentials, error) {
	_, hosts, err := c.readLeaf()
	if err != nil {
		return nil, err
	}
	rotated := *c
	if rotated.Issuer, err = newIssuer(c.ClusterID, c.Issuer.key, issuerChain); err != nil {
		return nil, err
	}
	issued, err := rotated.issueControllerLeaf(hosts, now)
	if err != nil {
		return nil, err
	}
	return issued.WithChain(issued.Chain, c.Roots)
}

// RenewControllerLeaf returns c if its leaf covers host and is neither due for
// renewal nor from the future. Otherwise it returns a copy with a new leaf.
func (c *Credentials) RenewControllerLeaf(host string, now time.Time) (*Credentials, error) {
	leaf, hosts, err := c.readLeaf()
	if err != nil {
		return nil, err
	}
	if leaf.VerifyHostname(host) != nil && !slices.Contains(hosts, host) {
		hosts = append(hosts, host)
	} else if leaf.NotAfter.Sub(now) > RenewalWindow && leaf.NotBefore.Before(now) {
		return c, nil
	}
	return c.issueControllerLeaf(hosts, now)
}

// issueControllerLeaf ends the chain with the root, because an enrolling client
// holds only that root's Fingerprint.
func (c *Credentials) issueControllerLeaf(hosts []string, now time.Time) (*Credentials, error) {
	template := newLeafTemplate(c.ClusterID, Subject{Role: RoleController, ID: c.ID, Name: c.Name, PublicKey: c.PublicKey()}, now)
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	chain, err := c.Issuer.signLeaf(template, c.TLSKey.Public())
	if err != nil {
		return nil, err
	}
	result := *c
	result.Chain = append(chain, c.Issuer.chain[len(c.Issuer.chain)-1])
	return &result, nil
}

func (c *Credentials) readLeaf() (leaf *x509.Certificate, hosts []string, err error) {
	if leaf, err = x509.ParseCertificate(c.Chain[0]); err != nil {
		return nil, nil, err
	}
	hosts = leaf.DNSNames
	for _, address := range leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return leaf, hosts, nil
}

// MergeDER returns first, followed by the certificates or keys of second that it lacks.
func MergeDER(first, second [][]byte) [][]byte {
	merged := slices.Clone(first)
	for _, root := range second {
		if !containsDER(merged, root) {
			merged = append(merged, root)
		}
	}
	return merged
}

// PublicKey returns the DER SubjectPublicKeyInfo that peers see as Peer.IssuerKey.
func (i *Issuer) PublicKey() []byte { return i.parsed.RawSubjectPublicKeyInfo }

// Issue returns a chain for a router or identity that is valid for LeafLifetime from now.
func (i *Issuer) Issue(subject Subject, now time.Time) ([][]byte, error) {
	if subject.Role != RoleRouter && subject.Role != RoleIdentity {
		return nil, fmt.Errorf("subject has role %q, expected %q or %q", subject.Role, RoleRouter, RoleIdentity)
	}
	if len(subject.PublicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key has %d bytes, expected %d", len(subject.PublicKey), ed25519.PublicKeySize)
	}
	return i.signLeaf(newLeafTemplate(i.clusterID, subject, now), subject.PublicKey)
}

// IssueCredentials returns credentials for key, signed by the controller that c belongs to.
func (c *Credentials) IssueCredentials(role Role, id uint32, name string, key ed25519.PrivateKey, now time.Time) (*Credentials, error) {
	issued := &Credentials{ClusterID: c.ClusterID, Role: role, ID: id, Name: name, Key: key, Roots: c.Roots, Controllers: c.Controllers}
	var err error
	issued.Chain, err = c.Issuer.Issue(Subject{Role: role, ID: id, Name: name, PublicKey: issued.PublicKey()}, now)
	if err != nil {
		return nil, err
	}
	return issued, nil
}

func (i *Issuer) signLeaf(template *x509.Certificate, publicKey crypto.PublicKey) ([][]byte, error) {
	leaf, err := x509.CreateCertificate(rand.Reader, template, i.parsed, publicKey, i.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return append([][]byte{leaf}, i.chain[:len(i.chain)-1]...), nil
}

func newAuthorityTemplate(clusterID, name string, now time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name, Organization: []string{clusterID}},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
}

func newLeafTemplate(clusterID string, subject Subject, now time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: subject.Name},
		URIs:        []*url.URL{formatSubjectURI(clusterID, subject)},
		NotBefore:   now.Add(-backdating),
		NotAfter:    now.Add(LeafLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
}

func signCertificate(template, parent *x509.Certificate, publicKey crypto.PublicKey, signer crypto.Signer) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, signer)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}
