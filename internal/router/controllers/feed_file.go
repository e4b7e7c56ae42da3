package controllers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	feedFileName = "router-feed"
	// feedSaveByteRate bounds the bytes a second that edits write to disk. A restart fetches what the file lacks.
	feedSaveByteRate = 8 << 10
)

// feedFile saves a router's replica. It is apart from the state file, because it may be large and seldom changes.
// The lock that is given to saveChanges guards its fields.
type feedFile struct {
	// path is empty if nothing is saved.
	path, clusterID string
	// capture is as in feed.Replica. Before the replica exists it returns the file's content, or nil.
	capture   func() func() *wirev1.SavedFeed
	isChanged bool
	// saveSoon asks for a write within feedSaveByteRate, and saveNow for one whatever the rate.
	saveSoon, saveNow chan struct{}
}

func newFeedFile(clusterID string) *feedFile {
	file := &feedFile{clusterID: clusterID, saveSoon: make(chan struct{}, 1), saveNow: make(chan struct{}, 1)}
	file.setContent(nil)
	return file
}

func (f *feedFile) setContent(saved *wirev1.SavedFeed) {
	f.capture = func() func() *wirev1.SavedFeed { return func() *wirev1.SavedFeed { return saved } }
}

// load refuses a file that it cannot use, because that may hold a revocation which no reachable controller has.
func (f *feedFile) load() error {
	saved := new(wirev1.SavedFeed)
	switch err := readMessageFile(f.path, saved); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.FormatVersion != feed.FormatVersion:
		return fmt.Errorf("%s has format version %d, and this release reads version %d", f.path, saved.FormatVersion, feed.FormatVersion)
	case saved.ClusterId == f.clusterID:
		f.setContent(saved)
	}
	return nil
}

// markChanged has the replica saved when feedSaveByteRate allows it, or up to saveInterval later unless it hasLoss.
func (f *feedFile) markChanged(hasLoss bool) {
	if f.isChanged = true; hasLoss {
		signalSave(f.saveSoon)
	}
}

// flush has a changed replica saved at once.
func (f *feedFile) flush() {
	if f.isChanged {
		signalSave(f.saveSoon)
		signalSave(f.saveNow)
	}
}

// saveChanges is as StateStore.SaveChanges.
func (f *feedFile) saveChanges(ctx context.Context, lock sync.Locker, logger *slog.Logger) {
	for hasEnded := false; !hasEnded; {
		hasEnded = waitForSave(ctx, f.saveSoon, saveInterval)
		size, err := f.save(lock)
		if err != nil {
			logger.Warn("the policy feed is not saved", "error", err)
		}
		waitForSave(ctx, f.saveNow, time.Duration(size)*time.Second/feedSaveByteRate)
	}
}

// save returns the size of the file, or 0 if the replica is unchanged. It does not hold lock to encode it.
func (f *feedFile) save(lock sync.Locker) (size int, err error) {
	lock.Lock()
	if !f.isChanged {
		lock.Unlock()
		return 0, nil
	}
	build := f.capture()
	f.isChanged = false
	lock.Unlock()
	saved := build()
	saved.ClusterId = f.clusterID
	content, _ := saved.MarshalVT() // The generated encoder has no failure case.
	if err = writeMessageFile(f.path, content); err != nil {
		lock.Lock()
		f.isChanged = true
		lock.Unlock()
	}
	return len(content), err
}
