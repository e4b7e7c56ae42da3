package controllers

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/atomicfile"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	stateFormatVersion = 1
	stateFileName      = "router-state"
	// counterSaveInterval bounds the writes that disk counters and denials cause.
	counterSaveInterval = 30 * time.Second
	maxSavedDenialCount = 4096
)

// StateStore holds what a router remembers about its cluster: the epoch, its
// configuration and the members' disk counters. A router can start without it,
// and a stalled disk delays no caller. It is safe for concurrent use.
type StateStore struct {
	// path is empty if nothing is saved.
	path   string
	config atomic.Pointer[wirev1.RouterConfig]
	// saveNow asks for a write without delay.
	saveNow chan struct{}

	// mutex is a leaf in the lock order. The messages inside state are immutable.
	mutex sync.Mutex
	state *wirev1.RouterState
	dirty bool
}

// LoadStateStore reads the state in directory, which may be empty or absent. If
// directory is "", nothing is read or saved.
func LoadStateStore(directory string, credentials *pki.Credentials) (*StateStore, error) {
	store := &StateStore{
		saveNow: make(chan struct{}, 1),
		state:   &wirev1.RouterState{FormatVersion: stateFormatVersion, ClusterId: credentials.ClusterID, RouterId: credentials.ID},
	}
	if directory == "" {
		return store, nil
	}
	store.path = filepath.Join(directory, stateFileName)
	content, err := os.ReadFile(store.path)
	if errors.Is(err, fs.ErrNotExist) {
		return store, os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	saved, size := new(wirev1.RouterState), len(content)-crc32.Size
	switch {
	case size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.BigEndian.Uint32(content[size:]) || saved.UnmarshalVT(content[:size]) != nil:
		return nil, fmt.Errorf("%s is corrupt; delete it, and the router fetches its state from the controllers", store.path)
	case saved.FormatVersion != stateFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads version %d", store.path, saved.FormatVersion, stateFormatVersion)
	case saved.ClusterId != credentials.ClusterID || saved.RouterId != credentials.ID:
		return nil, fmt.Errorf("%s belongs to router %d of cluster %s, and the credentials to router %d of cluster %s",
			store.path, saved.RouterId, saved.ClusterId, credentials.ID, credentials.ClusterID)
	}
	store.state = saved
	store.config.Store(saved.Config)
	return store, nil
}

// SaveChanges writes the state in the background until ctx ends.
func (s *StateStore) SaveChanges(ctx context.Context, logger *slog.Logger) {
	if s.path == "" {
		return
	}
	ticker := time.NewTicker(counterSaveInterval)
	defer ticker.Stop()
	for hasEnded := false; !hasEnded; {
		select {
		case <-s.saveNow:
		case <-ticker.C:
		case <-ctx.Done():
			hasEnded = true
		}
		if err := s.save(); err != nil {
			logger.Warn("router state is not saved", "error", err)
		}
	}
}

func (s *StateStore) save() error {
	s.mutex.Lock()
	dirty := s.dirty
	s.dirty = false
	content, err := s.state.MarshalVT()
	s.mutex.Unlock()
	if dirty && err == nil {
		err = atomicfile.Write(s.path, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), atomicfile.Private)
	}
	if err != nil {
		s.mutex.Lock()
		s.dirty = true
		s.mutex.Unlock()
	}
	return err
}

func (s *StateStore) requestSave() {
	s.dirty = true
	s.FlushChanges()
}

// FlushChanges starts saving any unsaved change, and does not wait.
func (s *StateStore) FlushChanges() {
	select {
	case s.saveNow <- struct{}{}:
	default:
	}
}

// Config returns the current configuration, or nil. It must not be modified.
func (s *StateStore) Config() *wirev1.RouterConfig { return s.config.Load() }

// FindController returns a member of the current configuration, or nil.
func (s *StateStore) FindController(id ids.Controller) *wirev1.ControllerInfo {
	for _, member := range s.Config().GetControllers() {
		if ids.Controller(member.Id) == id {
			return member
		}
	}
	return nil
}

// AcceptConfig makes config the current one unless its index is lower.
func (s *StateStore) AcceptConfig(config *wirev1.RouterConfig) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if config.Index < s.state.Config.GetIndex() {
		return false
	}
	if !config.EqualVT(s.state.Config) {
		s.requestSave()
	}
	s.state.Config = config
	s.config.Store(config)
	return true
}

// ClusterEpoch returns the greatest epoch seen, or nil.
func (s *StateStore) ClusterEpoch() *wirev1.ClusterEpoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.ClusterEpoch
}

// AcceptClusterEpoch refuses an older or rival epoch, and adopts a newer one.
func (s *StateStore) AcceptClusterEpoch(offered *wirev1.ClusterEpoch) (advanced bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.state.ClusterEpoch
	if offered.GetNumber() > known.GetNumber() {
		s.state.ClusterEpoch = offered
		s.requestSave()
		return true, nil
	}
	if known != nil && (offered.GetNumber() < known.Number || !bytes.Equal(offered.Id, known.Id)) {
		return false, fmt.Errorf("the controller is in cluster epoch %d (%x), and this router in %d (%x)",
			offered.GetNumber(), offered.GetId(), known.Number, known.Id)
	}
	return false, nil
}

// saveDenial forgets the oldest denial at the limit.
func (s *StateStore) saveDenial(denial *wirev1.SavedDenial) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Denials = append(s.state.Denials[max(0, len(s.state.Denials)+1-maxSavedDenialCount):], denial)
	s.dirty = true
}

// FindDiskCounter returns the greatest counter heard from a controller, or nil.
func (s *StateStore) FindDiskCounter(id ids.Controller) *wirev1.DiskCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.indexDiskCounter(id); index >= 0 {
		return s.state.DiskCounters[index]
	}
	return nil
}

func (s *StateStore) indexDiskCounter(id ids.Controller) int {
	return slices.IndexFunc(s.state.DiskCounters, func(counter *wirev1.DiskCounter) bool { return ids.Controller(counter.ControllerId) == id })
}

// RecordDiskCounter keeps the counter that a controller sent, if it is its greatest.
func (s *StateStore) RecordDiskCounter(sender ids.Controller, counter *wirev1.DiskCounter) {
	if counter == nil || ids.Controller(counter.ControllerId) != sender {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.indexDiskCounter(sender)
	if index < 0 {
		s.state.DiskCounters, s.dirty = append(s.state.DiskCounters, counter), true
		return
	}
	known := s.state.DiskCounters[index]
	if cmp.Or(cmp.Compare(counter.ClusterEpoch, known.ClusterEpoch), cmp.Compare(counter.RaftId, known.RaftId), cmp.Compare(counter.Counter, known.Counter)) > 0 {
		s.state.DiskCounters[index], s.dirty = counter, true
	}
}
