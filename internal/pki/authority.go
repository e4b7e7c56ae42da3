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
	"fmt"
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

	key    *ecdsa.PrivateKey
	parsed *x509.Certificate
}

// Issuer is a controller's intermediate CA. It is safe for concurrent use.
type Issuer struct {
	clusterID string
	key       *ecdsa.PrivateKey
	parsed    *x509.Certificate
	// chain is what follows a leaf: the intermediate, then any cross certificate.
	chain [][]byte
}

// NewRoot returns the CA of a new cluster with a random ID.
func NewRoot(now time.Time) (*Root, error) {
	clusterID := make([]byte, 8)
	rand.Read(clusterID)
	return createRoot(hex.EncodeToString(clusterID), now)
}

func createRoot(clusterID string, now time.Time) (*Root, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	// Successive roots need distinct names, or OpenSSL picks the wrong one.
	template := newAuthorityTemplate(clusterID, "Holdfast root "+rand.Text()[:8], now)
	parsed, err := signCertificate(template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return &Root{ClusterID: clusterID, Certificate: parsed.Raw, key: key, parsed: parsed}, nil
}

// NewSuccessor returns a new root for the same cluster, cross-signed by r.
func (r *Root) NewSuccessor(now time.Time) (*Root, error) {
	successor, err := createRoot(r.ClusterID, now)
	if err != nil {
		return nil, err
	}
	template := newAuthorityTemplate(r.ClusterID, successor.parsed.Subject.CommonName, now)
	cross, err := signCertificate(template, r.parsed, successor.key.Public(), r.key)
	if err != nil {
		return nil, err
	}
	successor.CrossCertificate = cross.Raw
	return successor, nil
}

// IssueController returns credentials with new keys and a new intermediate CA.
// hosts are the DNS names and IP addresses that HTTPS clients connect to.
func (r *Root) IssueController(id uint32, name string, hosts []string, now time.Time) (*Credentials, error) {
	issuerKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	tlsKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{ClusterID: r.ClusterID, Role: RoleController, ID: id, Name: name, Key: GenerateKey(), TLSKey: tlsKey}
	return r.certifyController(credentials, issuerKey, hosts, now)
}

// RecertifyController returns a copy of a controller's credentials with the same
// keys, under r. The copy trusts r in addition to its earlier roots.
func (r *Root) RecertifyController(credentials *Credentials, now time.Time) (*Credentials, error) {
	hosts, err := credentials.readHosts()
	if err != nil {
		return nil, err
	}
	if credentials.ClusterID != r.ClusterID {
		return nil, fmt.Errorf("credentials are for cluster %q, expected %q", credentials.ClusterID, r.ClusterID)
	}
	return r.certifyController(credentials, credentials.Issuer.key, hosts, now)
}

func (r *Root) certifyController(credentials *Credentials, issuerKey *ecdsa.PrivateKey, hosts []string, now time.Time) (*Credentials, error) {
	template := newAuthorityTemplate(r.ClusterID, "Holdfast controller "+credentials.Name, now)
	template.MaxPathLenZero = true
	parsed, err := signCertificate(template, r.parsed, issuerKey.Public(), r.key)
	if err != nil {
		return nil, err
	}
	result := *credentials
	result.Issuer = &Issuer{clusterID: r.ClusterID, key: issuerKey, parsed: parsed, chain: [][]byte{parsed.Raw}}
	if r.CrossCertificate != nil {
		result.Issuer.chain = append(result.Issuer.chain, r.CrossCertificate)
	}
	result.Roots = MergeDER([][]byte{r.Certificate}, credentials.Roots)
	return result.issueControllerLeaf(hosts, r.Certificate, now)
}

// RenewControllerLeaf returns a copy of a controller's credentials with a leaf
// that is valid from now.
func (c *Credentials) RenewControllerLeaf(now time.Time) (*Credentials, error) {
	hosts, err := c.readHosts()
	if err != nil {
		return nil, err
	}
	return c.issueControllerLeaf(hosts, c.Chain[len(c.Chain)-1], now)
}

// issueControllerLeaf ends the chain with root, because an enrolling client
// holds only that root's Fingerprint.
func (c *Credentials) issueControllerLeaf(hosts []string, root []byte, now time.Time) (*Credentials, error) {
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
	result.Chain = append(chain, root)
	return &result, nil
}

func (c *Credentials) readHosts() ([]string, error) {
	if c.Issuer == nil {
		return nil, fmt.Errorf("credentials %q have role %q, expected %q", c.Name, c.Role, RoleController)
	}
	leaf, err := x509.ParseCertificate(c.Chain[0])
	if err != nil {
		return nil, err
	}
	hosts := leaf.DNSNames
	for _, address := range leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, nil
}

// MergeDER returns first, followed by the certificates or keys of second that it lacks.
func MergeDER(first, second [][]byte) [][]byte {
	merged := slices.Clone(first)
	for _, root := range second {
		if !slices.ContainsFunc(merged, func(other []byte) bool { return slices.Equal(root, other) }) {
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
	return append([][]byte{leaf}, i.chain...), nil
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
