package pki

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const saveRetryInterval = time.Second

// Saver keeps a credentials file current for a long-running process. It repeats
// a failed write until one succeeds, because a restart with the superseded
// certificate may be refused. It is safe for concurrent use.
type Saver struct {
	path   string
	logger *slog.Logger

	// writeMutex serializes writes, and is taken before mutex.
	writeMutex sync.Mutex
	// saved is the argument of Save that was last written, or the initial credentials.
	saved *Credentials
	// isFailing is set from a failed write until the next successful one.
	isFailing bool
	// savedRootID is the RootID of saved.
	savedRootID atomic.Uint64
	// savedChain is the chain of saved.
	savedChain atomic.Pointer[[][]byte]

	// mutex is never held during I/O.
	mutex sync.Mutex
	// latest is the last argument of Save. The file is current if it equals saved.
	latest *Credentials
	// timer is not nil while a write is scheduled.
	timer    *time.Timer
	isClosed bool
}

// NewSaver returns a Saver for the file at path, from which initial was loaded.
// With an empty path it saves nothing. It logs a warning if the file is read-only.
func NewSaver(path string, initial *Credentials, logger *slog.Logger) *Saver {
	s := &Saver{path: path, logger: logger, saved: initial, latest: initial, isClosed: path == ""}
	s.savedChain.Store(&initial.Chain)
	s.savedRootID.Store(uint64(initial.ReadRootID()))
	if path != "" {
		s.warnIfUnwritable()
	}
	return s
}

func (s *Saver) warnIfUnwritable() {
	if err := atomicfile.CheckWritable(s.path); err != nil {
		_, notAfter, _ := s.saved.ReadValidity()
		s.logger.Warn("the credentials file is not writable, so no renewal is saved, and a restart fails once its certificate has expired or its root is retired",
			"path", s.path, "expires_at", notAfter.UTC(), "error", err)
	}
}

// ReadSavedRootID names the root of the certificate with which the process would restart. It never blocks.
func (s *Saver) ReadSavedRootID() RootID { return RootID(s.savedRootID.Load()) }

// ReadSavedChain returns the chain with which the process would restart. It never blocks.
func (s *Saver) ReadSavedChain() [][]byte { return *s.savedChain.Load() }

// Save writes credentials in the background. It never blocks on the disk.
func (s *Saver) Save(credentials *Credentials) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.latest = credentials
		s.scheduleWrite(0)
	}
}

// Flush writes any unsaved credentials now. It logs and repeats a failed write.
func (s *Saver) Flush() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	latest := s.latest
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	s.mutex.Unlock()
	if latest == s.saved {
		return
	}
	if err := s.writeFile(latest); err != nil {
		if !s.isFailing {
			s.logger.Warn("cannot update the credentials file; retrying", "path", s.path, "error", err)
		}
		s.isFailing = true
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.scheduleWrite(saveRetryInterval)
		return
	}
	if s.isFailing {
		s.logger.Info("updated the credentials file", "path", s.path)
	}
	s.saved = latest
	s.savedChain.Store(&latest.Chain)
	s.savedRootID.Store(uint64(latest.ReadRootID()))
	s.isFailing = false
}

// Close makes a last attempt to write any unsaved credentials, and ends the retries.
func (s *Saver) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.Flush()
}

// scheduleWrite requires mutex.
func (s *Saver) scheduleWrite(delay time.Duration) {
	if s.timer == nil && !s.isClosed {
		s.timer = time.AfterFunc(delay, s.Flush)
	}
}

// writeFile reads the file again, because other processes may share it. It
// restores a file that is missing or damaged.
func (s *Saver) writeFile(latest *Credentials) error {
	stored, err := LoadCredentials(s.path)
	_, isReadError := errors.AsType[*fs.PathError](err)
	switch {
	case isReadError && !errors.Is(err, fs.ErrNotExist):
		return err
	case err != nil:
		return latest.Save(s.path)
	case !stored.Key.Equal(latest.Key):
		s.logger.Warn("the credentials file holds another key and is left unchanged", "path", s.path)
		return nil
	}
	return mergeCredentials(s.saved, latest, stored).Save(s.path)
}

// mergeCredentials returns latest with the changes that another process has made to stored since base.
func mergeCredentials(base, latest, stored *Credentials) *Credentials {
	merged := *latest
	_, storedExpiry, _ := stored.ReadValidity()
	_, latestExpiry, _ := latest.ReadValidity()
	isStoredRenewed := !equalDER(stored.Chain, base.Chain)
	if isStoredRenewed && (storedExpiry.After(latestExpiry) || equalDER(latest.Chain, base.Chain)) {
		merged.Chain = stored.Chain
	}
	if isStoredRenewed || !equalDER(stored.Roots, base.Roots) {
		merged.Roots, merged.RootsIndex = mergeRoots(latest, stored, merged.Chain)
	}
	if stored.RevocationEpoch >= latest.RevocationEpoch {
		merged.UpdateRevokedIssuers(stored.RevocationEpoch, stored.RevokedIssuers)
	}
	if slices.Equal(latest.Controllers, base.Controllers) || stored.ControllersIndex > latest.ControllersIndex && latest.ControllersIndex != base.ControllersIndex {
		merged.Controllers, merged.ControllersIndex = stored.Controllers, stored.ControllersIndex
	}
	if slices.Equal(latest.Routers, base.Routers) {
		merged.Routers = stored.Routers
	}
	return &merged
}

func equalDER(first, second [][]byte) bool { return slices.EqualFunc(first, second, slices.Equal) }
