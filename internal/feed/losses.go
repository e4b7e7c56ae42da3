package feed

import (
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxLossRanges bounds each list of a FeedLosses, which every status must be able to carry.
const maxLossRanges = 128

// losses is a wirev1.FeedLosses. The zero value names nothing.
type losses struct {
	index      uint64
	records    [kindCount]idRanges
	identities idRanges
}

// addMessage makes l a superset of message too.
func (l *losses) addMessage(message *wirev1.FeedLosses) {
	for kind, encoded := range [kindCount][]uint32{
		policyKind: message.PolicyRanges, serviceKind: message.ServiceRanges, routerKind: message.RouterRanges,
		terminatorKind: message.TerminatorRanges,
	} {
		l.records[kind] = append(decodeRanges(encoded), l.records[kind]...).cover(maxLossRanges)
	}
	l.identities = append(decodeRanges(message.IdentityRanges), l.identities...).cover(maxLossRanges)
	l.index = max(l.index, message.Index)
}

// encode returns nil if l names nothing.
func (l *losses) encode() *wirev1.FeedLosses {
	if l.index == 0 {
		return nil
	}
	return &wirev1.FeedLosses{
		Index: l.index, PolicyRanges: l.records[policyKind].encode(), ServiceRanges: l.records[serviceKind].encode(),
		RouterRanges: l.records[routerKind].encode(), IdentityRanges: l.identities.encode(),
		TerminatorRanges: l.records[terminatorKind].encode(),
	}
}

// MergeLosses returns a superset of messages, or nil if they name nothing. Each may be nil.
func MergeLosses(messages ...*wirev1.FeedLosses) *wirev1.FeedLosses {
	var merged losses
	for _, message := range messages {
		if message != nil {
			merged.addMessage(message)
		}
	}
	return merged.encode()
}

// namesSubject reports whether l names an identity, the service or a router of access.
func (l *losses) namesSubject(access *policy.Access) bool {
	namesParty := l.identities.contains(uint32(access.Client.ID)) || l.identities.contains(uint32(access.Host.ID))
	namesRouter := l.records[routerKind].contains(uint32(access.Ingress)) || l.records[routerKind].contains(uint32(access.Egress))
	return namesParty || namesRouter || l.records[serviceKind].contains(uint32(access.Service))
}

// listLosses returns a superset of the records that have lost access after afterIndex, as far as the log knows.
func (l *Log) listLosses(afterIndex uint64) (lost losses) {
	if afterIndex >= l.lossIndex {
		return lost
	}
	for _, entry := range l.records.listEntries(position{afterIndex: afterIndex}) {
		if kind := entry.key.kind(); entry.isLoss {
			lost.index, lost.records[kind] = entry.index, lost.records[kind].appendID(entry.key.id())
		}
	}
	for _, change := range l.listLoadedLosses(afterIndex) {
		lost.index, lost.identities = max(lost.index, change.Index), append(lost.identities, decodeRanges(change.Ranges)...)
	}
	for _, entry := range l.identities.listEntries(position{afterIndex: afterIndex}) {
		if entry.isLoss {
			lost.index = max(lost.index, entry.index)
			lost.identities = append(lost.identities, decodeRanges(entry.identity.Ranges)...)
		}
	}
	// Without the names, every identity has lost access.
	if overflowIndex := max(l.records.overflowIndex, l.identities.overflowIndex); overflowIndex > afterIndex {
		lost.index, lost.identities = max(lost.index, overflowIndex), append(lost.identities, everyID...)
	}
	if len(lost.records[clusterKind]) > 0 {
		// Any token may be signed with the key that was removed.
		lost.identities = append(lost.identities, everyID...)
	}
	for kind := range lost.records {
		lost.records[kind] = lost.records[kind].cover(maxLossRanges)
	}
	lost.identities = lost.identities.cover(maxLossRanges)
	return lost
}
