package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// fileVersion is the version of the credentials and root key formats.
const fileVersion = 1

// OpenSSL skips the PEM types that it does not know, so curl accepts a
// credentials file as its client certificate and key.
const (
	blockHeader      = "HOLDFAST HEADER"
	blockTLSKey      = "PRIVATE KEY"
	blockCertificate = "CERTIFICATE"
	blockRoot        = "HOLDFAST ROOT"
	blockNodeKey     = "HOLDFAST NODE KEY"
	blockIssuerKey   = "HOLDFAST ISSUER KEY"
	blockRootKey     = "HOLDFAST ROOT KEY"
	blockPendingKey  = "HOLDFAST PENDING KEY"
)

type fileHeader struct {
	Version          int             `json:"version"`
	Controllers      []string        `json:"controllers,omitempty"`
	ControllersIndex uint64          `json:"controllers_index,omitempty"`
	RootsIndex       uint64          `json:"roots_index,omitempty"`
	Routers          []RouterAddress `json:"routers,omitempty"`
	RevokedIssuers   [][]byte        `json:"revoked_issuers,omitempty"`
	RevocationEpoch  uint64          `json:"revocation_epoch,omitempty"`
	MemberIssuers    [][]byte        `json:"member_issuers,omitempty"`
	RaftMembership   RaftMembership  `json:"raft_membership,omitzero"`
}

// bundle is the content of a PEM file, by block type.
type bundle map[string][][]byte

var blockOrder = []string{blockHeader, blockTLSKey, blockCertificate, blockRoot, blockNodeKey, blockIssuerKey, blockRootKey, blockPendingKey}

func (b bundle) encode() []byte {
	var content []byte
	for _, blockType := range blockOrder {
		for _, der := range b[blockType] {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})...)
		}
	}
	return content
}

// encodeFile ignores errors, which only an unsupported type of header or key can cause.
func (b bundle) encodeFile(header fileHeader, keys map[string]crypto.Signer) []byte {
	header.Version = fileVersion
	encodedHeader, _ := json.Marshal(header)
	b[blockHeader] = [][]byte{encodedHeader}
	for blockType, key := range keys {
		der, _ := x509.MarshalPKCS8PrivateKey(key)
		b[blockType] = [][]byte{der}
	}
	return b.encode()
}

func (b bundle) save(path string, header fileHeader, keys map[string]crypto.Signer) error {
	return atomicfile.Write(path, b.encodeFile(header, keys), atomicfile.Private)
}

func decodeBundle(content []byte) (bundle, fileHeader, error) {
	blocks := bundle{}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks[block.Type] = append(blocks[block.Type], block.Bytes)
	}
	var header fileHeader
	if len(blocks[blockHeader]) != 1 {
		return nil, header, fmt.Errorf("not a Holdfast key file: expected one %s block", blockHeader)
	}
	if err := json.Unmarshal(blocks[blockHeader][0], &header); err != nil {
		return nil, header, fmt.Errorf("parse %s block: %w", blockHeader, err)
	}
	if header.Version != fileVersion {
		return nil, header, fmt.Errorf("format version=%d, expected %d", header.Version, fileVersion)
	}
	return blocks, header, nil
}

func parseKey[Key crypto.Signer](blocks bundle, blockType string) (Key, error) {
	var key Key
	if len(blocks[blockType]) != 1 {
		return key, fmt.Errorf("expected one %s block, found %d", blockType, len(blocks[blockType]))
	}
	parsed, err := x509.ParsePKCS8PrivateKey(blocks[blockType][0])
	if err != nil {
		return key, fmt.Errorf("parse %s block: %w", blockType, err)
	}
	key, ok := parsed.(Key)
	if !ok {
		return key, fmt.Errorf("%s block holds a %T, expected a %T", blockType, parsed, key)
	}
	return key, nil
}

// Save replaces the file at path atomically, with mode 0600.
func (c *Credentials) Save(path string) error {
	return atomicfile.Write(path, c.Encode(), atomicfile.Private)
}

// Encode returns the content of the file that Save writes.
func (c *Credentials) Encode() []byte {
	keys := map[string]crypto.Signer{blockTLSKey: c.Key}
	if c.Issuer != nil {
		keys = map[string]crypto.Signer{blockTLSKey: c.TLSKey, blockNodeKey: c.Key, blockIssuerKey: c.Issuer.key}
	}
	header := fileHeader{
		Controllers: c.Controllers, ControllersIndex: c.ControllersIndex, Routers: c.Routers,
		RevokedIssuers: c.RevokedIssuers, RevocationEpoch: c.RevocationEpoch, MemberIssuers: c.MemberIssuers,
		RaftMembership: c.RaftMembership, RootsIndex: c.RootsIndex,
	}
	return bundle{blockCertificate: c.Chain, blockRoot: c.Roots}.encodeFile(header, keys)
}

// LoadCredentials reads and verifies a file that Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	return loadFile(path, "credentials", ParseCredentials)
}

func loadFile[Content any](path, description string, parse func([]byte) (*Content, error)) (*Content, error) {
	content, err := atomicfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", description, err)
	}
	parsed, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s file %s: %w", description, path, err)
	}
	return parsed, nil
}

// ParseCredentials verifies what Encode returned.
func ParseCredentials(content []byte) (*Credentials, error) {
	blocks, header, err := decodeBundle(content)
	if err != nil {
		return nil, err
	}
	keyBlock := blockTLSKey
	if len(blocks[blockNodeKey]) > 0 {
		keyBlock = blockNodeKey
	}
	key, err := parseKey[ed25519.PrivateKey](blocks, keyBlock)
	if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(key, blocks[blockCertificate], blocks[blockRoot])
	if err != nil {
		return nil, err
	}
	credentials.Controllers, credentials.Routers, credentials.RevokedIssuers = header.Controllers, header.Routers, header.RevokedIssuers
	credentials.ControllersIndex, credentials.RaftMembership = header.ControllersIndex, header.RaftMembership
	credentials.RootsIndex = header.RootsIndex
	credentials.RevocationEpoch, credentials.MemberIssuers = header.RevocationEpoch, header.MemberIssuers
	if credentials.Role == RoleController {
		if err := credentials.loadControllerKeys(blocks); err != nil {
			return nil, err
		}
	}
	return credentials, nil
}

func (c *Credentials) loadControllerKeys(blocks bundle) error {
	tlsKey, err := parseKey[*ecdsa.PrivateKey](blocks, blockTLSKey)
	if err != nil {
		return err
	}
	issuerKey, err := parseKey[*ecdsa.PrivateKey](blocks, blockIssuerKey)
	if err != nil {
		return err
	}
	leaf, _, err := c.readLeaf()
	if err != nil {
		return err
	}
	if !tlsKey.PublicKey.Equal(leaf.PublicKey) {
		return errors.New("the controller's TLS key does not match its certificate")
	}
	c.TLSKey = tlsKey
	c.Issuer, err = newIssuer(c.ClusterID, issuerKey, c.Chain[1:])
	return err
}

// Save writes the root's certificates and private key atomically, with mode 0600.
func (r *Root) Save(path string) error {
	certificates := [][]byte{r.Certificate}
	if r.CrossCertificate != nil {
		certificates = append(certificates, r.CrossCertificate)
	}
	if r.predecessor != nil {
		certificates = append(certificates, r.predecessor)
	}
	return bundle{blockCertificate: certificates}.save(path, fileHeader{}, map[string]crypto.Signer{blockRootKey: r.key})
}

// LoadRoot reads a file that Root.Save wrote.
func LoadRoot(path string) (*Root, error) { return loadFile(path, "root key", parseRoot) }

func parseRoot(content []byte) (*Root, error) {
	blocks, _, err := decodeBundle(content)
	if err != nil {
		return nil, err
	}
	key, err := parseKey[*ecdsa.PrivateKey](blocks, blockRootKey)
	if err != nil {
		return nil, err
	}
	chain, err := parseChain(blocks[blockCertificate])
	if err != nil {
		return nil, err
	}
	if len(chain) == 0 || !key.PublicKey.Equal(chain[0].PublicKey) || len(chain[0].Subject.Organization) != 1 {
		return nil, errors.New("root key does not match the certificate")
	}
	root := &Root{ClusterID: chain[0].Subject.Organization[0], Certificate: chain[0].Raw, key: key, parsed: chain[0], entropy: rand.Reader}
	if len(chain) > 1 {
		root.CrossCertificate = chain[1].Raw
	}
	if len(chain) > 2 {
		root.predecessor = chain[2].Raw
	}
	return root, nil
}

// EncodeRoots returns DER certificates as the PEM that `curl --cacert` reads.
func EncodeRoots(roots [][]byte) []byte { return bundle{blockCertificate: roots}.encode() }
