// Package ids gives the cluster's numeric identifiers distinct types.
// The value 0 always means "none", and the store never reuses a value.
package ids

import (
	"strconv"
	"strings"
)

type (
	// Controller survives a rejoin, unlike the member's Raft ID.
	Controller uint32
	// Router identifies an enrolled router.
	Router uint32
	// Identity identifies a device, host or administrator.
	Identity uint32
	// Service identifies a service.
	Service uint32
	// Incarnation is random for each start of a process.
	Incarnation uint64
	// Epoch orders the owners of the circuits of one ingress incarnation.
	Epoch uint64
	// Binding is random for each listener.
	Binding uint64
)

// UnresolvedIdentity is the identity_id of a pending block of a name. It is not 0, which
// stands for the host of every terminator that a router hosts itself.
const UnresolvedIdentity Identity = 1<<32 - 1

// Circuit is unique without coordination, because its ingress names it.
type Circuit struct {
	Ingress     Router
	Incarnation Incarnation
	Sequence    uint64
}

// String returns the form that the API and logs use.
func (c Circuit) String() string {
	// The access log calls this twice for each circuit, and fmt would take a fifth of its time.
	text := strconv.AppendUint(make([]byte, 0, 48), uint64(c.Ingress), 10)
	text = strconv.AppendUint(append(text, '-'), uint64(c.Incarnation), 16)
	return string(strconv.AppendUint(append(text, '-'), c.Sequence, 10))
}

// GetCircuitPrefix returns the part of a Circuit.String that the circuits of one incarnation of an ingress share.
func GetCircuitPrefix(circuitID string) string {
	return circuitID[:max(0, strings.LastIndexByte(circuitID, '-'))]
}

// ClusterEpochShift is the lowest bit of a log index that belongs to its cluster epoch.
const ClusterEpochShift = 40

// GetClusterEpoch returns the cluster epoch of a log index.
func GetClusterEpoch(index uint64) uint64 { return index >> ClusterEpochShift }
