package sdk

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// checkpointRetention is how long after its last write a checkpoint's file is kept. It is useless after 20 minutes.
const checkpointRetention = 24 * time.Hour

// checkpointName matches the names of formatPath, and those of their temporary files.
var checkpointName = regexp.MustCompile(`^[0-9a-f]{32}(\.[A-Z2-7]+)?$`)

// checkpointDirectory holds a file for each service and instance that an identity hosts, so that processes which share
// the identity do not overwrite each other's. A file serves only within one boot, so it is not synced.
type checkpointDirectory struct {
	path string
	// deriveKey returns the key of the HMAC that ends each file. A file sets the host's time and the addresses that it may reach.
	deriveKey func() []byte
	logger    *slog.Logger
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

// computeMAC covers the file's name, so that a file serves no other service or instance.
func (d *checkpointDirectory) computeMAC(path string, content []byte) []byte {
	mac := hmac.New(sha256.New, d.deriveKey())
	mac.Write([]byte(filepath.Base(path)))
	mac.Write(content)
	return mac.Sum(nil)
}

// readCheckpoint returns nil for a file that is missing, or that the identity's present key has not written.
func (d *checkpointDirectory) readCheckpoint(path string) *wirev1.ListenerCheckpoint {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < sha256.Size {
		return nil
	}
	content, mac := content[:len(content)-sha256.Size], content[len(content)-sha256.Size:]
	checkpoint := new(wirev1.ListenerCheckpoint)
	if !hmac.Equal(mac, d.computeMAC(path, content)) || checkpoint.UnmarshalVT(content) != nil {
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
		err = os.WriteFile(temporaryPath, append(content, d.computeMAC(path, content)...), 0o600)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_, _ = os.Remove(temporaryPath), os.Remove(path)
	}
	return err
}

// removeOldFiles removes no file of another program, because the directory may be a symbolic link.
func (d *checkpointDirectory) removeOldFiles() {
	entries, _ := os.ReadDir(d.path)
	for _, entry := range entries {
		if !checkpointName.MatchString(entry.Name()) {
			continue
		}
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
