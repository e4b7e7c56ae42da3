package token

import (
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxGrantDeltasSize keeps an encoded, signed grant within the 512 bytes of a handshake.
const maxGrantDeltasSize = 320

// FillGrant lists as many of serviceIDs in grant as fit, and returns the others. serviceIDs is ascending and not empty.
func FillGrant(grant *wirev1.Grant, serviceIDs []uint32) (remaining []uint32) {
	grant.ServiceId = serviceIDs[0]
	size := 0
	for index := 1; index < len(serviceIDs); index++ {
		delta := serviceIDs[index] - serviceIDs[index-1]
		if size += protowire.SizeVarint(uint64(delta)); size > maxGrantDeltasSize {
			return serviceIDs[index:]
		}
		grant.ServiceIdDeltas = append(grant.ServiceIdDeltas, delta)
	}
	return nil
}

// FillGrantWithRanges is FillGrant for many services, whose IDs are mostly consecutive. A host of v0.4.1 accepts only the first.
func FillGrantWithRanges(grant *wirev1.Grant, serviceIDs []uint32) (remaining []uint32) {
	grant.ServiceId = serviceIDs[0]
	for size, previous := 0, grant.ServiceId; len(serviceIDs) > 0; {
		first := serviceIDs[0]
		length := sort.Search(len(serviceIDs), func(offset int) bool { return serviceIDs[offset]-first != uint32(offset) })
		last := serviceIDs[length-1]
		if size += protowire.SizeVarint(uint64(first-previous)) + protowire.SizeVarint(uint64(last-first)); size > maxGrantDeltasSize {
			break
		}
		grant.ServiceRangeDeltas = append(grant.ServiceRangeDeltas, first-previous, last-first)
		previous, serviceIDs = last, serviceIDs[length:]
	}
	return serviceIDs
}

// GrantsService reports whether grant lists service.
func GrantsService(grant *wirev1.Grant, service ids.Service) bool {
	for last, deltas := uint64(grant.ServiceId), grant.ServiceRangeDeltas; len(deltas) >= 2; deltas = deltas[2:] {
		first := last + uint64(deltas[0])
		if last = first + uint64(deltas[1]); first <= uint64(service) && uint64(service) <= last {
			return true
		}
	}
	listed := uint64(grant.ServiceId)
	for _, delta := range grant.ServiceIdDeltas {
		if listed >= uint64(service) {
			break
		}
		listed += uint64(delta)
	}
	return listed == uint64(service)
}
