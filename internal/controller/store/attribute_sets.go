package store

import (
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/controller/store/persistent"
)

// attributeSets interns the attribute lists of identities. ID 0 is the empty
// list. The IDs are local to one process and appear in no snapshot stream.
type attributeSets struct {
	sets            persistent.Vector[*attributeSet]
	referenceCounts persistent.Vector[uint32]
	keys            persistent.NameIndex
	lastID          uint32
}

type attributeSet struct {
	key        string
	attributes []string
}

func (a *attributeSets) findKey(id uint32) string { return a.sets.Get(id).key }

func (a *attributeSets) findAttributes(id uint32) []string {
	if id == 0 {
		return nil
	}
	return a.sets.Get(id).attributes
}

// acquire adds a reference to the set of the sorted attributes, and returns its ID.
func (a *attributeSets) acquire(owner persistent.Owner, attributes []string) uint32 {
	if len(attributes) == 0 {
		return 0
	}
	key := strings.Join(attributes, " ")
	id := a.keys.Find(key, a.findKey)
	if id == 0 {
		a.lastID++
		id = a.lastID
		a.sets.Set(owner, id, &attributeSet{key, strings.Split(key, " ")})
		a.keys.Insert(owner, key, id, a.findKey)
	}
	a.referenceCounts.Set(owner, id, a.referenceCounts.Get(id)+1)
	return id
}

func (a *attributeSets) release(owner persistent.Owner, id uint32) {
	if id == 0 {
		return
	}
	remaining := a.referenceCounts.Get(id) - 1
	a.referenceCounts.Set(owner, id, remaining)
	if remaining == 0 {
		a.keys.Delete(owner, a.findKey(id), a.findKey)
		a.sets.Set(owner, id, nil)
	}
}
