// Package poll lets tests wait for a condition in real time.
package poll

import (
	"errors"
	"testing"
	"time"
)

// Schedule says how often a condition is checked, and for how long.
type Schedule struct {
	Timeout  time.Duration
	Interval time.Duration
	// MaxInterval, if set, makes Interval double after each check up to this value.
	MaxInterval time.Duration
}

// WaitUntil calls check until it returns nil, and returns its last error after Timeout.
func (s Schedule) WaitUntil(check func() error) error {
	deadline := time.Now().Add(s.Timeout)
	for delay := s.Interval; ; delay = min(2*delay, max(s.Interval, s.MaxInterval)) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(delay)
	}
}

// RequireCondition fails the test unless condition holds within Timeout.
func (s Schedule) RequireCondition(t testing.TB, description string, condition func() bool) {
	t.Helper()
	err := s.WaitUntil(func() error {
		if condition() {
			return nil
		}
		return errors.New(description)
	})
	if err != nil {
		t.Fatalf("timeout=%s waiting until %v", s.Timeout, err)
	}
}
