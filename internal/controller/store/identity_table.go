package store

import (
	"crypto/ed25519"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Identity is the allocation-free form of apiv1.Identity.
type Identity struct {
	ID   ids.Identity
	Name string
	// Sorted and shared.
	Attributes []string
	// PublicKey and KeyIndex are zero unless Enrolled.
	PublicKey [ed25519.PublicKeySize]byte
	// KeyIndex is the log index at which PublicKey was set.
	KeyIndex                               uint64
	Enrolled, SelfEnrolled, Admin, Blocked bool
	Staff                                  *apiv1.Staff
	// UnblockedMs is the cluster time at which a block was last lifted, or 0.
	UnblockedMs int64
	// BlockedMs is the cluster time of the latest block in force, or 0 if unknown.
	BlockedMs int64
	// blockIDs holds the emergency blocks that were committed or lifted.
	blockIDs blockIDList
	// Role is granted by the configuration. MappedRole only records what an ID token last granted.
	Role, MappedRole apiv1.Role
	// RecordedClaims is shared, and may be nil.
	RecordedClaims *apiv1.RecordedClaims
}

// blockHistory holds the fields of Identity that few identities have.
type blockHistory struct {
	blockedMs, unblockedMs int64
	blockIDs               blockIDList
}

// HasKey reports whether publicKey is the identity's committed key.
func (i Identity) HasKey(publicKey []byte) bool {
	return i.Enrolled && string(i.PublicKey[:]) == string(publicKey)
}

// KeyPrefix returns the first 8 bytes of the public key, big endian.
func (i Identity) KeyPrefix() uint64 { return binary.BigEndian.Uint64(i.PublicKey[:]) }

type identityFlags uint8

const (
	flagEnrolled identityFlags = 1 << iota
	flagAdmin
	flagBlocked
	flagSelfEnrolled
)

// The upper four bits of identityFlags hold two roles.
const (
	roleShift       = 4
	mappedRoleShift = 6
	roleMask        = 3
)

// identityRow holds no pointer. A nameLength of 0 means absent.
type identityRow struct {
	publicKey    [ed25519.PublicKeySize]byte
	keyIndex     uint64
	attributeSet uint32
	nameOffset   uint16
	nameLength   uint8
	flags        identityFlags
}

func (r *identityRow) has(flag identityFlags) bool { return r.flags&flag != 0 }

func (r *identityRow) readRole(shift int) apiv1.Role { return apiv1.Role(r.flags >> shift & roleMask) }

func (r *identityRow) isUsableAdmin() bool {
	return r.flags&(flagAdmin|flagEnrolled|flagBlocked) == flagAdmin|flagEnrolled
}

// identityPage has one pointer, and it comes first, so that the garbage
// collector scans one word for 64 identities.
type identityPage struct {
	// An ID never gets a second name, so this holds at most PageSize names.
	names string
	rows  [persistent.PageSize]identityRow
}

func (p *identityPage) readName(row *identityRow) string {
	return p.names[row.nameOffset:][:row.nameLength]
}

type identityTable struct {
	pages            persistent.Pages[identityPage]
	names            persistent.NameIndex
	attributes       attributeSets
	staff            persistent.Vector[*apiv1.Staff]
	claims           persistent.Vector[*apiv1.RecordedClaims]
	blocks           persistent.Vector[blockHistory]
	rowCount         int
	usableAdminCount int
	hashSum          uint64
}

// findRow returns a nil row if id is absent.
func (t *identityTable) findRow(id uint32) (*identityPage, *identityRow) {
	page := t.pages.Get(id)
	if page == nil || page.rows[id%persistent.PageSize].nameLength == 0 {
		return nil, nil
	}
	return page, &page.rows[id%persistent.PageSize]
}

func (t *identityTable) size() int                        { return t.rowCount }
func (t *identityTable) getHashSum() uint64               { return t.hashSum }
func (t *identityTable) findID(name string) uint32        { return t.names.Find(name, t.findName) }
func (t *identityTable) nameIndex() *persistent.NameIndex { return &t.names }

func (t *identityTable) findName(id uint32) string {
	if page, row := t.findRow(id); row != nil {
		return page.readName(row)
	}
	return ""
}

func (t *identityTable) findIdentity(id uint32) (Identity, bool) {
	page, row := t.findRow(id)
	if row == nil {
		return Identity{}, false
	}
	blocks := t.blocks.Get(id)
	return Identity{
		ID: ids.Identity(id), Name: page.readName(row), Attributes: t.attributes.findAttributes(row.attributeSet),
		PublicKey: row.publicKey, KeyIndex: row.keyIndex, Staff: t.staff.Get(id), UnblockedMs: blocks.unblockedMs, BlockedMs: blocks.blockedMs,
		blockIDs: blocks.blockIDs,
		Role:     row.readRole(roleShift), MappedRole: row.readRole(mappedRoleShift), RecordedClaims: t.claims.Get(id),
		Enrolled: row.has(flagEnrolled), SelfEnrolled: row.has(flagSelfEnrolled), Admin: row.has(flagAdmin), Blocked: row.has(flagBlocked),
	}, true
}

// findEntity returns ID 0 if the identity is absent, and false if it is absent or blocked.
func (t *identityTable) findEntity(id uint32) (policy.Entity, bool) {
	_, row := t.findRow(id)
	if row == nil {
		return policy.Entity{}, false
	}
	return policy.Entity{ID: id, Attributes: t.attributes.findAttributes(row.attributeSet)}, !row.has(flagBlocked)
}

// findMessage returns a new message, or nil if id is absent.
func (t *identityTable) findMessage(id uint32) *apiv1.Identity {
	page, row := t.findRow(id)
	if row == nil {
		return nil
	}
	identity := &apiv1.Identity{}
	t.fillMessage(identity, id, page, row)
	identity.PublicKey = slices.Clone(identity.PublicKey)
	return identity
}

// fillMessage overwrites identity, whose PublicKey then aliases row.
func (t *identityTable) fillMessage(identity *apiv1.Identity, id uint32, page *identityPage, row *identityRow) {
	blocks := t.blocks.Get(id)
	*identity = apiv1.Identity{
		Id: id, Name: page.readName(row), Attributes: t.attributes.findAttributes(row.attributeSet),
		Admin: trueOrNil(row.has(flagAdmin)), Blocked: trueOrNil(row.has(flagBlocked)),
		Staff: t.staff.Get(id), SelfEnrolled: row.has(flagSelfEnrolled), KeyIndex: row.keyIndex, RecordedClaims: t.claims.Get(id),
		UnblockedMs: blocks.unblockedMs, BlockedMs: blocks.blockedMs, BlockIds: blocks.blockIDs.decode(), MappedRole: row.readRole(mappedRoleShift),
	}
	if role := row.readRole(roleShift); role != apiv1.Role_ROLE_UNSPECIFIED {
		identity.Role = role.Enum()
	}
	if row.has(flagEnrolled) {
		identity.PublicKey = row.publicKey[:]
	}
}

// hashIdentity returns 0 if id is absent.
func (t *identityTable) hashIdentity(id uint32) uint64 {
	page, row := t.findRow(id)
	if row == nil {
		return 0
	}
	var identity apiv1.Identity
	t.fillMessage(&identity, id, page, row)
	return hashBody(&identity)
}

// scanObjects reuses one message, because the garbage of a whole table would start collections in every snapshot.
func (t *identityTable) scanObjects(visit func(*apiv1.Object) bool) {
	identity := &apiv1.Identity{}
	object := NewObject(identity)
	t.names.Ascend("", t.findName, func(id uint32) bool {
		page, row := t.findRow(id)
		t.fillMessage(identity, id, page, row)
		return visit(object)
	})
}

// trueOrNil gives an optional flag its stored form, in which false is absent.
func trueOrNil(value bool) *bool {
	if value {
		return new(true)
	}
	return nil
}

func (t *identityTable) findObject(id uint32) *apiv1.Object {
	if identity := t.findMessage(id); identity != nil {
		return NewObject(identity)
	}
	return nil
}

func (t *identityTable) allIDs() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for firstID, page := range t.pages.All() {
			for offset := range page.rows {
				if page.rows[offset].nameLength != 0 && !yield(firstID+uint32(offset)) {
					return
				}
			}
		}
	}
}

func encodeFlags(identity *apiv1.Identity) (flags identityFlags) {
	// In the order of the flag constants.
	for bit, isSet := range [...]bool{len(identity.PublicKey) > 0, identity.GetAdmin(), identity.GetBlocked(), identity.GetSelfEnrolled()} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags | identityFlags(identity.GetRole())<<roleShift | identityFlags(identity.MappedRole)<<mappedRoleShift
}

func (t *identityTable) putBody(owner persistent.Owner, body Body) bool {
	identity := body.(*apiv1.Identity)
	var previous identityRow
	if _, row := t.findRow(identity.Id); row != nil {
		previous = *row
	}
	previousHash := t.hashIdentity(identity.Id)
	next := previous
	next.flags, next.keyIndex = encodeFlags(identity), identity.KeyIndex
	copy(next.publicKey[:], identity.PublicKey)
	if !slices.Equal(t.attributes.findAttributes(previous.attributeSet), identity.Attributes) {
		next.attributeSet = t.attributes.acquire(owner, identity.Attributes)
		t.attributes.release(owner, previous.attributeSet)
	}
	blocks := blockHistory{identity.BlockedMs, identity.UnblockedMs, encodeBlockIDs(identity.BlockIds)}
	isNew := previous.nameLength == 0
	hasSameStaff := t.staff.Get(identity.Id).EqualVT(identity.Staff) && t.claims.Get(identity.Id).EqualVT(identity.RecordedClaims)
	if !isNew && next == previous && hasSameStaff && t.blocks.Get(identity.Id) == blocks {
		return false
	}
	page := t.pages.Edit(owner, identity.Id)
	if isNew {
		next.nameOffset, next.nameLength = uint16(len(page.names)), uint8(len(identity.Name))
		page.names += identity.Name
	}
	t.replaceRow(&page.rows[identity.Id%persistent.PageSize], next)
	t.staff.Set(owner, identity.Id, identity.Staff)
	t.claims.Set(owner, identity.Id, identity.RecordedClaims)
	t.blocks.Set(owner, identity.Id, blocks)
	t.hashSum += t.hashIdentity(identity.Id) - previousHash
	if isNew {
		t.names.Insert(owner, identity.Name, identity.Id, t.findName)
		t.rowCount++
	}
	return true
}

func (t *identityTable) replaceRow(row *identityRow, next identityRow) {
	if row.isUsableAdmin() {
		t.usableAdminCount--
	}
	if *row = next; row.isUsableAdmin() {
		t.usableAdminCount++
	}
}

func (t *identityTable) remove(owner persistent.Owner, id uint32) {
	t.hashSum -= t.hashIdentity(id)
	t.names.Delete(owner, t.findName(id), t.findName)
	t.staff.Set(owner, id, nil)
	t.claims.Set(owner, id, nil)
	t.blocks.Set(owner, id, blockHistory{})
	page := t.pages.Edit(owner, id)
	row := &page.rows[id%persistent.PageSize]
	t.attributes.release(owner, row.attributeSet)
	t.replaceRow(row, identityRow{})
	t.rowCount--
	if page.rows == [persistent.PageSize]identityRow{} {
		t.pages.Delete(owner, id)
	}
}
