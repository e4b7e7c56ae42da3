package endpoint

import "github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"

const tableBlockSize = 64

// table is a map whose pointers lie in about the order of their insertion. The collector then marks their
// objects page by page, and not in the order of a hash, which costs a cache miss for each. The zero value is empty.
type table[Key comparable, Value any] struct {
	// slots has no pointers if Key has none. Slot n is blocks[n/tableBlockSize][n%tableBlockSize].
	slots     map[Key]uint32
	blocks    []*[tableBlockSize]*Value
	freeSlots fifo.Queue[uint32]
}

func (t *table[Key, Value]) locate(slot uint32) **Value {
	return &t.blocks[slot/tableBlockSize][slot%tableBlockSize]
}

func (t *table[Key, Value]) count() int { return len(t.slots) }

// get returns the value of key, or nil.
func (t *table[Key, Value]) get(key Key) *Value {
	if slot, isFound := t.slots[key]; isFound {
		return *t.locate(slot)
	}
	return nil
}

// findSlot returns the slot of a key that has an entry.
func (t *table[Key, Value]) findSlot(key Key) uint32 { return t.slots[key] }

// getSlot returns the value in a slot that findSlot has returned. After its removal that is nil or another value.
func (t *table[Key, Value]) getSlot(slot uint32) *Value {
	if int(slot/tableBlockSize) >= len(t.blocks) {
		return nil
	}
	return *t.locate(slot)
}

// add adds the entry of a key that has none.
func (t *table[Key, Value]) add(key Key, value *Value) {
	if t.slots == nil {
		t.slots = map[Key]uint32{}
	}
	slot := uint32(len(t.slots))
	if !t.freeSlots.IsEmpty() {
		slot = t.freeSlots.Pop()
	} else if slot%tableBlockSize == 0 {
		t.blocks = append(t.blocks, new([tableBlockSize]*Value))
	}
	t.slots[key] = slot
	*t.locate(slot) = value
}

// remove removes the entry of key, if there is one.
func (t *table[Key, Value]) remove(key Key) {
	slot, isFound := t.slots[key]
	if !isFound {
		return
	}
	delete(t.slots, key)
	*t.locate(slot) = nil
	t.freeSlots.Push(slot)
	if len(t.slots) == 0 {
		*t = table[Key, Value]{}
	}
}

// listValues returns the values in an order that depends only on the calls made.
func (t *table[Key, Value]) listValues() []*Value {
	values := make([]*Value, 0, t.count())
	for _, block := range t.blocks {
		for _, value := range block {
			if value != nil {
				values = append(values, value)
			}
		}
	}
	return values
}
