package controllers

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestProcessThatMostControllersRefuseLeavesTheOthers(t *testing.T) {
	w := newWorld(t)
	for index, refusing := range w.controllers[:2] {
		refusing.deliver(NewErrorReply(apierror.ToProto(apierror.New(apierror.Conflict, "duplicate"))))
		if w.pool.Remove(w.now, refusing.session); w.pool.IsDuplicate() != (index == 1) || w.pool.IsAvailable() == (index == 1) {
			t.Fatalf("is_duplicate=%t is_available=%t after %d of 3 refusals", w.pool.IsDuplicate(), w.pool.IsAvailable(), index+1)
		}
	}
	accepting := w.controllers[2]
	accepting.session, _ = w.pool.Add(w.now, 3, nil, accepting)
	if w.runFor(time.Second); !w.pool.IsDuplicate() {
		t.Error("one acceptance outweighs two recent refusals")
	}
	if w.runFor(conflictTTL); w.pool.IsDuplicate() {
		t.Error("the process is still a duplicate after the refusals have ended")
	}
}
