package store

import (
	"iter"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// objectTable is what the tables of all kinds have in common.
type objectTable interface {
	size() int
	// getHashSum returns the sum of hashBody over the objects.
	getHashSum() uint64
	// findID returns 0 if name is absent.
	findID(name string) uint32
	// findName returns "" if id is absent.
	findName(id uint32) string
	// findObject returns nil if id is absent.
	findObject(id uint32) *apiv1.Object
	// scanObjects visits the objects in name order until visit returns false. Each is valid only during its call.
	scanObjects(visit func(*apiv1.Object) bool)
	// allIDs is in ascending order.
	allIDs() iter.Seq[uint32]
	nameIndex() *persistent.NameIndex
	// putBody creates or replaces by ID, and reports whether anything changed.
	// A replacement has the same name.
	putBody(owner persistent.Owner, body Body) bool
	remove(owner persistent.Owner, id uint32)
}

type row[T any] interface {
	comparable
	Body
	message
	EqualVT(T) bool
}

// table holds immutable protobuf messages by ID and by name.
type table[T row[T]] struct {
	rows     persistent.Vector[T]
	names    persistent.NameIndex
	rowCount int
	hashSum  uint64
}

func (t *table[T]) size() int                        { return t.rowCount }
func (t *table[T]) getHashSum() uint64               { return t.hashSum }
func (t *table[T]) findID(name string) uint32        { return t.names.Find(name, t.findName) }
func (t *table[T]) findName(id uint32) string        { return t.rows.Get(id).GetName() }
func (t *table[T]) findByName(name string) T         { return t.rows.Get(t.findID(name)) }
func (t *table[T]) nameIndex() *persistent.NameIndex { return &t.names }

func (t *table[T]) findObject(id uint32) *apiv1.Object {
	if body := t.rows.Get(id); body.GetId() != 0 {
		return NewObject(body)
	}
	return nil
}

func (t *table[T]) scanObjects(visit func(*apiv1.Object) bool) {
	t.inNameOrder()(func(body T) bool { return visit(NewObject(body)) })
}

func (t *table[T]) allIDs() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for body := range t.rows.All() {
			if !yield(body.GetId()) {
				return
			}
		}
	}
}

func (t *table[T]) inNameOrder() iter.Seq[T] {
	return func(yield func(T) bool) {
		t.names.Ascend("", t.findName, func(id uint32) bool { return yield(t.rows.Get(id)) })
	}
}

func (t *table[T]) putBody(owner persistent.Owner, body Body) bool {
	next := body.(T)
	previous := t.rows.Get(next.GetId())
	if previous.EqualVT(next) {
		return false
	}
	t.rows.Set(owner, next.GetId(), next)
	if previous.GetId() == 0 {
		t.names.Insert(owner, next.GetName(), next.GetId(), t.findName)
		t.rowCount++
	} else {
		t.hashSum -= hashBody(previous)
	}
	t.hashSum += hashBody(next)
	return true
}

func (t *table[T]) remove(owner persistent.Owner, id uint32) {
	var absent T
	t.hashSum -= hashBody(t.rows.Get(id))
	t.names.Delete(owner, t.findName(id), t.findName)
	t.rows.Set(owner, id, absent)
	t.rowCount--
}
