package control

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

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	stateFormatVersion = 1
	stateFileName      = "router-state"
	// counterSaveInterval bounds the writes that disk counters alone cause.
	counterSaveInterval = 30 * time.Second
)

// Memory is what a router remembers about its cluster: the epoch, its
// configuration and the members' disk counters. A router can start without it,
// and a stalled disk delays no caller. It is safe for concurrent use.
type Memory struct {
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

// LoadMemory reads the state in directory, which may be empty or absent. If
// directory is "", nothing is read or saved.
func LoadMemory(directory string, credentials *pki.Credentials) (*Memory, error) {
	memory := &Memory{
		saveNow: make(chan struct{}, 1),
		state:   &wirev1.RouterState{FormatVersion: stateFormatVersion, ClusterId: credentials.ClusterID, RouterId: credentials.ID},
	}
	if directory == "" {
		return memory, nil
	}
	memory.path = filepath.Join(directory, stateFileName)
	content, err := os.ReadFile(memory.path)
	if errors.Is(err, fs.ErrNotExist) {
		return memory, os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	saved, size := new(wirev1.RouterState), len(content)-crc32.Size
	switch {
	case size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.BigEndian.Uint32(content[size:]) || saved.UnmarshalVT(content[:size]) != nil:
		return nil, fmt.Errorf("%s is corrupt; delete it, and the router fetches its state from the controllers", memory.path)
	case saved.FormatVersion != stateFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads version %d", memory.path, saved.FormatVersion, stateFormatVersion)
	case saved.ClusterId != credentials.ClusterID || saved.RouterId != credentials.ID:
		return nil, fmt.Errorf("%s belongs to router %d of cluster %s, and the credentials to router %d of cluster %s",
			memory.path, saved.RouterId, saved.ClusterId, credentials.ID, credentials.ClusterID)
	}
	memory.state = saved
	memory.config.Store(saved.Config)
	return memory, nil
}

// SaveChanges writes the state in the background until ctx ends.
func (m *Memory) SaveChanges(ctx context.Context, logger *slog.Logger) {
	if m.path == "" {
		return
	}
	ticker := time.NewTicker(counterSaveInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-m.saveNow:
		case <-ticker.C:
		case <-ctx.Done():
		}
		if err := m.save(); err != nil {
			logger.Warn("router state is not saved", "error", err)
		}
	}
}

func (m *Memory) save() error {
	m.mutex.Lock()
	dirty := m.dirty
	m.dirty = false
	content, err := m.state.MarshalVT()
	m.mutex.Unlock()
	if dirty && err == nil {
		err = pki.WritePrivateFile(m.path, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
	}
	if err != nil {
		m.mutex.Lock()
		m.dirty = true
		m.mutex.Unlock()
	}
	return err
}

func (m *Memory) requestSave() {
	m.dirty = true
	select {
	case m.saveNow <- struct{}{}:
	default:
	}
}

// Config returns the current configuration, or nil. It must not be modified.
func (m *Memory) Config() *wirev1.RouterConfig { return m.config.Load() }

// FindController returns a member of the current configuration, or nil.
func (m *Memory) FindController(id ids.Controller) *wirev1.ControllerInfo {
	for _, member := range m.Config().GetControllers() {
		if ids.Controller(member.Id) == id {
			return member
		}
	}
	return nil
}

// AcceptConfig makes config the current one unless its index is lower.
func (m *Memory) AcceptConfig(config *wirev1.RouterConfig) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if config.Index < m.state.Config.GetIndex() {
		return false
	}
	if !config.EqualVT(m.state.Config) {
		m.requestSave()
	}
	m.state.Config = config
	m.config.Store(config)
	return true
}

// ClusterEpoch returns the greatest epoch seen, or nil.
func (m *Memory) ClusterEpoch() *wirev1.ClusterEpoch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.ClusterEpoch
}

// AcceptClusterEpoch refuses an older or rival epoch, and adopts a newer one.
func (m *Memory) AcceptClusterEpoch(offered *wirev1.ClusterEpoch) (advanced bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known := m.state.ClusterEpoch
	if offered.GetNumber() > known.GetNumber() {
		m.state.ClusterEpoch = offered
		m.requestSave()
		return true, nil
	}
	if known != nil && (offered.GetNumber() < known.Number || !bytes.Equal(offered.Id, known.Id)) {
		return false, fmt.Errorf("the controller is in cluster epoch %d (%x), and this router in %d (%x)",
			offered.GetNumber(), offered.GetId(), known.Number, known.Id)
	}
	return false, nil
}

// FindDiskCounter returns the greatest counter heard from a controller, or nil.
func (m *Memory) FindDiskCounter(id ids.Controller) *wirev1.DiskCounter {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := m.indexDiskCounter(id); index >= 0 {
		return m.state.DiskCounters[index]
	}
	return nil
}

func (m *Memory) indexDiskCounter(id ids.Controller) int {
	return slices.IndexFunc(m.state.DiskCounters, func(counter *wirev1.DiskCounter) bool { return ids.Controller(counter.ControllerId) == id })
}

// RecordDiskCounter keeps the counter that a controller sent, if it is its greatest.
func (m *Memory) RecordDiskCounter(sender ids.Controller, counter *wirev1.DiskCounter) {
	if counter == nil || ids.Controller(counter.ControllerId) != sender {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := m.indexDiskCounter(sender)
	if index < 0 {
		m.state.DiskCounters, m.dirty = append(m.state.DiskCounters, counter), true
		return
	}
	known := m.state.DiskCounters[index]
	if cmp.Or(cmp.Compare(counter.ClusterEpoch, known.ClusterEpoch), cmp.Compare(counter.RaftId, known.RaftId), cmp.Compare(counter.Counter, known.Counter)) > 0 {
		m.state.DiskCounters[index], m.dirty = counter, true
	}
}
