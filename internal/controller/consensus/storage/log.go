package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// The log file uses Pebble's checksummed record format. Each record is the
// file's random marker, a sequence number from 0, logVersion and a LogBatch.
// Record 0 is synced before the file gets its name, and each later record
// before the next is written, so only the last record can be torn.
const (
	logVersion       = 1
	markerSize       = 8
	recordPrefixSize = markerSize + 8 + 1
)

// ErrCorruptLog means that a record that was once durable is unreadable.
var ErrCorruptLog = errors.New("log is corrupt")

type logWriter struct {
	file, countFile vfs.File
	records         *record.Writer
	marker          [markerSize]byte
	sequence        uint64
	// endsWithEntries means that the last synced record was appended with entries, so the next count must be durable.
	endsWithEntries bool
}

func (w *logWriter) syncFiles() error {
	if !w.endsWithEntries {
		return w.file.SyncData()
	}
	// Neither file depends on the other's sync, so the disk can take both at once.
	countSynced := make(chan error, 1)
	go func() { countSynced <- w.countFile.SyncData() }()
	return errors.Join(w.file.SyncData(), <-countSynced)
}

func (w *logWriter) writeRecord(batch *peerv1.LogBatch) error {
	content := make([]byte, recordPrefixSize+batch.SizeVT())
	copy(content, w.marker[:])
	binary.BigEndian.PutUint64(content[markerSize:], w.sequence)
	content[recordPrefixSize-1] = logVersion
	if _, err := batch.MarshalToSizedBufferVT(content[recordPrefixSize:]); err != nil {
		return err
	}
	w.sequence++
	if _, err := w.records.WriteRecord(content); err != nil {
		return err
	}
	return w.records.Flush()
}

// WriteBatch returns once batch is durable. The first batch after Open and
// after an error must have a Base, because the file's tail is then unknown,
// and an fsync that has failed once proves nothing when it is repeated.
func (d *Directory) WriteBatch(batch *peerv1.LogBatch) error {
	if batch.Base != nil {
		return d.replaceLog(batch)
	}
	if d.log == nil {
		return errors.New("batch has no base and the log is not open for appending")
	}
	err := d.writeCount()
	if err == nil {
		err = d.log.writeRecord(batch)
	}
	if err == nil {
		err = d.log.syncFiles()
		d.log.endsWithEntries = len(batch.Entries)+len(batch.Overlay) > 0
	}
	if err != nil {
		d.closeLog()
	}
	return err
}

func (d *Directory) replaceLog(batch *peerv1.LogBatch) error {
	d.closeLog()
	writer := new(logWriter)
	rand.Read(writer.marker[:])
	_, err := d.createFile(func(file vfs.File) (string, error) {
		writer.file, writer.records = file, record.NewWriter(file)
		return logName, writer.writeRecord(batch)
	})
	if err == nil {
		d.log = writer
	}
	return err
}

func (d *Directory) closeLog() {
	if d.log != nil {
		_ = d.log.file.Close()
		if d.log.countFile != nil {
			_ = d.log.countFile.Close()
		}
		d.log = nil
	}
}

// ReadLog returns the merged batches of the log, or nil if there is no log.
// It drops a torn last record, and returns ErrCorruptLog for any other damage.
func (d *Directory) ReadLog() (*peerv1.LogBatch, error) {
	path := d.joinPath(logName)
	file, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A killed process can leave a readable record that is not durable yet. A
	// full disk must not keep a survivor from starting, though.
	if err := errors.Join(file.Sync(), syncDirectory(d.fs, d.path)); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return nil, fmt.Errorf("sync %s: %w", path, err)
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	state, err := decodeLog(content)
	if err == nil {
		err = d.checkRecordCount(state)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return state.LogBatch, nil
}

type decodedLog struct {
	*peerv1.LogBatch
	marker      []byte
	recordCount uint64
}

func decodeLog(content []byte) (*decodedLog, error) {
	state := &decodedLog{LogBatch: new(peerv1.LogBatch)}
	reader := record.NewReader(bytes.NewReader(content), 0)
	for sequence := uint64(0); ; sequence++ {
		offset := reader.Offset()
		payload, err := readRecord(reader)
		if err != nil {
			if sequence == 0 || hasLaterRecord(content[min(offset, int64(len(content))):], state.marker, sequence) {
				return nil, fmt.Errorf("%w: record=%d offset=%d: %w", ErrCorruptLog, sequence, offset, err)
			}
			return state, nil
		}
		if len(payload) < recordPrefixSize || binary.BigEndian.Uint64(payload[markerSize:]) != sequence {
			return nil, fmt.Errorf("%w: record=%d is missing at offset=%d", ErrCorruptLog, sequence, offset)
		}
		if version := payload[recordPrefixSize-1]; version != logVersion {
			return nil, fmt.Errorf("unsupported log format: version=%d supported=%d", version, logVersion)
		}
		state.marker = payload[:markerSize]
		batch := new(peerv1.LogBatch)
		if err := batch.UnmarshalVT(payload[recordPrefixSize:]); err != nil {
			return nil, fmt.Errorf("%w: record=%d offset=%d: %w", ErrCorruptLog, sequence, offset, err)
		}
		if err := MergeBatch(state.LogBatch, batch); err != nil {
			return nil, err
		}
		state.recordCount++
	}
}

func readRecord(reader *record.Reader) ([]byte, error) {
	payload, err := reader.Next()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(payload)
}

// hasLaterRecord reports whether content holds the start of a record after
// sequence, which proves that record sequence had been synced.
func hasLaterRecord(content, marker []byte, sequence uint64) bool {
	for {
		_, rest, found := bytes.Cut(content, marker)
		if !found || len(rest) < 8 {
			return false
		}
		// The upper bound excludes arbitrary bytes after the marker of a torn record.
		if later := binary.BigEndian.Uint64(rest); later > sequence && later-sequence <= uint64(len(content)) {
			return true
		}
		content = rest
	}
}

// MergeBatch updates state, the merged earlier batches, with batch.
func MergeBatch(state, batch *peerv1.LogBatch) error {
	if batch.Base != nil {
		state.Base, state.Entries, state.Overlay = batch.Base, nil, nil
	}
	if batch.Metadata != nil {
		state.Metadata = batch.Metadata
	}
	state.HardState = batch.HardState
	if state.Base == nil || state.Metadata == nil || state.HardState == nil {
		return fmt.Errorf("%w: base, metadata or hard state is missing", ErrCorruptLog)
	}
	state.Overlay = append(state.Overlay, batch.Overlay...)
	if len(batch.Entries) == 0 {
		return nil
	}
	keptCount := batch.Entries[0].Index - state.Base.Index - 1
	if keptCount > uint64(len(state.Entries)) {
		return fmt.Errorf("%w: index=%d does not continue base=%d with entry_count=%d",
			ErrCorruptLog, batch.Entries[0].Index, state.Base.Index, len(state.Entries))
	}
	state.Entries = slices.Replace(state.Entries, int(keptCount), len(state.Entries), batch.Entries...)
	return nil
}
