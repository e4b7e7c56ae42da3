package transport

import (
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// A connection carries chunks. A chunk is a whole frame, a fragment of one, or
// a probe or an acknowledgment of the hop. Its header has 40 bits:
//
//	type:7 isLast:1 lane:4 size:20 flags:8
const (
	headerSize   = 5
	maxChunkSize = 1<<20 - 1

	// laneCount is the number of frames whose fragments may interleave. Lanes are
	// numbered from 1. At most one of them holds a frame above protocol.MaxDataFrameSize.
	laneCount = 8
)

// frameHop is the type of the hop's own chunks, which are told apart by their size.
const frameHop protocol.FrameType = 0

const (
	// A probe has no payload, and asks for a timed acknowledgment.
	probeSize = 0
	// An acknowledgment holds the count of received bytes, modulo 2^32. The count
	// includes the headers, and excludes the hop's own chunks.
	acknowledgmentSize = 4
	// A timed acknowledgment holds the count at a probe, and the probe's arrival
	// in microseconds on the receiver's clock, modulo 2^32.
	timedAcknowledgmentSize = 8
	// A late one adds the microseconds before that in which the probe waited for the receiver's CPU.
	lateAcknowledgmentSize = 12
)

type chunkHeader struct {
	frameType protocol.FrameType
	// flags of a fragmented frame are those of its last fragment.
	flags protocol.Flags
	// lane is 0 for a whole frame.
	lane int
	// isLast is set in the fragment that completes its lane's frame.
	isLast bool
	size   int
}

func parseChunkHeader(input []byte) chunkHeader {
	word := binary.BigEndian.Uint32(input)
	return chunkHeader{
		frameType: protocol.FrameType(word >> 25),
		flags:     protocol.Flags(input[4]),
		lane:      int(word >> 20 & 0xf),
		isLast:    word&(1<<24) != 0,
		size:      int(word & maxChunkSize),
	}
}

// appendChunk appends header to output, and returns the space for its payload.
func appendChunk(output *buffer, header chunkHeader) []byte {
	word := uint32(header.frameType)<<25 | uint32(header.lane)<<20 | uint32(header.size)
	if header.isLast {
		word |= 1 << 24
	}
	chunk := output.extend(headerSize + header.size)
	binary.BigEndian.PutUint32(chunk, word)
	chunk[4] = byte(header.flags)
	return chunk[headerSize:]
}
