package bench

import (
	"bufio"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

const (
	frameHeaderSize = 5
	requestIDField  = 1
	// paddingField is unknown to ControllerMessage, so a decoder accepts any content.
	paddingField = 100
	// These are about the sizes of a real ticket and a real token.
	ticketSize, tokenSize = 128, 352
)

// startRoofline serves the same mutual TLS and the same requests as a
// controller, but does only the work that no design could avoid: one HMAC and
// one map insert for a dial, one verification and one signature for a login.
func startRoofline(config nodeconfig.Controller, kind string, circuitCount int) error {
	credentials, err := pki.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return err
	}
	listener, err := wire.TCP{}.Listen(config.ListenAddress)
	if err != nil {
		return err
	}
	// Like a controller, it runs on small pages if this fails.
	go wire.ServeTLS(listener, credentials.ServerTLS(wire.ProtocolControl), func(conn *tls.Conn) {
		defer conn.Close()
		if kind == kindLogin {
			serveBare(conn, newBareLogin(credentials.Key))
		} else {
			serveBare(conn, newBareDial(credentials.Key, circuitCount))
		}
	})
	return nil
}

// bareHandler returns the body of a reply, which is valid until the next call.
type bareHandler func(requestID uint64, request []byte) []byte

func newBareDial(key []byte, circuitCount int) bareHandler {
	mac, reply := hmac.New(sha256.New, key), make([]byte, ticketSize)
	circuits, liveCount := map[uint64][sha256.Size]byte{}, uint64(circuitCount)+1
	return func(requestID uint64, request []byte) []byte {
		copy(reply, request)
		mac.Reset()
		mac.Write(reply)
		circuits[requestID] = [sha256.Size]byte(mac.Sum(reply[:0]))
		delete(circuits, requestID-liveCount)
		return reply
	}
}

func newBareLogin(key ed25519.PrivateKey) bareHandler {
	publicKey, reply := key.Public().(ed25519.PublicKey), make([]byte, tokenSize)
	statement := make([]byte, ticketSize)
	proof := ed25519.Sign(key, statement)
	return func(_ uint64, request []byte) []byte {
		if copy(reply, request); ed25519.Verify(publicKey, statement, proof) {
			copy(reply, ed25519.Sign(key, reply))
		}
		return reply
	}
}

// serveBare writes whenever it has no complete request left, so it batches as much as the load allows.
func serveBare(conn *tls.Conn, handle bareHandler) {
	reader := bufio.NewReaderSize(conn, 16<<10)
	var frame, replies []byte
	for {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return
		}
		size := frameHeaderSize + int(binary.BigEndian.Uint32(header))
		frame = slices.Grow(frame[:0], size)[:size]
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		// Generated code writes request_id first. A message without one needs no reply.
		if field, _, length := protowire.ConsumeTag(frame[frameHeaderSize:]); field == requestIDField {
			requestID, _ := protowire.ConsumeVarint(frame[frameHeaderSize+length:])
			start := len(replies)
			replies = append(replies, 0, 0, 0, 0, byte(wire.FrameMessage))
			replies = protowire.AppendVarint(protowire.AppendTag(replies, requestIDField, protowire.VarintType), requestID)
			replies = protowire.AppendBytes(protowire.AppendTag(replies, paddingField, protowire.BytesType), handle(requestID, frame))
			binary.BigEndian.PutUint32(replies[start:], uint32(len(replies)-start-frameHeaderSize))
		}
		if reader.Buffered() == 0 && len(replies) > 0 {
			if _, err := conn.Write(replies); err != nil {
				return
			}
			replies = replies[:0]
		}
	}
}
