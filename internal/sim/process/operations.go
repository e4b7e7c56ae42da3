package process

import "sync"

// Operations counts a role's goroutines. Unlike a sync.WaitGroup, it lets an episode start the first one concurrently with Wait.
type Operations struct {
	mutex sync.Mutex
	count int
	// idle is closed when count returns to 0.
	idle chan struct{}
}

// Go runs operation on a new goroutine.
func (o *Operations) Go(operation func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.count++; o.count == 1 {
		o.idle = make(chan struct{})
	}
	go func() {
		operation()
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if o.count--; o.count == 0 {
			close(o.idle)
		}
	}()
}

// Wait returns once no operation runs.
func (o *Operations) Wait() {
	o.mutex.Lock()
	idle := o.idle
	o.mutex.Unlock()
	if idle != nil {
		<-idle
	}
}
