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
	// lossFileSuffix gives the name of the file that names the losses which the saved replica lacks.
	lossFileSuffix = "-losses"
	// lossSaveInterval is the least time between two writes of that file.
	lossSaveInterval = 100 * time.Millisecond
	// feedSaveByteRate bounds the bytes a second that edits write to disk. A restart fetches what the file lacks.
	feedSaveByteRate = 8 << 10
)

// feedFile saves a router's replica. It is apart from the state file, because it may be large and seldom changes.
// A loss is saved at once, by its name only, so that a start after a crash suspects what the saved replica still allows.
// The lock that is given to saveChanges guards its fields.
type feedFile struct {
	// path is empty if nothing is saved.
	path, clusterID string
	// capture is as in feed.Replica. Before the replica exists it returns the file's content, or nil.
	capture   func() func() *wirev1.SavedFeed
	isChanged bool
	// saveSoon asks for a write within feedSaveByteRate, and saveNow for one whatever the rate.
	saveSoon, saveNow chan struct{}
	// unsavedLosses follow the last capture, and capturedLosses are part of one that is not yet on disk. Either may be nil.
	unsavedLosses, capturedLosses *wirev1.FeedLosses
	// saveLossesNow asks for a write of both.
	saveLossesNow chan struct{}
}

func newFeedFile(clusterID string) *feedFile {
	file := &feedFile{clusterID: clusterID, saveSoon: make(chan struct{}, 1), saveNow: make(chan struct{}, 1), saveLossesNow: make(chan struct{}, 1)}
	file.setContent(nil)
	return file
}

func (f *feedFile) setContent(saved *wirev1.SavedFeed) {
	f.capture = func() func() *wirev1.SavedFeed { return func() *wirev1.SavedFeed { return saved } }
}

// load refuses a file that it cannot use, because that may hold a revocation which no reachable controller has.
func (f *feedFile) load() error {
	saved, feedErr := f.read(f.path)
	lost, lossErr := f.read(f.path + lossFileSuffix)
	if err := errors.Join(feedErr, lossErr); err != nil {
		return err
	}
	if lost.GetLosses().GetIndex() > saved.GetPage().GetHead().GetIndex() {
		f.unsavedLosses = lost.Losses
		saved = &wirev1.SavedFeed{Page: saved.GetPage(), Losses: feed.MergeLosses(saved.GetLosses(), lost.Losses)}
	}
	f.setContent(saved)
	return nil
}

// read returns nil if the file at path is absent, or of another cluster.
func (f *feedFile) read(path string) (*wirev1.SavedFeed, error) {
	saved := new(wirev1.SavedFeed)
	switch err := readMessageFile(path, saved); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case saved.FormatVersion != feed.FormatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads version %d", path, saved.FormatVersion, feed.FormatVersion)
	case saved.ClusterId != f.clusterID:
		return nil, nil
	}
	return saved, nil
}

// addLosses has lost saved at once.
func (f *feedFile) addLosses(lost *wirev1.FeedLosses) {
	if f.path != "" {
		f.unsavedLosses = feed.MergeLosses(f.unsavedLosses, lost)
		signalSave(f.saveLossesNow)
	}
}

// saveLosses is as StateStore.SaveChanges. It writes nothing while the saved replica has every loss.
func (f *feedFile) saveLosses(ctx context.Context, lock sync.Locker, logger *slog.Logger) {
	for hasEnded := false; !hasEnded; {
		hasEnded = waitForSave(ctx, f.saveLossesNow, saveInterval)
		lock.Lock()
		lost := feed.MergeLosses(f.capturedLosses, f.unsavedLosses)
		lock.Unlock()
		if lost == nil {
			continue
		}
		content, _ := (&wirev1.SavedFeed{FormatVersion: feed.FormatVersion, ClusterId: f.clusterID, Losses: lost}).MarshalVT() // The generated encoder has no failure case.
		if err := writeMessageFile(f.path+lossFileSuffix, content); err != nil {
			logger.Warn("the losses of the policy feed are not saved", "error", err)
		}
		waitForSave(ctx, nil, lossSaveInterval)
	}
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
	f.isChanged, f.capturedLosses, f.unsavedLosses = false, feed.MergeLosses(f.capturedLosses, f.unsavedLosses), nil
	lock.Unlock()
	saved := build()
	saved.ClusterId = f.clusterID
	content, _ := saved.MarshalVT() // The generated encoder has no failure case.
	err = writeMessageFile(f.path, content)
	lock.Lock()
	defer lock.Unlock()
	if err != nil {
		f.isChanged = true
	} else {
		f.capturedLosses = nil
	}
	return len(content), err
}
