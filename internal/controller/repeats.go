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
	isSeen    map[[2]string]bool
}

// admit returns true once in each window for a pair of names.
func (f *repeatFilter) admit(now time.Time, identity, service string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.clearedAt) >= repeatWindow {
		f.clearedAt, f.isSeen = now, map[[2]string]bool{}
	}
	key := [2]string{identity, service}
	wasSeen := f.isSeen[key]
	f.isSeen[key] = true
	return !wasSeen
}
