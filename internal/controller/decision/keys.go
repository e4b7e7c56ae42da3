package decision

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// certifiedKeySet is the committed signing keys at one version of the membership, under one certificate.
type certifiedKeySet struct {
	version     uint64
	credentials *pki.Credentials
	hash        []byte
	certified   *wirev1.CertifiedKeySet
}

// selectUnlessHeld returns nil if heldHash names the same keys.
func (k *certifiedKeySet) selectUnlessHeld(heldHash []byte) *wirev1.CertifiedKeySet {
	if bytes.Equal(heldHash, k.hash) {
		return nil
	}
	return k.certified
}

// readKeys returns this controller's signing key, and the key set that lists it.
func (a *Authority) readKeys(snapshot *store.Snapshot) (token.SigningKey, *certifiedKeySet, error) {
	key, err := a.selectSigningKey(snapshot)
	if err != nil {
		return key, nil, err
	}
	version, credentials := snapshot.Version(apiv1.Kind_KIND_CONTROLLER), a.credentials.Load()
	if cached := a.keySet.Load(); cached != nil && cached.version == version && cached.credentials == credentials {
		return key, cached, nil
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
		return key, nil, err
	}
	built := &certifiedKeySet{version: version, credentials: credentials, hash: token.HashKeySet(keySet), certified: certified}
	a.keySet.Store(built)
	return key, built, nil
}

// SignTime answers an endpoint's nonce with cluster time and the signing keys, at any lease age.
func (a *Authority) SignTime(state *State, request *wirev1.KeysRequest) (*wirev1.KeysReply, error) {
	if err := cmp.Or(checkNonce(request.Nonce), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	if state.Status.ClusterTime.IsZero() {
		return nil, state.NewError(apierror.NotReady, "the controller does not know cluster time")
	}
	key, keySet, err := a.readKeys(state.Snapshot)
	if err != nil {
		return nil, err
	}
	statement := &wirev1.TimeStatement{Nonce: request.Nonce, TimeMs: state.Status.ClusterTime.UnixMilli(), KeySetHash: keySet.hash}
	return &wirev1.KeysReply{Time: token.SignTimeStatement(key, a.clusterID, statement), KeySet: keySet.selectUnlessHeld(request.KeySetHash)}, nil
}

func checkNonce(nonce []byte) error {
	if len(nonce) > token.MaxNonceSize {
		return apierror.New(apierror.InvalidArgument, "the nonce is too large: size=%d limit=%d", len(nonce), token.MaxNonceSize)
	}
	return nil
}
