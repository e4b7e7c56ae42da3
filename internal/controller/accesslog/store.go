package accesslog

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sealedSuffix    = ".segment"
	openSuffix      = ".open"
	temporarySuffix = ".tmp"
	// minSegmentCount bounds the share of the log that one deletion removes.
	minSegmentCount = 8
	// minFreeSize is the free space that a growing log leaves to consensus, which shares the disk.
	minFreeSize = 512 << 20
)

// Options configures a Store. All are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// MaxSize bounds the bytes of all files.
	MaxSize int64
	Logger  *slog.Logger
}

type sealedSegment struct {
	number  uint64
	size    int64
	summary summary
}

// Store allows one goroutine to call Append, Sync and Close, while any others search.
type Store struct {
	options     Options
	segmentSize int
	// file is nil until the open segment has records, and after a failed write.
	file vfs.File
	// isDirty and isFileNew say that the file, and its directory entry, need a sync.
	isDirty, isFileNew bool
	// isFailing says that the last operation on the disk failed.
	isFailing bool
	// buffer holds the content of one write.
	buffer []byte

	// mutex is a leaf, and is never held during I/O. Only the writer changes the fields below.
	mutex sync.Mutex
	// sealed is in ascending order of number. Its elements are never overwritten.
	sealed     []sealedSegment
	sealedSize int64
	open       *openSegment
	openNumber uint64
}

// Open creates the directory if it is missing, and seals the segment that the last process left open.
// It logs a segment that it cannot read. A search then reports that segment as lost.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, segmentSize: int(min(maxSegmentSize, options.MaxSize/minSegmentCount)), open: &openSegment{}, openNumber: 1}
	if err := options.FS.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		suffix := path.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		switch {
		case err != nil:
		case suffix == sealedSuffix:
			s.loadSealed(number)
		case suffix == openSuffix && !slices.Contains(names, formatName(number, sealedSuffix)):
			s.recoverOpen(number)
		case suffix == openSuffix || suffix == temporarySuffix:
			_ = options.FS.Remove(s.joinPath(number, suffix))
		}
	}
	s.deleteOldest()
	return s, nil
}

func formatName(number uint64, suffix string) string { return fmt.Sprintf("%012d%s", number, suffix) }

func (s *Store) joinPath(number uint64, suffix string) string {
	return s.options.FS.PathJoin(s.options.Directory, formatName(number, suffix))
}

func (s *Store) readFile(path string, read func(vfs.File) error) error {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func (s *Store) loadSealed(number uint64) {
	// An unreadable segment takes the position of its predecessor in time.
	earlierMs := s.open.summary.EarlierTimeMs
	segment := sealedSegment{number: number, summary: summary{MinTimeMs: earlierMs, MaxTimeMs: earlierMs, MaxSequence: s.open.summary.MaxSequence + 1}}
	err := s.readFile(s.joinPath(number, sealedSuffix), func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		segment.size = info.Size()
		header, err := readSealedHeader(file)
		if err == nil {
			segment.summary = header.Summary
		}
		return err
	})
	if err != nil {
		s.options.Logger.Error("cannot read a segment of the access log", "error", err)
	}
	s.advanceSegment(&segment)
}

func (s *Store) recoverOpen(number uint64) {
	s.openNumber = number
	err := s.readFile(s.joinPath(number, openSuffix), func(file vfs.File) error {
		content, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		records, err := decodeChunks(content)
		s.open.add(records)
		return err
	})
	if err != nil {
		s.options.Logger.Error("cannot read the open segment of the access log, and leaves it in its directory", "error", err)
		s.openNumber++
		return
	}
	if len(s.open.records) > 0 {
		s.sealSegment()
	}
}

// advanceSegment starts an empty open segment after segment, which is nil if the open one was lost.
func (s *Store) advanceSegment(segment *sealedSegment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.open.summary
	if segment != nil {
		s.sealed = append(s.sealed, *segment)
		s.sealedSize += segment.size
		s.openNumber = segment.number
		previous = segment.summary
	}
	s.openNumber++
	s.open = &openSegment{summary: summary{EarlierTimeMs: max(previous.EarlierTimeMs, previous.MaxTimeMs), MaxSequence: previous.MaxSequence}}
}

// Append adds whole records, whose sequences must exceed all earlier ones. It
// returns the number of records, of this call or earlier ones, that the disk has refused.
func (s *Store) Append(batches [][]byte) (lostCount uint64) {
	writtenSize := len(s.open.records)
	for _, records := range batches {
		s.mutex.Lock()
		if s.open.records == nil {
			// Growth by append would allocate five times the segment's size. The last batch may exceed segmentSize.
			s.open.records = make([]byte, 0, s.segmentSize+s.segmentSize/8)
		}
		s.open.add(records)
		s.mutex.Unlock()
		if len(s.open.records) >= s.segmentSize {
			lostCount += s.sealSegment()
			writtenSize = 0
		}
	}
	if len(s.open.records) > writtenSize {
		s.reportError(s.writeChunk(writtenSize))
	}
	return lostCount
}

// writeChunk writes the open segment's records from offset, or all of them to a new file.
func (s *Store) writeChunk(offset int) (err error) {
	s.buffer = s.buffer[:0]
	if s.file == nil {
		if s.file, err = s.options.FS.Create(s.joinPath(s.openNumber, openSuffix), vfs.WriteCategoryUnspecified); err != nil {
			s.file = nil
			return err
		}
		s.buffer = appendFixed(s.buffer, preamble{magic, formatVersion})
		s.isFileNew = true
		offset = 0
	}
	s.buffer = appendChunk(s.buffer, s.open.records[offset:])
	s.isDirty = true
	if _, err = s.file.Write(s.buffer); err != nil {
		s.closeFile()
	}
	return err
}

func (s *Store) closeFile() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}

// reportError logs the first of consecutive errors.
func (s *Store) reportError(err error) {
	if err != nil && !s.isFailing {
		s.options.Logger.Error("cannot write the access log", "error", err)
	}
	s.isFailing = err != nil
}

func (s *Store) sealSegment() (lostCount uint64) {
	s.buffer = s.open.appendSealed(s.buffer[:0])
	content := s.buffer
	segment := &sealedSegment{number: s.openNumber, size: int64(len(content)), summary: s.open.summary}
	err := s.writeSealed(content)
	s.reportError(err)
	if err != nil {
		lostCount = segment.summary.RecordCount
		segment = nil
		_ = s.options.FS.Remove(s.joinPath(s.openNumber, temporarySuffix))
	}
	s.closeFile()
	_ = s.options.FS.Remove(s.joinPath(s.openNumber, openSuffix))
	s.advanceSegment(segment)
	s.deleteOldest()
	return lostCount
}

func (s *Store) writeSealed(content []byte) error {
	temporaryPath := s.joinPath(s.openNumber, temporarySuffix)
	file, err := s.options.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.options.FS.Rename(temporaryPath, s.joinPath(s.openNumber, sealedSuffix)); err != nil {
		return err
	}
	// The segment is readable even if this fails.
	s.reportError(s.syncDirectory())
	return nil
}

func (s *Store) syncDirectory() error {
	directory, err := s.options.FS.OpenDir(s.options.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// deleteOldest leaves room for the open segment and its sealed copy. On a disk
// that is nearly full, the log shrinks to minSegmentCount segments.
func (s *Store) deleteOldest() {
	limit := s.options.MaxSize - 2*int64(s.segmentSize)
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil && usage.AvailBytes < minFreeSize {
		limit = min(limit, max(s.sealedSize-(minFreeSize-int64(usage.AvailBytes)), minSegmentCount*maxSegmentSize))
	}
	for s.sealedSize > limit && len(s.sealed) > 1 {
		oldest := s.sealed[0]
		s.mutex.Lock()
		s.sealed = s.sealed[1:]
		s.sealedSize -= oldest.size
		s.mutex.Unlock()
		s.reportError(s.options.FS.Remove(s.joinPath(oldest.number, sealedSuffix)))
	}
}

// Sync makes the open segment survive a power loss.
func (s *Store) Sync() {
	if s.file != nil && s.isDirty {
		s.isDirty = false
		err := s.file.Sync()
		if s.isFileNew {
			s.isFileNew = false
			err = errors.Join(err, s.syncDirectory())
		}
		s.reportError(err)
	}
}

// Close syncs and closes the open segment.
func (s *Store) Close() {
	s.Sync()
	s.closeFile()
}

// Stats describes a Store.
type Stats struct {
	Size        int64
	MaxSequence uint64
	// DeletedUntilMs is the greatest time of a deleted record, or 0.
	DeletedUntilMs int64
}

// Stats returns the current Stats.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := Stats{Size: s.sealedSize + int64(len(s.open.records)), MaxSequence: s.open.summary.MaxSequence}
	if len(s.sealed) > 0 {
		stats.DeletedUntilMs = s.sealed[0].summary.EarlierTimeMs
	}
	return stats
}
