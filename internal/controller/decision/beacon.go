package decision

import (
	"crypto/ed25519"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// verifiedBeacon is a key of Authority.beacons, which holds those of the last protocol.MaxBeaconAge.
// Only controllers sign beacons, twice a second each, which bounds its size.
type verifiedBeacon struct {
	timeMs    int64
	key       token.KeyID
	publicKey [ed25519.PublicKeySize]byte
	signature [ed25519.SignatureSize]byte
}

// SignBeacon returns nil while cluster time or the signing key is unknown.
func (a *Authority) SignBeacon(state *State) *wirev1.Beacon {
	signer, _ := a.readSigner(state.Snapshot)
	if signer == nil || !state.Status.Ready || state.Status.ClusterTime.IsZero() {
		return nil
	}
	return token.SignBeacon(signer.key, a.clusterID, state.Status.ClusterTime)
}

func (a *Authority) verifyBeacon(state *State, beacon *wirev1.Beacon) error {
	if len(beacon.GetSignature()) != ed25519.SignatureSize {
		return state.NewError(apierror.Unauthenticated, "the login has no signed beacon")
	}
	if offset := state.Status.ClusterTime.Sub(time.UnixMilli(beacon.TimeMs)).Abs(); offset > protocol.MaxBeaconAge {
		return state.NewError(apierror.Unauthenticated, "the beacon is not recent: offset=%s limit=%s", offset, protocol.MaxBeaconAge)
	}
	key := token.KeyID{Controller: ids.Controller(beacon.ControllerId), Key: beacon.KeyId}
	publicKey := state.Snapshot.SigningKey(key.Controller, key.Key)
	if len(publicKey) != ed25519.PublicKeySize {
		return state.NewError(apierror.UnknownKey, "signing key %s of the beacon is not committed", key)
	}
	entry := verifiedBeacon{beacon.TimeMs, key, [ed25519.PublicKeySize]byte(publicKey), [ed25519.SignatureSize]byte(beacon.Signature)}
	if _, isVerified := a.beacons.Load(entry); isVerified {
		return nil
	}
	if !token.VerifyBeacon(publicKey, a.clusterID, beacon) {
		return state.NewError(apierror.Unauthenticated, "the beacon has an invalid signature")
	}
	for cached := range a.beacons.Range {
		if state.Status.ClusterTime.Sub(time.UnixMilli(cached.(verifiedBeacon).timeMs)) > protocol.MaxBeaconAge {
			a.beacons.Delete(cached)
		}
	}
	a.beacons.Store(entry, nil)
	return nil
}
