package feed

import wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"

// ConvertChanges returns the losses that a controller without a feed announces with changes.
func ConvertChanges(changes *wirev1.Changes) *wirev1.FeedLosses {
	encodeIDs := func(listed []uint32) []uint32 {
		var ranges idRanges
		for _, id := range listed {
			ranges = ranges.appendID(id)
		}
		return ranges.cover(maxLossRanges).encode()
	}
	lost := &wirev1.FeedLosses{
		Index: changes.RevocationIndex, IdentityRanges: encodeIDs(changes.Identities),
		ServiceRanges: encodeIDs(changes.Services), RouterRanges: encodeIDs(changes.Routers),
	}
	if changes.Everything || changes.Lost != nil {
		lost.IdentityRanges = everyID.encode()
	}
	return lost
}
