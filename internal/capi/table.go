// Package capi presents the SDK as integer handles and calls with timeouts, which is what another language can hold and pass.
//
// A handle is never reused, so a call that races with Close fails with net.ErrClosed and never reaches another object.
// Each process starts at a random handle, so one from another process is refused.
// Only Close, CloseWrite and Shutdown give a peer the end of a stream, and never in the middle of a write. Every other end is a reset.
// Every listener and connection belongs to a client, whose end releases them. bindings/c/holdfast.h documents each call.
package capi

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// Handle names an object of a Table. 0 names none.
type Handle uint64

// Table holds the open objects. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	entries map[Handle]*entry
	// The handles so far are greater than baseHandle, and at most lastHandle.
	baseHandle, lastHandle Handle
	// shutdownCount counts the clients that have lost their handle, and still deliver data.
	shutdownCount atomic.Int64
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
	if t.entries == nil {
		t.entries, t.baseHandle = map[Handle]*entry{}, rand.N[Handle](1<<52)
		t.lastHandle = t.baseHandle
	}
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

// listHandles returns the handles of the entries that isMatch accepts.
func (t *Table) listHandles(isMatch func(*entry) bool) (handles []Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for handle, candidate := range t.entries {
		if isMatch(candidate) {
			handles = append(handles, handle)
		}
	}
	return handles
}

// findObject names kind in its errors.
func findObject[Object io.Closer](t *Table, handle Handle, kind string) (object Object, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.entries[handle]
	if found == nil && handle > t.baseHandle && handle <= t.lastHandle {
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
