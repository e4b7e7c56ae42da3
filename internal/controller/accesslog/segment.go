package accesslog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	formatVersion = 1
	// maxSegmentSize is the size of records from which a segment is sealed: about 15,000 circuits.
	maxSegmentSize = 2 << 20
	// The filter gives under 1% of false positives for 25,000 names.
	bloomSize      = 32 << 10
	bloomHashCount = 6
	// typeSalt keeps a type apart from a subject with the same name.
	typeSalt        = 0x9e3779b97f4a7c15
	chunkHeaderSize = 8
)

var (
	magic = [4]byte{'H', 'F', 'A', 'L'}
	// ErrCorrupt means that a segment fails its checksum.
	ErrCorrupt = errors.New("the segment is corrupt")

	// Neither constructor fails with these options. The decoder bounds the processors that searches use.
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(16*maxSegmentSize))
)

// preamble starts both kinds of segment.
type preamble struct {
	Magic   [4]byte
	Version uint32
}

func (p preamble) check() error {
	switch {
	case p.Magic != magic:
		return fmt.Errorf("%w: magic=%q", ErrCorrupt, p.Magic)
	case p.Version != formatVersion:
		return fmt.Errorf("the segment has format version %d, and this release reads version %d", p.Version, formatVersion)
	}
	return nil
}

// summary describes the records of a segment.
type summary struct {
	MinTimeMs, MaxTimeMs int64
	MaxSequence          uint64
	RecordCount          uint64
	// EarlierTimeMs is the greatest time in any earlier segment, or 0.
	EarlierTimeMs int64
}

// sealedHeader precedes the Bloom filter, and that precedes one zstd frame of records.
type sealedHeader struct {
	Preamble preamble
	Summary  summary
	// SummaryChecksum and BloomChecksum are CRC-32s.
	SummaryChecksum, BloomChecksum uint32
}

type bloom [bloomSize]byte

func selectBit(hash uint64, round uint64) (index uint64, mask byte) {
	bit := (hash + round*(hash>>32|1)) % (8 * bloomSize)
	return bit / 8, 1 << (bit % 8)
}

func (b *bloom) add(hash uint64) {
	for round := range uint64(bloomHashCount) {
		index, mask := selectBit(hash, round)
		b[index] |= mask
	}
}

func (b *bloom) contains(hash uint64) bool {
	for round := range uint64(bloomHashCount) {
		if index, mask := selectBit(hash, round); b[index]&mask == 0 {
			return false
		}
	}
	return true
}

// mayMatch returns false only if filter selects no record of the segment.
func (b *bloom) mayMatch(filter *Filter) bool {
	containsType := func(name string) bool { return b.contains(xxhash.Sum64String(name) ^ typeSalt) }
	hasType := len(filter.Types) == 0 || slices.ContainsFunc(filter.Types, containsType)
	hasSubject := filter.Subject == "" || b.contains(xxhash.Sum64String(filter.Subject)) || b.contains(xxhash.Sum64String(filter.formatSubjectHash()))
	return hasType && hasSubject || containsType(TypeDropped)
}

// openSegment accumulates records. Bytes of records are never overwritten, so a search may keep the slice.
type openSegment struct {
	summary summary
	bloom   bloom
	records []byte
}

func (s *openSegment) add(records []byte) {
	s.records = append(s.records, records...)
	for record := range SplitRecords(records) {
		timeMs, eventType, _ := record.scan(func(name []byte) { s.bloom.add(xxhash.Sum64(name)) })
		s.bloom.add(xxhash.Sum64(eventType) ^ typeSalt)
		if s.summary.RecordCount == 0 || timeMs < s.summary.MinTimeMs {
			s.summary.MinTimeMs = timeMs
		}
		s.summary.MaxTimeMs = max(s.summary.MaxTimeMs, timeMs)
		s.summary.MaxSequence = max(s.summary.MaxSequence, record.Sequence())
		s.summary.RecordCount++
	}
}

// appendFixed appends value, whose fields must have fixed sizes.
func appendFixed[Value preamble | summary | sealedHeader](buffer []byte, value Value) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, value)
	return buffer
}

// appendSealed appends the content of a sealed segment's file.
func (s *openSegment) appendSealed(buffer []byte) []byte {
	content := appendFixed(buffer, sealedHeader{
		Preamble:        preamble{magic, formatVersion},
		Summary:         s.summary,
		SummaryChecksum: crc32.ChecksumIEEE(appendFixed(nil, s.summary)),
		BloomChecksum:   crc32.ChecksumIEEE(s.bloom[:]),
	})
	return encoder.EncodeAll(s.records, append(content, s.bloom[:]...))
}

func readSealedHeader(file io.Reader) (header sealedHeader, err error) {
	if err := binary.Read(file, binary.LittleEndian, &header); err != nil {
		return header, err
	}
	if err := header.Preamble.check(); err != nil {
		return header, err
	}
	if crc32.ChecksumIEEE(appendFixed(nil, header.Summary)) != header.SummaryChecksum {
		return header, fmt.Errorf("%w: the header's checksum differs", ErrCorrupt)
	}
	return header, nil
}

// segmentReader reuses its buffers between sealed segments.
type segmentReader struct {
	bloom      bloom
	compressed bytes.Buffer
	records    []byte
}

// readRecords returns nil if filter selects none. The result is valid until the next call.
func (r *segmentReader) readRecords(file io.Reader, filter *Filter) ([]byte, error) {
	header, err := readSealedHeader(file)
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(file, r.bloom[:]); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(r.bloom[:]) == header.BloomChecksum && !r.bloom.mayMatch(filter) {
		return nil, nil
	}
	r.compressed.Reset()
	if _, err := r.compressed.ReadFrom(file); err != nil {
		return nil, err
	}
	if r.records, err = decoder.DecodeAll(r.compressed.Bytes(), r.records[:0]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return r.records, nil
}

// appendChunk appends the unit of an open segment's file: a length, a CRC-32 and records.
func appendChunk(buffer, records []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(records)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.ChecksumIEEE(records))
	return append(buffer, records...)
}

// decodeChunks returns the records of an open segment's file, up to a chunk that is torn or
// damaged, and the number of bytes that hold them.
func decodeChunks(content []byte) (records []byte, intactSize int, err error) {
	var start preamble
	size, err := binary.Decode(content, binary.LittleEndian, &start)
	if err != nil || start == (preamble{}) {
		return nil, 0, nil //nolint:nilerr // A crash preceded the first sync.
	}
	if err := start.check(); err != nil {
		return nil, 0, err
	}
	rest := content[size:]
	for len(rest) >= chunkHeaderSize {
		end := chunkHeaderSize + int64(binary.LittleEndian.Uint32(rest))
		if end > int64(len(rest)) || crc32.ChecksumIEEE(rest[chunkHeaderSize:end]) != binary.LittleEndian.Uint32(rest[4:]) {
			break
		}
		records = append(records, rest[chunkHeaderSize:end]...)
		rest = rest[end:]
	}
	return records, len(content) - len(rest), nil
}
