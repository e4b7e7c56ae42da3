package token

import (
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

// GrantsService reports whether grant lists service.
func GrantsService(grant *wirev1.Grant, service ids.Service) bool {
	listed := uint64(grant.ServiceId)
	for _, delta := range grant.ServiceIdDeltas {
		if listed >= uint64(service) {
			break
		}
		listed += uint64(delta)
	}
	return listed == uint64(service)
}
