// Package block enforces emergency denies until the log holds them.
//
// A pending block only removes access, so a minority may create one. It ends
// when this controller has seen it commit, when its identity is deleted, or when
// an unblock with a later cluster time commits. The store applies the same time
// rule, so a controller that returns late cannot revive a lifted block.
package block

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	formatVersion = 1
	fileName      = "blocks.json"
	maxPending    = 10_000
	// saveTimeout bounds how long a reply waits for a slow disk.
	saveTimeout = 400 * time.Millisecond
	// saveRetryDelay follows a failed save.
	saveRetryDelay = time.Second
)

// set holds the pending blocks. A change is enforced at once and saved in the
// background, so a stalled disk does not delay it.
type set struct {
	fs        vfs.FS
	directory string
	enforce   func([]ids.Identity)
	dirty     chan struct{}

	// mutex is taken before any lock of enforce.
	mutex sync.Mutex
	// blocks holds immutable messages.
	blocks map[ids.Identity]*apiv1.PendingBlock
	// version counts changes. saved is closed and replaced when savedVersion grows.
	version, savedVersion uint64
	saved                 chan struct{}
}

func loadSet(fileSystem vfs.FS, directory string, enforce func([]ids.Identity)) (*set, error) {
	s := &set{
		fs: fileSystem, directory: directory, enforce: enforce, dirty: make(chan struct{}, 1),
		blocks: map[ids.Identity]*apiv1.PendingBlock{}, saved: make(chan struct{}),
	}
	path := fileSystem.PathJoin(directory, fileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored := &apiv1.PendingBlocks{}
	content, err := io.ReadAll(file)
	if err == nil {
		err = protojson.Unmarshal(content, stored)
	}
	if err == nil {
		err = checkVersion(stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read emergency blocks from %s: %w", path, err)
	}
	for _, block := range stored.Blocks {
		s.blocks[ids.Identity(block.IdentityId)] = block
	}
	enforce(slices.Collect(maps.Keys(s.blocks)))
	return s, nil
}

func checkVersion(blocks *apiv1.PendingBlocks) error {
	if blocks.Version != formatVersion {
		return apierror.New(apierror.InvalidArgument, "pending blocks have version=%d, expected %d", blocks.Version, formatVersion)
	}
	return nil
}

func (s *set) listBlocks() []*apiv1.PendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.blocks))
}

// addBlocks keeps the later decision for each identity.
func (s *set) addBlocks(blocks ...*apiv1.PendingBlock) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed := false
	for _, block := range blocks {
		id := ids.Identity(block.IdentityId)
		switch current, found := s.blocks[id]; {
		case !found && len(s.blocks) >= maxPending:
			err = apierror.New(apierror.Overloaded, "the controller holds its limit of %d uncommitted blocks", maxPending)
		case !found || isLater(block, current):
			s.blocks[id], changed = block, true
		}
	}
	if changed {
		s.publishChange()
	}
	return err
}

// isLater treats an unknown time as the present, which errs toward denial.
func isLater(block, other *apiv1.PendingBlock) bool {
	return other.DecidedMs != 0 && (block.DecidedMs == 0 || block.DecidedMs > other.DecidedMs)
}

// replaceBlocks replaces each block with the result of replace. nil removes it.
func (s *set) replaceBlocks(replace func(*apiv1.PendingBlock) *apiv1.PendingBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed := false
	for id, block := range s.blocks {
		replacement := replace(block)
		changed = changed || replacement != block
		if replacement == nil {
			delete(s.blocks, id)
		} else {
			s.blocks[id] = replacement
		}
	}
	if changed {
		s.publishChange()
	}
}

func (s *set) publishChange() {
	s.enforce(slices.Collect(maps.Keys(s.blocks)))
	s.version++
	s.requestSave()
}

func (s *set) requestSave() {
	select {
	case s.dirty <- struct{}{}:
	default:
	}
}

// waitUntilSaved reports whether all changes so far reached the disk within saveTimeout.
func (s *set) waitUntilSaved() bool {
	timeout := time.After(saveTimeout)
	s.mutex.Lock()
	for version := s.version; s.savedVersion < version; s.mutex.Lock() {
		saved := s.saved
		s.mutex.Unlock()
		select {
		case <-saved:
		case <-timeout:
			return false
		}
	}
	s.mutex.Unlock()
	return true
}

func (s *set) saveChanges(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.dirty:
		}
		s.mutex.Lock()
		version, blocks := s.version, slices.Collect(maps.Values(s.blocks))
		s.mutex.Unlock()
		if err := s.writeFile(blocks); err != nil {
			logger.Error("cannot save emergency blocks", "error", err)
			time.AfterFunc(saveRetryDelay, s.requestSave)
			continue
		}
		s.mutex.Lock()
		close(s.saved)
		s.savedVersion, s.saved = version, make(chan struct{})
		s.mutex.Unlock()
	}
}

func (s *set) writeFile(blocks []*apiv1.PendingBlock) error {
	content, err := protojson.Marshal(&apiv1.PendingBlocks{Version: formatVersion, Blocks: blocks})
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.directory, fileName)
	file, err := s.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.fs.Rename(path+".new", path); err != nil {
		return err
	}
	directory, err := s.fs.OpenDir(s.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
