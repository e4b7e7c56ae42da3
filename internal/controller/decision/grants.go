package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxRangeGrantCount bounds the signatures and the size of a login. It covers up to 2,560 ranges of IDs.
const maxRangeGrantCount = 16

// signLoginGrants returns the grants for the services that a token of device does not list.
func (a *Authority) signLoginGrants(state *State, device *wirev1.Device) ([][]byte, error) {
	serviceIDs := state.Snapshot.View(ids.Identity(device.IdentityId)).ServiceIDs
	rangedIDs := serviceIDs[min(len(serviceIDs), token.MaxGrantedServices):]
	listedIDs := serviceIDs[min(len(serviceIDs), token.MaxListedServices) : len(serviceIDs)-len(rangedIDs)]
	var grants []*wirev1.Grant
	for len(listedIDs) > 0 {
		grants = append(grants, new(wirev1.Grant))
		listedIDs = token.FillGrant(grants[len(grants)-1], listedIDs)
	}
	for count := 0; count < maxRangeGrantCount && len(rangedIDs) > 0; count++ {
		grants = append(grants, new(wirev1.Grant))
		rangedIDs = token.FillGrantWithRanges(grants[len(grants)-1], rangedIDs)
	}
	return a.signGrants(state, device, state.ComputeSessionExpiry().UnixMilli(), grants)
}

// signGrants completes and encodes grants, which so far have only their services.
func (a *Authority) signGrants(state *State, device *wirev1.Device, sessionExpiryMs int64, grants []*wirev1.Grant) (encoded [][]byte, err error) {
	signer, err := a.readSigner(state.Snapshot)
	if err != nil {
		return nil, err
	}
	for _, grant := range grants {
		grant.IdentityId, grant.PublicKey, grant.ExpiryMs = device.IdentityId, device.PublicKey, min(sessionExpiryMs, state.ServeDeadlineMs())
		encoded = append(encoded, token.Encode(token.SignGrantStatement(signer.key, a.clusterID, grant)))
	}
	return encoded, nil
}
