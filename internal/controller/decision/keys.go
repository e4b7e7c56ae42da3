package decision

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// signer is this controller's committed key with the greatest ID, and all committed signing keys, at one version of the membership, under one certificate.
type signer struct {
	key         token.SigningKey
	version     uint64
	credentials *pki.Credentials
	hash        []byte
	certified   *wirev1.CertifiedKeySet
}

// selectUnlessHeld returns nil if heldHash names the same keys.
func (k *signer) selectUnlessHeld(heldHash []byte) *wirev1.CertifiedKeySet {
	if bytes.Equal(heldHash, k.hash) {
		return nil
	}
	return k.certified
}

func (a *Authority) readSigner(snapshot *store.Snapshot) (*signer, error) {
	version, credentials := snapshot.KeySetVersion(), a.credentials.Load()
	if cached := a.signer.Load(); cached != nil && cached.version == version && cached.credentials == credentials {
		return cached, nil
	}
	var key token.SigningKey
	for _, committed := range snapshot.Controller(ids.Controller(credentials.ID)).GetSigningKeys() {
		private := credentials.SigningKey(committed.Id)
		if committed.Id >= key.ID.Key && bytes.Equal(private.Public().(ed25519.PublicKey), committed.PublicKey) {
			key = token.SigningKey{ID: token.KeyID{Controller: ids.Controller(credentials.ID), Key: committed.Id}, Private: private}
		}
	}
	if key.Private == nil {
		return nil, apierror.New(apierror.NotReady, "controller %q has no committed signing key", credentials.Name)
	}
	keySet := &wirev1.KeySet{Index: version}
	for controller := range snapshot.Controllers() {
		for _, committed := range controller.SigningKeys {
			keySet.Keys = append(keySet.Keys, &wirev1.PublicSigningKey{ControllerId: controller.Id, KeyId: committed.Id, PublicKey: committed.PublicKey})
		}
	}
	slices.SortFunc(keySet.Keys, func(a, b *wirev1.PublicSigningKey) int {
		return cmp.Or(cmp.Compare(a.ControllerId, b.ControllerId), cmp.Compare(a.KeyId, b.KeyId))
	})
	certified, err := token.CertifyKeySet(credentials, keySet)
	if err != nil {
		return nil, err
	}
	built := &signer{key: key, version: version, credentials: credentials, hash: token.HashKeySet(keySet), certified: certified}
	a.signer.Store(built)
	return built, nil
}

// DescribeKeySet returns Status.key_set.
func (a *Authority) DescribeKeySet(snapshot *store.Snapshot) *wirev1.KeySetVersion {
	const hashPrefixSize = 8
	signer, err := a.readSigner(snapshot)
	if err != nil {
		return nil
	}
	return &wirev1.KeySetVersion{Index: signer.version, HashPrefix: signer.hash[:hashPrefixSize]}
}

// SignTime answers an endpoint's nonce with cluster time and the signing keys, at any lease age.
func (a *Authority) SignTime(state *State, request *wirev1.KeysRequest) (*wirev1.KeysReply, error) {
	if err := cmp.Or(checkNonce(request.Nonce), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	if state.Status.ClusterTime.IsZero() {
		return nil, state.NewError(apierror.NotReady, "the controller does not know cluster time")
	}
	signer, err := a.readSigner(state.Snapshot)
	if err != nil {
		return nil, err
	}
	statement := &wirev1.TimeStatement{Nonce: request.Nonce, TimeMs: state.Status.ClusterTime.UnixMilli(), KeySetHash: signer.hash}
	return &wirev1.KeysReply{Time: token.SignTimeStatement(signer.key, a.clusterID, statement), KeySet: signer.selectUnlessHeld(request.KeySetHash)}, nil
}

func checkNonce(nonce []byte) error {
	if len(nonce) > token.MaxNonceSize {
		return apierror.New(apierror.InvalidArgument, "the nonce is too large: size=%d limit=%d", len(nonce), token.MaxNonceSize)
	}
	return nil
}
