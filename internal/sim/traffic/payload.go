// Package traffic runs the simulated devices and hosts on the product's SDK,
// and records what they sent and got.
package traffic

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// The first byte of a request says what the host does after its reply.
const (
	// requestOnce leaves the stream idle.
	requestOnce byte = iota + 1
	// requestEcho makes the host return every later byte.
	requestEcho
)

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

// exchange is the buffers of one request and its reply.
type exchange struct {
	request, reply, expected []byte
}

// exchangePool holds *exchange values of one scenario's sizes.
type exchangePool struct{ pool sync.Pool }

func newExchangePool(traffic *scenario.Traffic) *exchangePool {
	return &exchangePool{sync.Pool{New: func() any {
		return &exchange{make([]byte, traffic.RequestBytes), make([]byte, traffic.ReplyBytes), make([]byte, traffic.ReplyBytes)}
	}}}
}

func (p *exchangePool) get() *exchange     { return p.pool.Get().(*exchange) }
func (p *exchangePool) put(used *exchange) { p.pool.Put(used) }

// computeReply fills expected. It covers the whole request, the service that
// the host bound and the client that the network authenticated, so a reply
// verifies only if the right host got the right bytes from the right client.
func (e *exchange) computeReply(service, client string) {
	fillPattern(e.expected, xxhash.Sum64(e.request), xxhash.Sum64String(service)*31+xxhash.Sum64String(client))
}

func (e *exchange) verifyReply(service, client string) bool {
	e.computeReply(service, client)
	return bytes.Equal(e.reply, e.expected)
}
