package audit

import (
	"bytes"
	"context"
	"log/slog"
	"os"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
)

// File is the audit file. Others may truncate it at any time, and it may be a pipe or a device.
type File struct {
	file      *os.File
	isRegular bool
	// needsNewline says that an earlier process has left an unterminated line.
	needsNewline bool
	// cutLine is the written part of an unterminated line of this process.
	cutLine []byte
	markers accesslog.RunMarkers
	// hasGap says that the file may lack events of the previous run that it does not count.
	hasGap bool
	logger *slog.Logger
}

// OpenFile opens path for appending, and begins a run in markers.
func OpenFile(path string, markers accesslog.RunMarkers, logger *slog.Logger) (*File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, markers: markers, logger: logger}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		f.isRegular = true
		f.needsNewline = hasUnterminatedLine(path, info.Size())
	}
	if f.hasGap, err = markers.BeginRun(); err != nil {
		logger.Error("cannot mark the audit file as open, so it may not report a crash", "error", err)
	}
	return f, nil
}

// hasUnterminatedLine returns false for a file that is empty or unreadable.
func hasUnterminatedLine(path string, size int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}

// Run writes the events of subscription until ctx ends, and closes the file. If
// it cannot write or count them all, the next run records an event of type dropped.
func (f *File) Run(ctx context.Context, subscription *Subscription) {
	defer f.file.Close()
	if f.hasGap || f.needsNewline {
		subscription.queueDropped("the last events before this start may be missing from this file, after a crash or a full or failed disk")
	}
	if !subscription.WriteLines(ctx, f, f.logger) || f.isRegular && f.file.Sync() != nil {
		return
	}
	if err := f.markers.CompleteRun(); err != nil {
		f.logger.Error("cannot mark the audit file as complete", "error", err)
	}
}

// Write appends data, which continues the bytes that earlier calls have written.
func (f *File) Write(data []byte) (int, error) {
	if f.isRegular {
		if err := f.prepareAppend(int64(len(data))); err != nil {
			return 0, err
		}
	}
	writtenSize, err := f.file.Write(data)
	lineStart := bytes.LastIndexByte(data[:writtenSize], '\n') + 1
	if lineStart > 0 {
		f.cutLine = nil
	}
	f.cutLine = append(f.cutLine, data[lineStart:writtenSize]...)
	return writtenSize, err
}

// prepareAppend makes the file end with a whole line and cutLine, and reserves size bytes after that.
func (f *File) prepareAppend(size int64) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	// The file is shorter than cutLine only after a rotation.
	prefix := f.cutLine[min(info.Size(), int64(len(f.cutLine))):]
	if f.needsNewline && info.Size() > 0 {
		prefix = []byte{'\n'}
	}
	if err := reserveSpace(f.file, info.Size(), int64(len(prefix))+size); err != nil {
		return err
	}
	if len(prefix) > 0 {
		if _, err := f.file.Write(prefix); err != nil {
			return err
		}
	}
	f.needsNewline = false
	return nil
}
