package store

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
)

func TestRequestWithNewNameWaitsForItsSave(t *testing.T) {
	const writeTime = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		names := Empty().presentedNames
		names.ExpectSaves()
		expectWait := func(name string, expected time.Duration) {
			t.Helper()
			start := time.Now()
			if names.observeName(&Identity{ID: 1, Name: "bob"}, &oidc.User{Name: name}).wait(); time.Since(start) != expected {
				t.Errorf("name=%s waits for %s, expected %s", name, time.Since(start), expected)
			}
		}
		var saved []byte
		go func() {
			<-names.Changed()
			_ = names.Save(func(content []byte) error {
				time.Sleep(writeTime)
				saved = content
				return nil
			})
		}()
		expectWait("bob", 0)
		if expectWait("ada", writeTime); !bytes.Contains(saved, []byte("ada")) {
			t.Errorf("saved = %s, expected the new name", saved)
		}
		expectWait("ada", 0)
		// The disk has stalled.
		expectWait("eve", maxSaveDelay)
		expectWait("kim", 0)
	})
}
