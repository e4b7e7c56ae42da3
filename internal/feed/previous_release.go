package feed

import (
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A controller of v0.4.1 has no feed. Its status names the identities, services and routers that an edit may concern,
// and lists the subjects and permissions that the edit has removed. A complete list is exact, so it replaces the names of
// services and routers. The name of an identity stays, because no list shows the loss of an attribute.

// A status of v0.4.1 cuts its list only from minDenialLimit denials on. A PermissionSet counts as one, and one more for each denialSize bytes.
const (
	minDenialLimit = 1024
	denialSize     = 8
)

// ConvertChanges returns the losses that a controller without a feed announces with changes, for a replica at replicaIndex.
// followsStatus says that changes covers only the time since the controller's previous status.
func ConvertChanges(changes *wirev1.Changes, replicaIndex uint64, followsStatus bool) *wirev1.FeedLosses {
	var subjects []*wirev1.Denial
	var permissions []*wirev1.PermissionSet
	denialCount := 0
	for _, denial := range changes.Denials {
		denialCount += 1 + denial.Permissions.SizeVT()/denialSize
		if set := convertPermission(denial); set == nil {
			subjects = append(subjects, denial)
		} else if set.Index == 0 || set.Index > replicaIndex {
			permissions = append(permissions, set)
		}
	}
	isComplete := denialCount < minDenialLimit
	// Everything also stands for a replaced signing key, and for edits that the controller has forgotten. Neither has a list.
	isEverythingListed := isComplete && followsStatus && len(permissions) > 0
	lost := &wirev1.FeedLosses{Index: changes.RevocationIndex, IdentityRanges: encodeIDs(changes.Identities)}
	switch {
	case changes.Lost != nil, changes.Everything && !isEverythingListed:
		lost.IdentityRanges = everyID.encode()
	case !isComplete:
		lost.ServiceRanges, lost.RouterRanges = encodeIDs(changes.Services), encodeIDs(changes.Routers)
	case changes.Everything:
		// No identity is named, so each that has lost a permission may have lost an attribute.
		var identities idRanges
		for _, set := range permissions {
			identities = append(identities, decodeRanges(set.IdentityRanges)...)
		}
		lost.IdentityRanges, lost.RouterKeyRanges = identities.cover(maxLossRanges).encode(), everyID.encode()
	default:
		lost.RouterKeyRanges = encodeIDs(changes.Routers)
	}
	lost.Permissions = permissions
	return MergeLosses(lost, ConvertSubjects(changes.RevocationIndex, subjects))
}

// convertPermission returns nil if denial names a subject.
func convertPermission(denial *wirev1.Denial) *wirev1.PermissionSet {
	if denial.IdentityId == 0 || denial.ServiceId == 0 && denial.RouterId == 0 {
		return denial.Permissions
	}
	return &wirev1.PermissionSet{
		IdentityRanges: encodeIDs([]uint32{denial.IdentityId}), IsHost: denial.IsHost,
		ServiceRanges: encodeIDs([]uint32{denial.ServiceId}), RouterRanges: encodeIDs([]uint32{denial.RouterId}),
	}
}

// ConvertSubjects returns the losses of subjects, which have no access at index. A permission counts as its identity.
func ConvertSubjects(index uint64, subjects []*wirev1.Denial) *wirev1.FeedLosses {
	var identityIDs, serviceIDs, routerIDs []uint32
	for _, subject := range subjects {
		switch {
		case subject.GetIdentityId() != 0:
			identityIDs = append(identityIDs, subject.IdentityId)
		case subject.GetServiceId() != 0:
			serviceIDs = append(serviceIDs, subject.ServiceId)
		default:
			routerIDs = append(routerIDs, subject.GetRouterId())
		}
	}
	return &wirev1.FeedLosses{Index: index, IdentityRanges: encodeIDs(identityIDs), ServiceRanges: encodeIDs(serviceIDs), RouterRanges: encodeIDs(routerIDs)}
}

// encodeIDs omits 0, which is no ID.
func encodeIDs(listed []uint32) []uint32 {
	var ranges idRanges
	for _, id := range slices.DeleteFunc(slices.Clone(listed), func(id uint32) bool { return id == 0 }) {
		ranges = ranges.appendID(id)
	}
	return ranges.cover(maxLossRanges).encode()
}
