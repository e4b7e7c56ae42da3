package endpoint

import "sync"

// callerLockCount is the number of groups into which a host divides its callers.
const callerLockCount = 64

// callerLock is a Driver's lock for the Conns of one group of identities. At most one goroutine of a group
// waits for that lock, so hundreds of busy streams of one identity delay another identity by one hold.
type callerLock struct {
	*Driver
	// turn is held while its holder waits for the Driver.
	turn sync.Mutex
}

// Lock takes the Driver's lock after the group's earlier waiters.
func (l *callerLock) Lock() {
	l.turn.Lock()
	l.Driver.Lock()
	l.turn.Unlock()
}

// getOrCreateCallerLock returns the lock for the Conn of source. The caller holds the Driver's lock.
func (d *Driver) getOrCreateCallerLock(source *Stream) *callerLock {
	index := 0
	if caller := source.Caller(); caller != nil {
		index = int(caller.Identity % callerLockCount)
	}
	for len(d.callerLocks) <= index {
		d.callerLocks = append(d.callerLocks, &callerLock{Driver: d})
	}
	return d.callerLocks[index]
}
