package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// WitnessQueryTimeout is how long a controller waits for the answer to a WitnessRequest.
const WitnessQueryTimeout = 500 * time.Millisecond

// MajorityReportWindow is how long a router reports a controller that has claimed a majority. A shorter silence,
// as in a restart or a pause, so permits no forced recovery.
const MajorityReportWindow = 5 * time.Second

// A cluster epoch's ID is epochRandomSize random bytes, then 4 bytes for each
// survivor. The signature so covers who may follow the epoch.
const epochRandomSize = 16

// EpochPath is where a controller takes a POST of a WitnessReport's signed epochs, from a sender that it need not know.
const EpochPath = "/cluster-epoch"

// IsSurvivor reports whether the forced recovery that started epoch has named controller.
func IsSurvivor(epoch *wirev1.ClusterEpoch, controller ids.Controller) bool {
	for survivor := range slices.Chunk(epoch.Id[min(epochRandomSize, len(epoch.Id)):], 4) {
		if len(survivor) == 4 && ids.Controller(binary.BigEndian.Uint32(survivor)) == controller {
			return true
		}
	}
	return false
}

// DivergenceMarker is no controller's ID. An epoch that ends diverged histories lists it among its survivors.
const DivergenceMarker ids.Controller = 0

// EndsDivergence reports whether an index or an ID from before epoch may belong to a discarded history. epoch may be nil.
func EndsDivergence(epoch *wirev1.ClusterEpoch) bool {
	return epoch != nil && IsSurvivor(epoch, DivergenceMarker)
}

// HashName distinguishes the objects to which diverged histories have given one ID. It is 0 for "".
func HashName(name string) (hash uint32) {
	const fnvPrime = 16777619
	for index := range len(name) {
		hash = (hash ^ uint32(name[index])) * fnvPrime
	}
	return hash
}

// epochShift is the position of the cluster epoch's number in a log index.
const epochShift = 40

// IsInEarlierEpoch reports whether a cluster epoch has started after index and at or before laterIndex.
func IsInEarlierEpoch(index, laterIndex uint64) bool {
	return index>>epochShift < laterIndex>>epochShift
}

// IsEpochStart reports whether index is the first of a cluster epoch, and so not that of a write.
func IsEpochStart(index uint64) bool {
	return index%(1<<epochShift) == 0
}

// ContainsIndex reports whether index is in indexes, which may be nil.
func ContainsIndex(indexes *wirev1.IndexRange, index uint64) bool {
	return indexes.GetAfter() < index && index < indexes.GetBefore()
}
