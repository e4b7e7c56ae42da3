package controller

import (
	"sync"
	"time"
)

// repeatWindow is how long a repeatFilter remembers at most.
const repeatWindow = 10 * time.Second

// repeatFilter keeps the retries of one failed dial out of the access log. Its zero value is ready for use.
type repeatFilter struct {
	// mutex is a leaf.
	mutex     sync.Mutex
	clearedAt time.Time
	isSeen    map[[3]string]bool
}

// admit returns true once in each window for the same names.
func (f *repeatFilter) admit(now time.Time, identity, service, host string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.clearedAt) >= repeatWindow {
		f.clearedAt, f.isSeen = now, map[[3]string]bool{}
	}
	key := [3]string{identity, service, host}
	wasSeen := f.isSeen[key]
	f.isSeen[key] = true
	return !wasSeen
}
