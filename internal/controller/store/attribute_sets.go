package store

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
)

const attributeBucketCount = 1 << 16

var (
	attributeSeed = maphash.MakeSeed()
	// recentAttributes is a direct-mapped cache that lets sets share their strings. A collision only costs a copy.
	recentAttributes [1 << 16]atomic.Pointer[string]
)

func internAttribute(attribute string) string {
	slot := &recentAttributes[maphash.String(attributeSeed, attribute)%uint64(len(recentAttributes))]
	shared := slot.Load()
	if shared == nil || *shared != attribute {
		shared = new(strings.Clone(attribute))
		slot.Store(shared)
	}
	return *shared
}

// attributeSets interns the attribute lists of identities. ID 0 is the empty
// list. IDs and hashes are local to one process and appear in no snapshot stream.
type attributeSets struct {
	// shortSets holds the lists that fit, and longSets the others. An entry of shortSets is never
	// overwritten, because callers keep slices of it. Its page is deleted with the page's last reference.
	shortSets       persistent.Pages[[persistent.PageSize]shortSet]
	longSets        persistent.Vector[*[]string]
	referenceCounts persistent.Vector[uint32]
	// buckets is a hash table whose slices are immutable.
	buckets persistent.Vector[*[]bucketEntry]
	lastID  uint32
}

// shortSet is padded with empty strings, which are not valid attributes. It is no object of its own,
// which saves each access decision a cache miss, and the garbage collector millions of marks.
type shortSet [4]string

type bucketEntry struct{ hash, id uint32 }

func hashAttributes(attributes []string) uint32 {
	var hash uint64
	for _, attribute := range attributes {
		hash += maphash.String(attributeSeed, attribute)
	}
	return uint32(hash)
}

func (a *attributeSets) findBucket(hash uint32) []bucketEntry {
	if bucket := a.buckets.Get(hash % attributeBucketCount); bucket != nil {
		return *bucket
	}
	return nil
}

func (a *attributeSets) findAttributes(id uint32) []string {
	if id == 0 {
		return nil
	}
	if long := a.longSets.Get(id); long != nil {
		return *long
	}
	set := &a.shortSets.Get(id)[id%persistent.PageSize]
	length := len(set)
	for length > 0 && set[length-1] == "" {
		length--
	}
	return set[:length:length]
}

// acquire adds a reference to the set of the sorted attributes, and returns its ID.
func (a *attributeSets) acquire(owner persistent.Owner, attributes []string) uint32 {
	if len(attributes) == 0 {
		return 0
	}
	hash := hashAttributes(attributes)
	for _, entry := range a.findBucket(hash) {
		if entry.hash == hash && slices.Equal(a.findAttributes(entry.id), attributes) {
			a.referenceCounts.Set(owner, entry.id, a.referenceCounts.Get(entry.id)+1)
			return entry.id
		}
	}
	interned := make([]string, len(attributes))
	for i, attribute := range attributes {
		interned[i] = internAttribute(attribute)
	}
	a.lastID++
	if len(interned) <= len(shortSet{}) {
		copy(a.shortSets.Edit(owner, a.lastID)[a.lastID%persistent.PageSize][:], interned)
	} else {
		a.longSets.Set(owner, a.lastID, &interned)
	}
	a.referenceCounts.Set(owner, a.lastID, 1)
	a.buckets.Set(owner, hash%attributeBucketCount, new(slices.Concat(a.findBucket(hash), []bucketEntry{{hash, a.lastID}})))
	return a.lastID
}

func (a *attributeSets) release(owner persistent.Owner, id uint32) {
	if id == 0 {
		return
	}
	remaining := a.referenceCounts.Get(id) - 1
	a.referenceCounts.Set(owner, id, remaining)
	if remaining == 0 {
		hash := hashAttributes(a.findAttributes(id))
		bucket := slices.DeleteFunc(slices.Clone(a.findBucket(hash)), func(entry bucketEntry) bool { return entry.id == id })
		a.buckets.Set(owner, hash%attributeBucketCount, &bucket)
		a.longSets.Set(owner, id, nil)
		if !a.referenceCounts.HasPage(id) {
			a.shortSets.Delete(owner, id)
		}
	}
}
