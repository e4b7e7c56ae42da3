package block

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	formatVersion = 1
	fileName      = "blocks.json"
	// undatedFileName has a copy of each block with decided_at. fileName has them without it.
	undatedFileName = "undated-blocks.json"
	// maxPending has room for the two blocks, by ID and by name, of each of 10,000 requests.
	maxPending = 20_000
	// saveTimeout bounds how long a reply waits for a slow disk.
	saveTimeout = 400 * time.Millisecond
	// saveRetryDelay follows a failed save.
	saveRetryDelay = time.Second
)

// blockKey separates the blocks of different actors, because the log may refuse one and accept another,
// and those of different IDs, because an unblock may lift only one.
type blockKey struct {
	identity ids.Identity
	actorID  uint32
	actorKey string
	name     string
	blockID  uint64
	// isUndated keeps apart two decisions whose order is not known yet.
	isUndated bool
}

func newBlockKey(block *apiv1.PendingBlock) blockKey {
	return blockKey{getTargetID(block), block.Actor.GetId(), string(block.Actor.GetKey()), block.Identity, block.BlockId, block.DecidedMs == 0}
}

// set holds the pending blocks. A change is enforced at once and saved in the
// background, so a stalled disk does not delay it.
type set struct {
	fs        vfs.FS
	directory string
	dirty     chan struct{}

	// mutex is taken before any lock of enforce.
	mutex   sync.Mutex
	enforce func([]ids.Identity)
	// blocks holds immutable messages.
	blocks map[blockKey]*apiv1.PendingBlock
	// version counts changes. saved is closed and replaced when savedVersion grows.
	version, savedVersion uint64
	saved                 chan struct{}
}

func loadSet(fileSystem vfs.FS, directory string) (*set, error) {
	s := &set{
		fs: fileSystem, directory: directory, enforce: func([]ids.Identity) {}, dirty: make(chan struct{}, 1),
		blocks: map[blockKey]*apiv1.PendingBlock{}, saved: make(chan struct{}),
	}
	stored, err := s.readBlocks(fileName)
	if err != nil {
		return nil, err
	}
	undated, err := s.readBlocks(undatedFileName)
	if err != nil {
		return nil, err
	}
	for _, block := range stored {
		s.blocks[newBlockKey(block)] = block
	}
	for _, block := range undated {
		if key := newBlockKey(block); omitLocalTime(block).EqualVT(s.blocks[key]) {
			s.blocks[key] = block
		}
	}
	return s, nil
}

// readBlocks returns nil if the file is absent.
func (s *set) readBlocks(name string) ([]*apiv1.PendingBlock, error) {
	path := s.fs.PathJoin(s.directory, name)
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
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
	return stored.Blocks, nil
}

func omitLocalTime(block *apiv1.PendingBlock) *apiv1.PendingBlock {
	block = block.CloneVT()
	block.DecidedAt = nil
	return block
}

func (s *set) setEnforcer(enforce func([]ids.Identity)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enforce = enforce
	enforce(s.listIdentities())
}

// listIdentities requires mutex.
func (s *set) listIdentities() []ids.Identity {
	identities := make([]ids.Identity, 0, len(s.blocks))
	for key := range s.blocks {
		if key.identity != 0 {
			identities = append(identities, key.identity)
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

func checkVersion(blocks *apiv1.PendingBlocks) error {
	if blocks.Version != formatVersion {
		return apierror.New(apierror.InvalidArgument, "pending blocks have version=%d, expected %d", blocks.Version, formatVersion)
	}
	return nil
}

// listBlocks returns the oldest decision first, and the undated ones last.
func (s *set) listBlocks() []*apiv1.PendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.blocks), compareDecisions)
}

func (s *set) findBlock(key blockKey) *apiv1.PendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocks[key]
}

func (s *set) containsBlock(block *apiv1.PendingBlock) bool {
	return block.EqualVT(s.findBlock(newBlockKey(block)))
}

func (s *set) containsIdentity(id ids.Identity) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.listIdentities(), id)
}

// addBlocks keeps the later decision for each blockKey.
func (s *set) addBlocks(blocks ...*apiv1.PendingBlock) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed := false
	for _, block := range blocks {
		key := newBlockKey(block)
		switch current, found := s.blocks[key]; {
		case !found && len(s.blocks) >= maxPending:
			err = apierror.New(apierror.Overloaded, "the controller holds its limit of %d uncommitted blocks", maxPending)
		case !found || compareDecisions(block, current) > 0:
			s.blocks[key] = block
			changed = true
		}
	}
	if changed {
		s.publishChange()
	}
	return err
}

// compareDecisions treats an unknown time as the present, which errs toward denial.
func compareDecisions(a, b *apiv1.PendingBlock) int {
	return cmp.Or(cmp.Compare(cmp.Or(a.DecidedMs, math.MaxInt64), cmp.Or(b.DecidedMs, math.MaxInt64)),
		cmp.Compare(a.DecidedAt.GetTimeMs(), b.DecidedAt.GetTimeMs()), cmp.Compare(getTargetID(a), getTargetID(b)), cmp.Compare(a.Identity, b.Identity),
		cmp.Compare(a.BlockId, b.BlockId))
}

// replaceBlock does nothing unless the set still holds block. A nil replacement removes it.
func (s *set) replaceBlock(block, replacement *apiv1.PendingBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := newBlockKey(block)
	if !block.EqualVT(s.blocks[key]) {
		return
	}
	delete(s.blocks, key)
	if replacement != nil {
		if current := s.blocks[newBlockKey(replacement)]; current == nil || compareDecisions(replacement, current) > 0 {
			s.blocks[newBlockKey(replacement)] = replacement
		}
	}
	s.publishChange()
}

func (s *set) publishChange() {
	s.enforce(s.listIdentities())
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
		if err := s.writeFile(blocks); ctx.Err() != nil && err != nil {
			return
		} else if err != nil {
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

// writeFile saves the local times first, so that a crash gives no block the time of an earlier decision.
func (s *set) writeFile(blocks []*apiv1.PendingBlock) error {
	var undated []*apiv1.PendingBlock
	blocks = slices.Clone(blocks)
	for index, block := range blocks {
		if block.DecidedAt != nil {
			undated, blocks[index] = append(undated, block), omitLocalTime(block)
		}
	}
	if len(undated) > 0 {
		if err := s.writeBlocks(undatedFileName, undated); err != nil {
			return err
		}
		return s.writeBlocks(fileName, blocks)
	}
	if err := s.writeBlocks(fileName, blocks); err != nil {
		return err
	}
	if err := s.fs.Remove(s.fs.PathJoin(s.directory, undatedFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *set) writeBlocks(name string, blocks []*apiv1.PendingBlock) error {
	content, err := protojson.Marshal(&apiv1.PendingBlocks{Version: formatVersion, Blocks: blocks})
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.directory, name)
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
