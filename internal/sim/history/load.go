package history

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// maxColumnSize bounds the memory that a damaged block can claim.
const maxColumnSize = 1 << 30

// Load merges the history files in directories and their subdirectories. It
// keeps the complete blocks of a file whose process was killed.
func Load(directories ...string) (*History, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumnSize))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	result := &History{}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != fileExtension {
				return err
			}
			if err := result.loadFile(path, decoder); err != nil {
				return fmt.Errorf("load %s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(result.Runs) == 0 {
		return nil, fmt.Errorf("no run description among the %d history files in %v", result.FileCount, directories)
	}
	return result, nil
}

// Run returns the description of the run. Load guarantees that there is one.
func (h *History) Run() *Run { return &h.Runs[0] }

func (h *History) loadFile(path string, decoder *zstd.Decoder) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	header := string(content[:min(len(content), len(fileHeader))])
	content, isOlderVersion := content[len(header):], slices.Contains(olderFileHeaders, header)
	if header != fileHeader && !isOlderVersion {
		return fmt.Errorf("file does not start with %q", fileHeader)
	}
	h.FileCount++
	for {
		block, rest, ok := cutPrefixed(content)
		if content = rest; !ok {
			h.Truncated = append(h.Truncated, path)
			return nil
		}
		name, columns, ok := cutPrefixed(block)
		if !ok {
			return errCorrupt
		}
		if len(name) == 0 {
			return nil
		}
		if err := h.loadBlock(string(name), columns, isOlderVersion, decoder); err != nil {
			return fmt.Errorf("block of %q: %w", name, err)
		}
	}
}

func (h *History) loadBlock(name string, content []byte, mayLackColumns bool, decoder *zstd.Decoder) error {
	for field, table := range reflect.ValueOf(h).Elem().Fields() {
		if field.Type.Kind() != reflect.Slice || field.Type.Elem().Name() != name {
			continue
		}
		root, blockSize := newColumn(field.Type, ""), 0
		for index, column := range root.flatten() {
			if mayLackColumns && index > 0 && len(content) == 0 {
				column.isAbsent = true
				continue
			}
			compressed, rest, ok := cutPrefixed(content)
			if !ok {
				return errCorrupt
			}
			data, err := decoder.DecodeAll(compressed, nil)
			if err != nil {
				return err
			}
			column.data, content, blockSize = data, rest, blockSize+len(data)
		}
		root.decode(table, blockSize)
		for _, column := range root.flatten() {
			if column.corrupt || len(column.data) > 0 || len(content) > 0 {
				return errCorrupt
			}
		}
		return nil
	}
	return errCorrupt
}

func cutPrefixed(buffer []byte) (data, rest []byte, ok bool) {
	length, size := binary.Uvarint(buffer)
	if size <= 0 || length > uint64(len(buffer)-size) {
		return nil, nil, false
	}
	return buffer[size : size+int(length)], buffer[size+int(length):], true
}
