// Package capi presents the SDK as integer handles and calls with timeouts, which is what another language can hold and pass.
//
// A handle is never reused, so a call that races with Close fails with net.ErrClosed and never reaches another object.
// Every listener and connection belongs to a client, whose end releases them. bindings/c/holdfast.h documents each call.
package capi

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// Handle names an object of a Table. 0 names none.
type Handle uint64

// Table holds the open objects. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	// mutex is a leaf.
	mutex      sync.Mutex
	entries    map[Handle]*entry
	lastHandle Handle
}

type entry struct {
	object io.Closer
	// parent is a client, or 0. children is nil unless the entry is a parent.
	parent   Handle
	children map[Handle]struct{}
}

// add fails if parent is not 0 and has been closed meanwhile.
func (t *Table) add(object io.Closer, parent Handle) (Handle, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastHandle++
	if parent != 0 {
		owner := t.entries[parent]
		if owner == nil {
			return 0, sdk.ErrClosed
		}
		if owner.children == nil {
			owner.children = map[Handle]struct{}{}
		}
		owner.children[t.lastHandle] = struct{}{}
	}
	if t.entries == nil {
		t.entries = map[Handle]*entry{}
	}
	t.entries[t.lastHandle] = &entry{object: object, parent: parent}
	return t.lastHandle, nil
}

// remove releases handle and its children, and returns their objects unclosed. object is nil if handle is not open.
func (t *Table) remove(handle Handle) (object io.Closer, children []io.Closer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removed := t.entries[handle]
	if removed == nil {
		return nil, nil
	}
	delete(t.entries, handle)
	if owner := t.entries[removed.parent]; owner != nil {
		delete(owner.children, handle)
	}
	for child := range removed.children {
		children = append(children, t.entries[child].object)
		delete(t.entries, child)
	}
	return removed.object, children
}

// findObject names kind in its errors.
func findObject[Object io.Closer](t *Table, handle Handle, kind string) (object Object, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.entries[handle]
	if found == nil && handle != 0 && handle <= t.lastHandle {
		return object, fmt.Errorf("%s handle=%d: %w", kind, handle, net.ErrClosed)
	}
	if found != nil {
		if object, hasKind := found.object.(Object); hasKind {
			return object, nil
		}
	}
	return object, fmt.Errorf("%w: handle=%d is not a %s", sdk.ErrInvalidArgument, handle, kind)
}

// Close closes a client before its children, so that their peers read a reset and not the end of a stream.
func (t *Table) Close(handle Handle) {
	if object, children := t.remove(handle); object != nil {
		_ = closeAll(append([]io.Closer{object}, children...))
	}
}

func closeAll(objects []io.Closer) error {
	var failures []error
	for _, object := range objects {
		failures = append(failures, object.Close())
	}
	return errors.Join(failures...)
}
