package promises

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	datagramInterval = 20 * time.Millisecond
	maxDatagramSize  = 4000
	// sequenceSize is the length of the number that starts each datagram.
	sequenceSize = 8
)

func (c *cluster) startDatagramWorkload(seed uint64) {
	for index, device := range c.devices {
		random := rand.New(rand.NewPCG(seed, uint64(600+index)))
		c.runPeriodically(200*time.Millisecond, func() {
			if connection := c.openFlow(device); connection != nil {
				c.performFlow(device.Name(), echoService, connection, drawStreamDuration(random))
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 700))
	c.runPeriodically(200*time.Millisecond, func() {
		if connection, err := net.Dial("udp", c.proxyDatagramAddress); err == nil {
			c.performFlow("proxy", tunnelService, connection, drawStreamDuration(random))
		}
	})
}

func (c *cluster) openFlow(client *sdk.Client) net.Conn {
	ctx, cancel := context.WithTimeout(c.workload, requestTimeout)
	defer cancel()
	connection, err := client.DialPacket(ctx, echoService)
	if err != nil {
		return nil
	}
	return connection
}

// buildDatagram returns sequence, followed by content whose length and bytes follow from flowID and sequence.
func buildDatagram(flowID, sequence uint64) []byte {
	datagram := make([]byte, sequenceSize+rand.New(rand.NewPCG(flowID, sequence)).IntN(maxDatagramSize-sequenceSize))
	binary.BigEndian.PutUint64(datagram, sequence)
	_, _ = newPayload(flowID<<32 | sequence).Read(datagram[sequenceSize:])
	return datagram
}

// performFlow sends a datagram every datagramInterval, for duration or until the workload ends, and verifies the echoes.
func (c *cluster) performFlow(client, service string, connection net.Conn, duration time.Duration) {
	defer connection.Close()
	event := stream{ID: c.lastID.Add(1), Service: service, IsFlow: true, call: call{Client: client, Code: codeOK}}
	event.Start = c.readClock()
	ctx, cancel := context.WithTimeout(c.workload, duration)
	defer cancel()
	var sentCount atomic.Uint64
	go func() {
		for ; ctx.Err() == nil; time.Sleep(datagramInterval) {
			_, _ = connection.Write(buildDatagram(event.ID, sentCount.Add(1)))
		}
		_ = connection.SetReadDeadline(time.Now())
	}()

	lastArrival := event.Start
	isReceived := map[uint64]bool{}
	for buffer := make([]byte, 2*maxDatagramSize); event.Code == codeOK; {
		size, err := connection.Read(buffer)
		lastArrival = c.recordArrival(&event, lastArrival)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		switch sequence := binary.BigEndian.Uint64(buffer); {
		case err != nil:
			event.Code = codeReset
			event.Message = err.Error()
		case isReceived[sequence] || !bytes.Equal(buffer[:size], buildDatagram(event.ID, sequence)):
			event.Code = codeCorrupt
			event.Message = fmt.Sprintf("sequence=%d size=%d is_repeated=%t", sequence, size, isReceived[sequence])
		default:
			isReceived[sequence] = true
		}
	}
	event.End = c.readClock()
	event.SentCount = sentCount.Load()
	event.ReceivedCount = uint64(len(isReceived))
	appendEvent(&c.recorder, &c.Streams, event)
}

func echoFlow(connection net.Conn) {
	defer connection.Close()
	for buffer := make([]byte, 2*maxDatagramSize); ; {
		size, err := connection.Read(buffer)
		if err != nil {
			return
		}
		_, _ = connection.Write(buffer[:size])
	}
}

func echoDatagrams(socket net.PacketConn) {
	for buffer := make([]byte, 2*maxDatagramSize); ; {
		size, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		_, _ = socket.WriteTo(buffer[:size], source)
	}
}
