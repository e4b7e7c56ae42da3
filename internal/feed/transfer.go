package feed

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// indexedTable is a table with the indexes of its policies and host settings. Copying the struct makes an independent version.
type indexedTable struct {
	table
	rules        policy.Index
	hostSettings persistent.NameIndex
}

// transfer collects pages beside a Replica, which changes only after the last. So no decision sees a part of an edit.
type transfer struct {
	owner              persistent.Owner
	records            indexedTable
	identityChanges    []*wirev1.IdentityChange
	identityHorizon    uint64
	lostRows           lostRows
	hasChangedServices bool
	// isReset says that the replica's history is not known to be a part of the controller's.
	isReset bool
	// head is that of the last page, and at first the one that the controller has announced.
	head *wirev1.FeedHead
	// request asks for the next page. It is nil after the last.
	request *wirev1.FeedRequest
	// fragment holds the start of an encoded record.
	fragment       []byte
	attributeLists map[string][]string
}

// canContinueAt reports whether a controller at head can send the next page.
func (t *transfer) canContinueAt(head *wirev1.FeedHead) bool {
	return head.GetIndex() >= t.head.Index && !protocol.IsInEarlierEpoch(t.head.Index, head.GetIndex())
}

// addPage takes ownership of page. After an error t must be discarded.
func (t *transfer) addPage(page *wirev1.FeedPage) error {
	if !t.canContinueAt(page.GetHead()) {
		return fmt.Errorf("a page at index=%d does not continue a transfer at index=%d", page.GetHead().GetIndex(), t.head.Index)
	}
	if page.StartsSnapshot {
		t.records, t.lostRows.isUnknown, t.hasChangedServices = indexedTable{}, true, true
	}
	t.head, t.request = page.Head, page.Next
	t.identityChanges = append(t.identityChanges, page.IdentityChanges...)
	t.identityHorizon = max(t.identityHorizon, page.IdentityHorizon)
	if err := t.addRecords(page.Records); err != nil {
		return err
	}
	return t.addFragment(page)
}

func (t *transfer) addRecord(record *wirev1.FeedRecord) error {
	hasKnownAction := record.Action >= 0 && record.Action <= apiv1.Action_ACTION_USE_ROUTER
	if record.Kind < policyKind || record.Kind >= kindCount || !hasKnownAction {
		return fmt.Errorf("unknown kind or action of a record: id=%d kind=%d action=%d", record.Id, record.Kind, record.Action)
	}
	record.Attributes = t.shareAttributes(record.Attributes)
	added, key := newRow(record, 0), newKey(record.Kind, record.Id)
	if before := t.records.findRow(key); mayRemoveAccess(before, added) {
		t.lostRows.add(key, before)
	}
	t.hasChangedServices = t.hasChangedServices || record.Kind == serviceKind
	if record.Kind == hostSettingsKind {
		t.records.putHostSettings(t.owner, record.Id, added)
		return nil
	}
	if t.records.putRow(t.owner, key, added) && record.Kind == policyKind {
		if t.records.rules.Remove(t.owner, record.Id); added != nil {
			t.records.rules.Add(t.owner, added.rule)
		}
	}
	return nil
}

// shareAttributes returns an earlier list that equals attributes, if there is one. Most routers and services have the same few.
func (t *transfer) shareAttributes(attributes []string) []string {
	// No attribute has a zero byte.
	key := strings.Join(attributes, "\x00")
	if _, isKnown := t.attributeLists[key]; !isKnown {
		t.attributeLists[key] = attributes
	}
	return t.attributeLists[key]
}

func (t *transfer) addFragment(page *wirev1.FeedPage) error {
	if len(page.Fragment) == 0 {
		return nil
	}
	if int(page.FragmentOffset) > len(t.fragment) {
		return fmt.Errorf("fragment_offset=%d exceeds the %d bytes that have arrived", page.FragmentOffset, len(t.fragment))
	}
	t.fragment = append(t.fragment[:page.FragmentOffset], page.Fragment...)
	if page.Next.GetFragmentOffset() != 0 {
		return nil
	}
	record, encoded := new(wirev1.FeedRecord), t.fragment
	t.fragment = nil
	if err := record.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode the fragments of a record: %w", err)
	}
	return t.addRecord(record)
}

// checkDigest follows the last page.
func (t *transfer) checkDigest() error {
	if t.records.digest != t.head.Digest {
		return fmt.Errorf("the records are of another history: index=%d digest=%x expected=%x",
			t.head.Index, t.records.digest, t.head.Digest)
	}
	return nil
}
