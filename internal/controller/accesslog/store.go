package accesslog

import (
	"cmp"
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
	// damagedSuffix marks an open segment that could be read only in part. It counts toward the size of the
	// sealed segment with its number, and is deleted with it.
	damagedSuffix = ".damaged"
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

// filePosition is the end of a chunk, in bytes of records and of the file.
type filePosition struct {
	recordSize, fileSize int
}

// Store never deletes or truncates a file to recover from an error. It allows one goroutine to call Append, Sync and Close, while any others search.
type Store struct {
	options     Options
	segmentSize int
	// file is nil until the open segment is first written.
	file vfs.File
	// written is how much of the open segment the file holds, and synced how much of that survives a power loss.
	written, synced filePosition
	// isFileNew says that the file's directory entry needs a sync.
	isFileNew bool
	// hasGap says that Open found records missing.
	hasGap bool
	// isFailing says that the last operation on the disk failed.
	isFailing bool
	// lowDiskLimit is 0 unless the disk has less than minFreeSize.
	lowDiskLimit int64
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

// Open creates the directory if it is missing, and continues the segment that the last process left open.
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
	for index, name := range names {
		suffix := path.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		switch {
		case err != nil:
		case suffix == sealedSuffix:
			s.loadSealed(number)
		case suffix == openSuffix && !slices.Contains(names, formatName(number, sealedSuffix)):
			s.recoverOpen(number, !slices.ContainsFunc(names[index+1:], isSegmentName))
		case suffix == openSuffix || suffix == temporarySuffix || suffix == damagedSuffix && !slices.Contains(names, formatName(number, sealedSuffix)):
			_ = options.FS.Remove(s.joinPath(number, suffix))
		}
	}
	s.deleteOldest(0)
	isIncomplete, err := s.getMarkers().BeginRun()
	s.hasGap = s.hasGap || isIncomplete
	s.reportError(err)
	return s, nil
}

// HasGap reports whether records are missing that the store held before Open, because of a crash or of its disk.
func (s *Store) HasGap() bool { return s.hasGap }

func (s *Store) getMarkers() RunMarkers { return RunMarkers{s.options.FS, s.options.Directory} }

func isSegmentName(name string) bool {
	return path.Ext(name) == sealedSuffix || path.Ext(name) == openSuffix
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
	s.skipOpen()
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
	segment.size += s.readDamagedSize(number)
	s.advanceSegment(&segment)
}

// readDamagedSize returns 0 if segment number has no damaged file.
func (s *Store) readDamagedSize(number uint64) int64 {
	info, err := s.options.FS.Stat(s.joinPath(number, damagedSuffix))
	if err != nil {
		return 0
	}
	return info.Size()
}

// recoverOpen continues the last segment if it is intact or cannot be sealed. A seal
// adds a Bloom filter, so one at every start would displace older records.
func (s *Store) recoverOpen(number uint64, isLast bool) {
	s.skipOpen()
	s.openNumber = number
	isDamaged := false
	err := s.readFile(s.joinPath(number, openSuffix), func(file vfs.File) error {
		content, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		records, intactSize, err := decodeChunks(content)
		s.open.add(records)
		s.written = filePosition{len(records), intactSize}
		s.synced = s.written
		isDamaged = intactSize < len(content)
		return err
	})
	s.hasGap = s.hasGap || isDamaged || err != nil
	if err != nil {
		s.options.Logger.Error("cannot read the open segment of the access log, and leaves it in its directory", "error", err)
		s.advanceSegment(nil)
		return
	}
	if len(s.open.records) > 0 && (isDamaged || !isLast || s.isFull()) {
		s.sealSegment(isDamaged)
	}
}

// skipOpen leaves a recovered segment that could not be sealed, and that a later one follows, to the next start.
func (s *Store) skipOpen() {
	if len(s.open.records) > 0 {
		s.hasGap = true
		s.advanceSegment(nil)
	}
}

// advanceSegment starts an empty open segment after segment, which is nil if the open one is skipped.
func (s *Store) advanceSegment(segment *sealedSegment) {
	s.written, s.synced = filePosition{}, filePosition{}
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

// Append adds whole records, whose sequences must exceed all earlier ones. It returns
// the batches for which there is no room, because the disk has refused a whole segment.
func (s *Store) Append(batches [][]byte) (refused [][]byte) {
	for ; len(batches) > 0 && !s.isFull(); batches = batches[1:] {
		s.mutex.Lock()
		if s.open.records == nil {
			// Growth by append would allocate five times the segment's size. The last batch may exceed segmentSize.
			s.open.records = make([]byte, 0, s.segmentSize+s.segmentSize/8)
		}
		s.open.add(batches[0])
		s.mutex.Unlock()
		s.rotateIfFull()
	}
	if !s.isFailing && len(s.open.records) > s.written.recordSize {
		s.reportError(s.writeChunk())
	}
	return batches
}

func (s *Store) isFull() bool { return len(s.open.records) >= s.segmentSize }

// writeChunk writes the records that the file lacks. It overwrites what a failed call has left.
func (s *Store) writeChunk() error {
	if s.file == nil {
		file, err := s.options.FS.OpenReadWrite(s.joinPath(s.openNumber, openSuffix), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = file
		s.isFileNew = true
	}
	s.buffer = s.buffer[:0]
	if s.written.fileSize == 0 {
		s.buffer = appendFixed(s.buffer, preamble{magic, formatVersion})
	}
	s.buffer = appendChunk(s.buffer, s.open.records[s.written.recordSize:])
	if _, err := s.file.WriteAt(s.buffer, int64(s.written.fileSize)); err != nil {
		return err
	}
	s.written = filePosition{len(s.open.records), s.written.fileSize + len(s.buffer)}
	return nil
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

// rotateIfFull seals a full open segment, which then replaces the oldest ones. A segment that
// recoverOpen seals may hold a single record, and so replaces none on a disk that is nearly full.
func (s *Store) rotateIfFull() {
	if !s.isFull() {
		return
	}
	if size := s.sealSegment(false); size > 0 {
		s.deleteOldest(size)
	}
}

// sealSegment returns the size of the sealed segment. If it fails, it changes nothing and returns 0.
func (s *Store) sealSegment(isDamaged bool) int64 {
	s.buffer = s.open.appendSealed(s.buffer[:0])
	err := s.writeSealed(s.buffer)
	if s.reportError(err); err != nil {
		_ = s.options.FS.Remove(s.joinPath(s.openNumber, temporarySuffix))
		return 0
	}
	s.closeFile()
	if path := s.joinPath(s.openNumber, openSuffix); isDamaged {
		_ = s.options.FS.Rename(path, s.joinPath(s.openNumber, damagedSuffix))
	} else {
		_ = s.options.FS.Remove(path)
	}
	size := int64(len(s.buffer)) + s.readDamagedSize(s.openNumber)
	s.advanceSegment(&sealedSegment{number: s.openNumber, size: size, summary: s.open.summary})
	return size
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
	sealedPath := s.joinPath(s.openNumber, sealedSuffix)
	if err := s.options.FS.Rename(temporaryPath, sealedPath); err != nil {
		return err
	}
	if err := syncDirectory(s.options.FS, s.options.Directory); err != nil {
		// The open segment goes on, and Open would prefer this copy to it.
		return errors.Join(err, s.options.FS.Remove(sealedPath))
	}
	return nil
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// deleteOldest leaves room for the open segment and its sealed copy. On a disk that is nearly full, the log
// stops growing: it keeps the size that it had before addedSize, or its newest sealed segment if that is larger.
func (s *Store) deleteOldest(addedSize int64) {
	limit := s.options.MaxSize - 2*int64(s.segmentSize)
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil && usage.AvailBytes < minFreeSize {
		s.lowDiskLimit = cmp.Or(s.lowDiskLimit, max(s.sealedSize-addedSize, 1))
		limit = min(limit, s.lowDiskLimit)
	} else {
		s.lowDiskLimit = 0
	}
	for s.sealedSize > limit && len(s.sealed) > 1 {
		oldest := s.sealed[0]
		s.mutex.Lock()
		s.sealed = s.sealed[1:]
		s.sealedSize -= oldest.size
		s.mutex.Unlock()
		_ = s.options.FS.Remove(s.joinPath(oldest.number, damagedSuffix))
		s.reportError(s.options.FS.Remove(s.joinPath(oldest.number, sealedSuffix)))
	}
}

// Sync repeats what the disk has refused, and reports whether every record now survives a power loss.
func (s *Store) Sync() bool {
	s.rotateIfFull()
	var err error
	if len(s.open.records) > s.written.recordSize {
		err = s.writeChunk()
	}
	if s.written != s.synced {
		err = errors.Join(err, s.syncFile())
	}
	if err != nil || !s.isFull() {
		s.reportError(err)
	}
	return s.synced.recordSize == len(s.open.records)
}

func (s *Store) syncFile() error {
	err := s.file.Sync()
	if s.isFileNew {
		err = errors.Join(err, syncDirectory(s.options.FS, s.options.Directory))
	}
	if err != nil {
		// The kernel may have dropped the pages, so they are written again.
		s.written = s.synced
		return err
	}
	s.synced = s.written
	s.isFileNew = false
	return nil
}

// Close syncs and closes the open segment. If that fails, or the caller has lost records, the next Open finds a gap.
func (s *Store) Close(hasLostRecords bool) {
	if s.Sync() && !hasLostRecords {
		s.reportError(s.getMarkers().CompleteRun())
	}
	s.closeFile()
}

// Stats describes a Store.
type Stats struct {
	Size        int64
	MaxSequence uint64
	// DeletedUntilMs is the greatest time of a deleted record, or 0.
	DeletedUntilMs int64
	// DeletedBeforeSequence exceeds the sequence of every deleted record.
	DeletedBeforeSequence uint64
}

// Stats returns the current Stats.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := Stats{Size: s.sealedSize + int64(len(s.open.records)), MaxSequence: s.open.summary.MaxSequence}
	if len(s.sealed) > 0 {
		stats.DeletedUntilMs = s.sealed[0].summary.EarlierTimeMs
		stats.DeletedBeforeSequence = s.sealed[0].summary.MaxSequence + 1 - s.sealed[0].summary.RecordCount
	}
	return stats
}
