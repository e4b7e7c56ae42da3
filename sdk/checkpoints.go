package sdk

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// checkpointRetention is how long after its last write a checkpoint's file is kept. It is useless after 20 minutes.
const checkpointRetention = 24 * time.Hour

// checkpointDirectory holds a file for each service and instance that an identity hosts, so that processes which share
// the identity do not overwrite each other's. A file serves only within one boot, so it is not synced.
type checkpointDirectory struct {
	path   string
	logger *slog.Logger
	// pruning runs once, before the first write. warning logs only the first failure.
	pruning, warning sync.Once
	writer           sync.WaitGroup

	// mutex is a leaf. It guards the fields below.
	mutex sync.Mutex
	// unwritten holds the latest content for each file, or nil to remove it.
	unwritten           map[string]*wirev1.ListenerCheckpoint
	isWriting, isClosed bool
}

func (d *checkpointDirectory) formatPath(service, instance string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%q", service, instance))
	return filepath.Join(d.path, fmt.Sprintf("%x", digest[:16]))
}

// readCheckpoint returns nil for a file that is missing or invalid.
func readCheckpoint(path string) *wirev1.ListenerCheckpoint {
	checkpoint := new(wirev1.ListenerCheckpoint)
	if content, err := os.ReadFile(path); err != nil || checkpoint.UnmarshalVT(content) != nil {
		return nil
	}
	return checkpoint
}

// queueWrite does not block.
func (d *checkpointDirectory) queueWrite(path string, checkpoint *wirev1.ListenerCheckpoint) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unwritten == nil {
		d.unwritten = map[string]*wirev1.ListenerCheckpoint{}
	}
	if d.unwritten[path] = checkpoint; !d.isWriting && !d.isClosed {
		d.isWriting = true
		d.writer.Go(d.writeQueued)
	}
}

func (d *checkpointDirectory) writeQueued() {
	d.pruning.Do(d.removeOldFiles)
	for {
		d.mutex.Lock()
		batch := d.unwritten
		d.unwritten, d.isWriting = nil, len(batch) > 0
		d.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		for path, checkpoint := range batch {
			if err := d.writeFile(path, checkpoint); err != nil {
				d.warning.Do(func() {
					d.logger.Info("after a restart this host needs a controller, because it cannot save its listeners", "error", err)
				})
			}
		}
	}
}

// writeFile leaves no earlier content if it fails, because that may lack a revocation.
func (d *checkpointDirectory) writeFile(path string, checkpoint *wirev1.ListenerCheckpoint) error {
	if checkpoint == nil {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	content, _ := checkpoint.MarshalVT() // The generated encoder has no failure case.
	temporaryPath := fmt.Sprintf("%s.%s", path, rand.Text())
	err := os.MkdirAll(d.path, 0o700)
	if err == nil {
		err = os.WriteFile(temporaryPath, content, 0o600)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_, _ = os.Remove(temporaryPath), os.Remove(path)
	}
	return err
}

func (d *checkpointDirectory) removeOldFiles() {
	entries, _ := os.ReadDir(d.path)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && time.Since(info.ModTime()) > checkpointRetention {
			_ = os.Remove(filepath.Join(d.path, entry.Name()))
		}
	}
}

// close waits for the queued writes, and drops later ones.
func (d *checkpointDirectory) close() {
	d.mutex.Lock()
	d.isClosed = true
	d.mutex.Unlock()
	d.writer.Wait()
}
