package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A snapshot stream is streamMagic, a version, then a frame for the SnapshotHeader and one
// for each Object, in dependency order and then name order, which rebuilds the
// name index sequentially. A frame is a uvarint length, the message and its
// CRC-32C. Equal states give equal streams.
const (
	// The format version follows in one byte. It is the active revision, and at least 1, so a release
	// refuses the state of a revision that it cannot apply.
	streamMagic      = "holdfast-store\x00"
	streamBufferSize = 256 << 10
	maxFrameSize     = 64 << 20

	decodedBatchLength, decodedBatchCount = 512, 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(buffer []byte, value message) []byte {
	size := value.SizeVT()
	buffer = appendMessage(binary.AppendUvarint(buffer, uint64(size)), value, size)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[len(buffer)-size:], castagnoli))
}

// WriteTo streams s in constant memory.
func (s *Snapshot) WriteTo(writer io.Writer) (byteCount int64, err error) {
	header := &apiv1.SnapshotHeader{Index: s.index, LastIds: s.lastIDs[:], Versions: s.versions[:], AccessVersion: s.accessVersion, AuthorityHistory: s.authority}
	for _, kind := range dependencyOrder {
		header.ObjectCount += uint64(s.Count(kind))
	}
	if header.IdentityDeletions = slices.Collect(s.deletions.rows.All()); s.activeRevision >= Revision4 {
		header.IdentityLosses = s.history.feed.RecentLosses()
	}
	buffer := appendFrame(append([]byte(streamMagic), byte(max(s.activeRevision, 1))), header)
	flush := func() {
		var written int
		written, err = writer.Write(buffer)
		byteCount, buffer = byteCount+int64(written), buffer[:0]
	}
	for _, kind := range dependencyOrder {
		s.findTable(kind).scanObjects(func(object *apiv1.Object) bool {
			if buffer = appendFrame(buffer, object); len(buffer) >= streamBufferSize {
				flush()
			}
			return err == nil
		})
		if err != nil {
			return byteCount, err
		}
	}
	flush()
	return byteCount, err
}

type frameReader struct {
	reader *bufio.Reader
	buffer []byte
}

func (r *frameReader) readMessage(value message) error {
	size, err := binary.ReadUvarint(r.reader)
	if err != nil {
		return err
	}
	if size > maxFrameSize {
		return fmt.Errorf("frame size=%d exceeds limit=%d", size, maxFrameSize)
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size)+crc32.Size)[:size+crc32.Size]
	if _, err := io.ReadFull(r.reader, r.buffer); err != nil {
		return err
	}
	if crc32.Checksum(r.buffer[:size], castagnoli) != binary.LittleEndian.Uint32(r.buffer[size:]) {
		return errors.New("checksum mismatch")
	}
	return value.UnmarshalVT(r.buffer[:size])
}

// readObjects sends objectCount valid objects to batches.
func (r *frameReader) readObjects(ctx context.Context, objectCount uint64, batches chan<- []*apiv1.Object) error {
	for ordinal := uint64(0); ordinal < objectCount; {
		batch := make([]*apiv1.Object, min(decodedBatchLength, objectCount-ordinal))
		for offset := range batch {
			ordinal++
			batch[offset] = &apiv1.Object{}
			err := r.readMessage(batch[offset])
			if err == nil {
				err = ValidateObject(batch[offset])
			}
			if err != nil {
				return fmt.Errorf("read snapshot object %d of %d: %w", ordinal, objectCount, err)
			}
		}
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// ReadSnapshot reads the output of WriteTo, which must extend to the end of reader.
// It refuses a stream that is truncated or corrupt.
func ReadSnapshot(reader io.Reader) (*Snapshot, error) {
	frames := &frameReader{reader: bufio.NewReaderSize(reader, streamBufferSize)}
	magic := make([]byte, len(streamMagic)+1)
	if _, err := io.ReadFull(frames.reader, magic); err != nil {
		return nil, fmt.Errorf("read snapshot format: %w", err)
	}
	version := uint32(magic[len(streamMagic)])
	if string(magic[:len(streamMagic)]) != streamMagic || version < 1 || version > MaxRevision {
		return nil, fmt.Errorf("snapshot format is %q, expected %q and a version from 1 to %d", magic, streamMagic, MaxRevision)
	}
	header := &apiv1.SnapshotHeader{}
	if err := frames.readMessage(header); err != nil {
		return nil, fmt.Errorf("read snapshot header: %w", err)
	}
	snapshot, owner := Empty(), persistent.NewOwner()
	snapshot.index, snapshot.accessVersion = header.Index, header.AccessVersion
	if snapshot.authority = header.AuthorityHistory; version >= revisionAuthorityHistory {
		snapshot.activeRevision = version
	}
	for _, deletion := range header.IdentityDeletions {
		snapshot.recordDeletion(owner, deletion)
	}
	copy(snapshot.lastIDs[:], header.LastIds)
	copy(snapshot.versions[:], header.Versions)
	// Decoding and validation overlap with insertion.
	group, ctx := errgroup.WithContext(context.Background())
	batches := make(chan []*apiv1.Object, decodedBatchCount)
	group.Go(func() error {
		defer close(batches)
		return frames.readObjects(ctx, header.ObjectCount, batches)
	})
	group.Go(func() error {
		for batch := range batches {
			for _, object := range batch {
				if err := snapshot.loadObject(owner, object); err != nil {
					return fmt.Errorf("load snapshot object: %w", err)
				}
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if _, err := frames.reader.ReadByte(); err == nil {
		return nil, errors.New("snapshot has data after its last object")
	} else if !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read end of snapshot: %w", err)
	}
	snapshot.history.completeAfter = snapshot.accessVersion
	snapshot.history.loadedIndex = snapshot.accessVersion
	snapshot.history.feed = snapshot.loadFeed(header.IdentityLosses)
	snapshot.viewVersion = snapshot.index
	snapshot.catalog = snapshot.catalog.Update(snapshot.services.rows, snapshot.rules)
	return snapshot, nil
}

func (s *Snapshot) loadObject(owner persistent.Owner, object *apiv1.Object) error {
	kind, body := UnwrapObject(object)
	table := s.findTable(kind)
	if id := body.GetId(); id == 0 || id > s.lastIDs[kind] || table.findName(id) != "" || body.GetName() != ObjectName(object) || table.findID(body.GetName()) != 0 {
		return fmt.Errorf("%s %q with id=%d is a duplicate or contradicts the header", KindName(kind), body.GetName(), id)
	}
	_, err := s.storeBody(owner, kind, body)
	return err
}
