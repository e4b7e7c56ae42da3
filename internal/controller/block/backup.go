package block

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A backup is any number of sections of pending blocks, then a snapshot. A section
// is sectionMagic, a length-prefixed PendingBlocks and the SHA-256 digest of both.
const (
	sectionMagic   = "holdfast blocks 1\n"
	maxSectionSize = 64 << 20
)

// WriteBackupSection writes nothing if no block is pending. Call it before the
// snapshot is captured, so that a block that commits in between is in one of them.
func (m *Manager) WriteBackupSection(destination io.Writer) error {
	blocks := m.pending.listBlocks()
	if len(blocks) == 0 {
		return nil
	}
	section := bytes.NewBufferString(sectionMagic)
	if _, err := protodelim.MarshalTo(section, &apiv1.PendingBlocks{Version: formatVersion, Blocks: blocks}); err != nil {
		return err
	}
	digest := sha256.Sum256(section.Bytes())
	_, err := destination.Write(append(section.Bytes(), digest[:]...))
	return err
}

// ReadBackupSections returns the pending blocks of backup, and the snapshot that follows them.
func ReadBackupSections(backup io.Reader) (blocks []*apiv1.PendingBlock, snapshot io.Reader, err error) {
	reader := bufio.NewReader(backup)
	for {
		// The snapshot's reader reports a short or failed read.
		if prefix, _ := reader.Peek(len(sectionMagic)); string(prefix) != sectionMagic {
			return blocks, reader, nil
		}
		section, err := readSection(reader)
		if err != nil {
			return nil, nil, fmt.Errorf("the pending blocks of the backup are corrupt: %w", err)
		}
		blocks = append(blocks, section.Blocks...)
	}
}

func readSection(reader io.Reader) (*apiv1.PendingBlocks, error) {
	digest := sha256.New()
	content := byteReader{io.TeeReader(reader, digest)}
	section := &apiv1.PendingBlocks{}
	if _, err := io.CopyN(io.Discard, content, int64(len(sectionMagic))); err != nil {
		return nil, err
	}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxSectionSize}).UnmarshalFrom(content, section); err != nil {
		return nil, err
	}
	expected := make([]byte, sha256.Size)
	if _, err := io.ReadFull(reader, expected); err != nil {
		return nil, err
	}
	if actual := digest.Sum(nil); !slices.Equal(actual, expected) {
		return nil, fmt.Errorf("sha256=%x expected=%x", actual, expected)
	}
	return section, checkVersion(section)
}

// byteReader implements io.ByteReader without reading ahead.
type byteReader struct{ io.Reader }

func (r byteReader) ReadByte() (byte, error) {
	var buffer [1]byte
	_, err := io.ReadFull(r, buffer[:])
	return buffer[0], err
}

// Restore adds blocks to the data directory of a stopped controller.
func Restore(fileSystem vfs.FS, dataDirectory string, blocks []*apiv1.PendingBlock) error {
	pending, err := loadSet(fileSystem, dataDirectory)
	if err != nil || len(blocks) == 0 {
		return err
	}
	if err := pending.addBlocks(blocks...); err != nil {
		return err
	}
	return pending.writeFile(pending.listBlocks())
}
