package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A file is fileHeader, then blocks, then a block with an empty name. A block
// is its record type's name and one zstd frame for each column, each prefixed
// by its length, and is itself prefixed by its length.
const (
	fileHeader    = "holdfast-history/4\n"
	fileExtension = ".history"
)

// olderFileHeaders mark files whose records lack the last fields.
var olderFileHeaders = []string{"holdfast-history/1\n", "holdfast-history/2\n", "holdfast-history/3\n"}

// flushInterval bounds what is lost if the recording process itself is killed.
// A shorter one makes blocks too small to compress.
const flushInterval = 10 * time.Second

// Recorder writes one process's records to a file of its own, so the death of
// another process cannot damage it. It is safe for concurrent use.
type Recorder struct {
	start   atomic.Pointer[time.Time]
	file    *os.File
	encoder *zstd.Encoder
	stop    chan struct{}
	stopped chan error

	mutex sync.Mutex
	// pending maps T to a *[]T.
	pending map[reflect.Type]reflect.Value
}

// NewRecorder creates the file name.history in directory, which must not hold
// one already. start is the start of the run.
func NewRecorder(directory, name string, start time.Time) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<17))
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name+fileExtension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteString(fileHeader); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	recorder := &Recorder{
		file: file, encoder: encoder,
		stop: make(chan struct{}), stopped: make(chan error, 1),
		pending: map[reflect.Type]reflect.Value{},
	}
	recorder.SetStart(start)
	go func() { recorder.stopped <- recorder.flushUntilStopped() }()
	return recorder, nil
}

// SetStart moves the start of the run, for a run that starts when its set-up ends.
func (r *Recorder) SetStart(start time.Time) {
	// The monotonic reading keeps Now steady if the wall clock is adjusted.
	now := time.Now()
	r.start.Store(new(now.Add(start.Sub(now))))
}

// Now returns the time since the start of the run.
func (r *Recorder) Now() time.Duration { return time.Since(*r.start.Load()) }

// Append records a value whose slices the caller no longer changes. It does no
// I/O. After Close it has no effect.
func Append[T Record](recorder *Recorder, record T) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.pending == nil {
		return
	}
	table, ok := recorder.pending[reflect.TypeFor[T]()]
	if !ok {
		table = reflect.ValueOf(new([]T))
		recorder.pending[reflect.TypeFor[T]()] = table
	}
	records, _ := reflect.TypeAssert[*[]T](table)
	*records = append(*records, record)
}

// Close writes the remaining records and marks the file as complete.
func (r *Recorder) Close() error {
	close(r.stop)
	err := <-r.stopped
	if err == nil {
		_, err = r.file.Write(appendPrefixed(nil, appendPrefixed(nil, nil)))
	}
	return errors.Join(err, r.file.Close())
}

func (r *Recorder) flushUntilStopped() error {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	var err error
	for {
		select {
		case <-ticker.C:
			err = errors.Join(err, r.flush(map[reflect.Type]reflect.Value{}))
		case <-r.stop:
			return errors.Join(err, r.flush(nil))
		}
	}
}

func (r *Recorder) flush(replacement map[reflect.Type]reflect.Value) error {
	r.mutex.Lock()
	tables := r.pending
	r.pending = replacement
	r.mutex.Unlock()
	for recordType, table := range tables {
		root := newColumn(table.Type().Elem(), "")
		root.encode(table.Elem())
		block := appendPrefixed(nil, []byte(recordType.Name()))
		for _, column := range root.flatten() {
			block = appendPrefixed(block, r.encoder.EncodeAll(column.data, nil))
		}
		if _, err := r.file.Write(appendPrefixed(nil, block)); err != nil {
			return fmt.Errorf("record %s: %w", recordType.Name(), err)
		}
	}
	return nil
}

func appendPrefixed(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}
