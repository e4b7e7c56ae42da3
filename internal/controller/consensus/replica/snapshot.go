package replica

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// A snapshot, which is also the backup format, is snapshotMagic, a
// length-prefixed SnapshotHeader, the request records, the state machine's
// bytes, and the SHA-256 digest of all that.
const (
	snapshotMagic = "holdfast snapshot 2\n"
	// version1Magic marks a snapshot whose records lack the two hashes.
	version1Magic = "holdfast snapshot 1\n"
)

const (
	// version1RecordHeaderSize covers key, index, time, kind and the payload's length.
	version1RecordHeaderSize = 16 + 8 + 8 + 1 + 4
	// recordHeaderSize adds the hashes of the content and of the unscoped ID.
	recordHeaderSize = version1RecordHeaderSize + 8 + 4
	maxPayloadSize   = 64 << 20
)

// ErrCorruptSnapshot means that a snapshot or backup is damaged or truncated.
var ErrCorruptSnapshot = errors.New("snapshot is corrupt")

// Snapshot is an immutable view of a Replica.
type Snapshot struct {
	Header       *peerv1.SnapshotHeader
	requests     recordLog
	writeMachine func(io.Writer) error
}

// Capture returns the current state in constant time.
func (r *Replica) Capture() Snapshot {
	header := &peerv1.SnapshotHeader{
		ClusterId: r.clusterID, Index: r.index, Term: r.term, TimeMs: r.timeMs, LastWrite: r.lastWrite, SteppedToMs: r.steppedToMs,
		RequestCount: uint64(r.requests.records.countElements()), HasExpiredRequests: r.requests.hasExpired,
	}
	r.digest.writeHeader(header)
	return Snapshot{Header: header, requests: r.requests.recordLog, writeMachine: r.machine.Capture()}
}

// Encode writes the snapshot. It may run concurrently with the Replica.
func (s Snapshot) Encode(destination io.Writer) error {
	digest := sha256.New()
	// A bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(io.MultiWriter(destination, digest))
	_, _ = writer.WriteString(snapshotMagic)
	if _, err := protodelim.MarshalTo(writer, s.Header); err != nil {
		return err
	}
	var buffer []byte
	for ordinal := s.requests.records.firstOrdinal; ordinal < s.requests.records.nextOrdinal; ordinal++ {
		record := s.requests.getRecord(ordinal)
		buffer = append(buffer[:0], record.key[:]...)
		buffer = binary.BigEndian.AppendUint64(buffer, record.index)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.timeMs))
		buffer = binary.BigEndian.AppendUint32(append(buffer, byte(record.kind)), uint32(len(record.payload)))
		buffer = binary.BigEndian.AppendUint64(buffer, record.contentHash)
		buffer = binary.BigEndian.AppendUint32(buffer, record.unscopedHash)
		buffer = append(buffer, record.payload...)
		_, _ = writer.Write(buffer)
	}
	if err := s.writeMachine(writer); err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	_, err := destination.Write(digest.Sum(nil))
	return err
}

// VerifySnapshot reads source to its end, checks its digest and returns its header.
func VerifySnapshot(source io.Reader) (*peerv1.SnapshotHeader, error) {
	return readSnapshot(source, func(*peerv1.SnapshotHeader, bool, *bufio.Reader) error { return nil })
}

// Restore replaces the state with the snapshot in source, without publishing
// it. After an error the Replica is unusable.
func (r *Replica) Restore(source io.Reader) (*peerv1.SnapshotHeader, error) {
	return readSnapshot(source, func(header *peerv1.SnapshotHeader, isVersion1 bool, reader *bufio.Reader) error {
		r.index, r.term, r.timeMs, r.lastWrite = header.Index, header.Term, header.TimeMs, header.LastWrite
		r.digest = readDigest(header)
		r.steppedToMs = header.SteppedToMs
		// Version 1 does not say whether a record has expired, so one may have after any write.
		r.requests = requestTable{hasExpired: header.HasExpiredRequests || isVersion1 && header.RequestCount > 0}
		for range header.RequestCount {
			record, err := readRecord(reader, isVersion1)
			if err != nil {
				return err
			}
			r.requests.addRecord(record)
		}
		return r.machine.Restore(reader)
	})
}

func readSnapshot(source io.Reader, readBody func(header *peerv1.SnapshotHeader, isVersion1 bool, reader *bufio.Reader) error) (*peerv1.SnapshotHeader, error) {
	content := &trailerReader{source: bufio.NewReader(source)}
	digest := sha256.New()
	reader := bufio.NewReader(io.TeeReader(content, digest))
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(reader, magic); err != nil || string(magic) != snapshotMagic && string(magic) != version1Magic {
		return nil, errors.Join(fmt.Errorf("%w: prefix=%q expected=%q", ErrCorruptSnapshot, magic, snapshotMagic), err)
	}
	header := new(peerv1.SnapshotHeader)
	decodeError := protodelim.UnmarshalFrom(reader, header)
	if decodeError == nil {
		decodeError = readBody(header, string(magic) == version1Magic, reader)
	}
	// A wrong digest explains a decode error, so it is reported first.
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return nil, fmt.Errorf("read snapshot: %w", err)
	}
	if actual := digest.Sum(nil); !bytes.Equal(actual, content.trailer) {
		return nil, fmt.Errorf("%w: sha256=%x expected=%x", ErrCorruptSnapshot, actual, content.trailer)
	}
	if decodeError != nil {
		return nil, fmt.Errorf("decode snapshot: %w", decodeError)
	}
	return header, nil
}

func readRecord(reader io.Reader, isVersion1 bool) (requestRecord, error) {
	var header [recordHeaderSize]byte
	headerSize := recordHeaderSize
	if isVersion1 {
		headerSize = version1RecordHeaderSize
	}
	if _, err := io.ReadFull(reader, header[:headerSize]); err != nil {
		return requestRecord{}, err
	}
	payloadSize := binary.BigEndian.Uint32(header[33:])
	if payloadSize > maxPayloadSize {
		return requestRecord{}, fmt.Errorf("request result is too large: size=%d limit=%d", payloadSize, maxPayloadSize)
	}
	record := requestRecord{
		recordHeader: recordHeader{
			key:          requestKey(header[:16]),
			index:        binary.BigEndian.Uint64(header[16:]),
			timeMs:       int64(binary.BigEndian.Uint64(header[24:])),
			kind:         outcomeKind(header[32]),
			contentHash:  binary.BigEndian.Uint64(header[37:]),
			unscopedHash: binary.BigEndian.Uint32(header[45:]),
		},
		payload: make([]byte, payloadSize),
	}
	_, err := io.ReadFull(reader, record.payload)
	return record, err
}

// trailerReader returns all of source except the digest at its end.
type trailerReader struct {
	source  *bufio.Reader
	trailer []byte
}

func (r *trailerReader) Read(buffer []byte) (int, error) {
	available, err := r.source.Peek(r.source.Size())
	if len(available) > sha256.Size {
		return r.source.Read(buffer[:min(len(buffer), len(available)-sha256.Size)])
	}
	r.trailer = bytes.Clone(available)
	return 0, err
}
