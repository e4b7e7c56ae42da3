package promises

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// hostArgument makes the test binary an SDK host, so that a host can be killed.
	hostArgument  = "run-host"
	hostEventFile = "host-events.jsonl"
	headerSize    = 9
	// hostAbortOffset is how many bytes a host echoes before it aborts a stream with endingHostAbort.
	hostAbortOffset = 100_000
)

// ending is the last byte of a connection's header, after its ID.
type ending byte

const (
	// endingReply asks for the SHA-256 of the header. The others start an echo stream.
	endingReply ending = iota
	endingClose
	endingClientAbort
	endingHostAbort
	// endingUnverified echoes any content.
	endingUnverified
)

func encodeHeader(id uint64, end ending) []byte {
	return append(binary.BigEndian.AppendUint64(nil, id), byte(end))
}

// newPayload returns the endless pseudorandom content of the stream id.
func newPayload(id uint64) io.Reader {
	return rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, id)))
}

// receivePayload compares input with the payload of id, and passes each chunk to consume until that fails.
func receivePayload(input io.Reader, id uint64, consume func(chunk []byte, total uint64) error) (code string, total uint64, err error) {
	payload := newPayload(id)
	actual, expected := make([]byte, 32<<10), make([]byte, 32<<10)
	for {
		count, err := input.Read(actual)
		_, _ = payload.Read(expected[:count])
		if !bytes.Equal(actual[:count], expected[:count]) {
			return codeCorrupt, total, err
		}
		total += uint64(count)
		if count > 0 {
			if err := consume(actual[:count], total); err != nil {
				return codeReset, total, err
			}
		}
		if errors.Is(err, io.EOF) {
			return codeEOF, total, nil
		}
		if err != nil {
			return codeReset, total, err
		}
	}
}

func abortConnection(connection net.Conn) {
	switch typed := connection.(type) {
	case *sdk.Conn:
		_ = typed.Abort()
	case *net.TCPConn:
		_ = typed.SetLinger(0)
	}
	connection.Close()
}

func serveConnections(listener net.Listener, record func(hostEvent)) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		if typed, isOverlay := connection.(*sdk.Conn); isOverlay && typed.Network() == "udp" {
			go echoFlow(connection)
		} else {
			go serveConnection(connection, record)
		}
	}
}

func serveConnection(connection net.Conn, record func(hostEvent)) {
	header := make([]byte, headerSize)
	if _, err := io.ReadFull(connection, header); err != nil {
		abortConnection(connection)
		return
	}
	id, end := binary.BigEndian.Uint64(header), ending(header[headerSize-1])
	record(hostEvent{ID: id, Code: codeOK})
	if end == endingReply {
		digest := sha256.Sum256(header)
		_, _ = connection.Write(digest[:])
		connection.Close()
		return
	}
	if end == endingUnverified {
		_, _ = io.Copy(connection, connection)
		connection.Close()
		return
	}
	code, total, _ := receivePayload(connection, id, func(chunk []byte, total uint64) error {
		if end == endingHostAbort && total > hostAbortOffset {
			return errors.New("planned abort")
		}
		_, err := connection.Write(chunk)
		return err
	})
	record(hostEvent{id, code, total})
	if code == codeEOF {
		connection.Close()
	} else {
		abortConnection(connection)
	}
}

// runHost appends each event to eventPath with one write, so that SIGKILL loses none that preceded a reply.
func runHost(identityFile, eventPath string) error {
	events, err := os.OpenFile(eventPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	client, err := sdk.Open(context.Background(), identityFile)
	if err != nil {
		return err
	}
	listener, err := client.Listen(context.Background(), echoService, sdk.WithDatagrams())
	if err != nil {
		return err
	}
	go serveConnections(listener, func(event hostEvent) { _ = json.NewEncoder(events).Encode(event) })
	for parent := os.Getppid(); os.Getppid() == parent; {
		time.Sleep(time.Second)
	}
	return nil
}

func (c *cluster) loadHostEvents() {
	content, err := os.ReadFile(c.resolvePath(hostEventFile))
	c.requireNoError(err)
	for line := range bytes.Lines(content) {
		var event hostEvent
		// A write that SIGKILL interrupted at a page boundary leaves a prefix before the next event.
		c.requireNoError(json.Unmarshal(line[max(0, bytes.LastIndexByte(line, '{')):], &event))
		appendEvent(&c.recorder, &c.HostEvents, event)
	}
}
