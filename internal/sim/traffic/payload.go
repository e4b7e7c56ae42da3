// Package traffic runs the simulated devices and hosts on the product's SDK,
// and records what they sent and got.
package traffic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// requestKind says what the host does after its reply.
type requestKind uint8

const (
	// requestOnce leaves the stream idle.
	requestOnce requestKind = iota + 1
	// requestEcho makes the host return every later byte.
	requestEcho
	// requestPush makes the host send messages until the run ends.
	requestPush
	// requestTransfer makes the host close the stream, and count the bodies as transferred bytes.
	requestTransfer
)

// requestHeader is the start of a request. The rest is random.
type requestHeader struct {
	kind requestKind
	// uploadBytes of pattern follow the request, and downloadBytes the reply.
	uploadBytes, downloadBytes uint32
	// pushIndex indexes the scenario's pushes, for requestPush.
	pushIndex uint32
}

func (h requestHeader) encode(request []byte) {
	request[0] = byte(h.kind)
	binary.LittleEndian.PutUint32(request[1:], h.uploadBytes)
	binary.LittleEndian.PutUint32(request[5:], h.downloadBytes)
	binary.LittleEndian.PutUint32(request[9:], h.pushIndex)
}

func decodeHeader(request []byte) requestHeader {
	return requestHeader{
		kind:          requestKind(request[0]),
		uploadBytes:   binary.LittleEndian.Uint32(request[1:]),
		downloadBytes: binary.LittleEndian.Uint32(request[5:]),
		pushIndex:     binary.LittleEndian.Uint32(request[9:]),
	}
}

// newRequestHeader asks for a reply of replyBytes, which is at least the scenario's default.
func newRequestHeader(traffic *scenario.Traffic, replyBytes int) requestHeader {
	return requestHeader{kind: requestOnce, downloadBytes: uint32(replyBytes - countHeadBytes(traffic))}
}

// countHeadBytes returns the size of the reply that precedes a download.
func countHeadBytes(traffic *scenario.Traffic) int {
	return min(traffic.ReplyBytes, scenario.MaxPayloadBytes)
}

// fillPattern overwrites buffer with bytes that depend only on the two seeds.
func fillPattern(buffer []byte, firstSeed, secondSeed uint64) {
	source := rand.NewPCG(firstSeed, secondSeed)
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, source.Uint64())
	}
	for index := range buffer {
		buffer[index] = byte(source.Uint64())
	}
}

// bodyChunkBytes is the unit in which a body is generated and verified.
const bodyChunkBytes = 8 << 10

// sendBody writes byteCount bytes that depend on seed and their offset.
func sendBody(writer io.Writer, seed uint64, byteCount uint32) error {
	chunk := make([]byte, min(byteCount, bodyChunkBytes))
	for offset := uint32(0); offset < byteCount; offset += bodyChunkBytes {
		chunk = chunk[:min(byteCount-offset, bodyChunkBytes)]
		fillPattern(chunk, seed, uint64(offset))
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// receiveBody returns errWrongReply unless it reads what sendBody wrote. It calls onProgress after each chunk.
func receiveBody(reader io.Reader, seed uint64, byteCount uint32, onProgress func(byteCount int)) error {
	size := min(byteCount, bodyChunkBytes)
	received, expected := make([]byte, size), make([]byte, size)
	for offset := uint32(0); offset < byteCount; offset += bodyChunkBytes {
		size = min(byteCount-offset, bodyChunkBytes)
		_, err := io.ReadFull(reader, received[:size])
		if err != nil && !isEndOfStream(err) {
			return err
		}
		if fillPattern(expected[:size], seed, uint64(offset)); err != nil || !bytes.Equal(received[:size], expected[:size]) {
			return errWrongReply
		}
		onProgress(int(size))
	}
	return nil
}

// isEndOfStream reports whether the peer claims to have sent everything.
func isEndOfStream(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// exchange is the buffers of one request and its reply.
type exchange struct {
	request, reply, expected []byte
}

// exchangePool holds *exchange values of one scenario's sizes.
type exchangePool struct{ pool sync.Pool }

func newExchangePool(traffic *scenario.Traffic) *exchangePool {
	return &exchangePool{sync.Pool{New: func() any {
		return &exchange{make([]byte, traffic.RequestBytes), make([]byte, countHeadBytes(traffic)), make([]byte, countHeadBytes(traffic))}
	}}}
}

func (p *exchangePool) get() *exchange     { return p.pool.Get().(*exchange) }
func (p *exchangePool) put(used *exchange) { p.pool.Put(used) }

// computeSeed returns the seed of everything that follows the request, at either end.
func (e *exchange) computeSeed() uint64 { return xxhash.Sum64(e.request) }

// computeReply fills expected. It covers the whole request, the service that
// the host bound and the client that the network authenticated, so a reply
// verifies only if the right host got the right bytes from the right client.
func (e *exchange) computeReply(service, client string) {
	fillPattern(e.expected, e.computeSeed(), xxhash.Sum64String(service)*31+xxhash.Sum64String(client))
}

func (e *exchange) verifyReply(service, client string) bool {
	e.computeReply(service, client)
	return bytes.Equal(e.reply, e.expected)
}
