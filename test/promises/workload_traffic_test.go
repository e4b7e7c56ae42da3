package promises

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// stormPrefix names the clients that log in again and again through their routers.
	stormPrefix  = "storm-"
	devicePrefix = "device-"
	// streamEndTimeout exceeds the 60 s after which a stream without a circuit is reset.
	streamEndTimeout = 75 * time.Second
)

func (c *cluster) startTrafficWorkload(seed uint64) {
	for index, device := range c.devices {
		// Dials are open-loop, so that a slow one does not lower the offered load.
		c.runPeriodically(50*time.Millisecond, func() { c.workers.Go(func() { c.performDial(device, echoService) }) })
		for slot := range 4 {
			random := rand.New(rand.NewPCG(seed, uint64(300+4*index+slot)))
			service := []string{echoService, echoService, echoService, routerService}[slot]
			c.runPeriodically(200*time.Millisecond, func() {
				if connection := c.openConnection(device, service); connection != nil {
					c.performRandomStream(device.Name(), service, connection, random)
				}
			})
		}
		client := c.openClient(fmt.Sprint(stormPrefix, index), "device")
		c.runPeriodically(100*time.Millisecond, func() {
			c.workers.Go(func() { c.recordLogin(c.performCall(client.Name(), "", client.Reauthenticate), "") })
		})
	}
	for slot := range 2 {
		random := rand.New(rand.NewPCG(seed, uint64(400+slot)))
		c.runPeriodically(200*time.Millisecond, func() {
			if connection, err := net.Dial("tcp", c.proxyAddress); err == nil {
				c.performRandomStream("proxy", tunnelService, connection, random)
			}
		})
	}
	visitor := c.openClient(forbiddenClient, "none")
	c.runPeriodically(200*time.Millisecond, func() { c.performDial(visitor, echoService) })
	c.runPeriodically(time.Second, func() {
		result := c.performCall(forbiddenClient, "", func(ctx context.Context) error {
			listener, err := visitor.Listen(ctx, echoService)
			if err == nil {
				listener.Close()
			}
			return err
		})
		c.expect(checkPolicy, result.Code != codeOK, "a bind without a policy is refused: %+v", result)
	})
}

func (c *cluster) openConnection(client *sdk.Client, service string) net.Conn {
	ctx, cancel := context.WithTimeout(c.workload, requestTimeout)
	defer cancel()
	connection, err := client.Dial(ctx, service)
	if err != nil {
		return nil
	}
	return connection
}

func (c *cluster) performDial(client *sdk.Client, service string) dial {
	event := dial{ID: c.lastID.Add(1)}
	header := encodeHeader(event.ID, endingReply)
	var reply []byte
	event.call = c.performCall(client.Name(), "", func(ctx context.Context) error {
		connection, err := client.DialEarly(ctx, service, header)
		if err != nil {
			return err
		}
		defer connection.Close()
		event.Connected = true
		defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
		reply, err = io.ReadAll(connection)
		return err
	})
	if digest := sha256.Sum256(header); event.Code == codeOK && !bytes.Equal(reply, digest[:]) {
		event.Code, event.Message = codeWrongReply, fmt.Sprintf("reply=%x", reply)
	}
	appendEvent(&c.recorder, &c.Dials, event)
	return event
}

func (c *cluster) performRandomStream(client, service string, connection net.Conn, random *rand.Rand) {
	end := []ending{endingClose, endingClose, endingClose, endingClientAbort, endingHostAbort}[random.IntN(5)]
	c.performStream(client, service, connection, end, drawStreamDuration(random))
}

func drawStreamDuration(random *rand.Rand) time.Duration {
	return time.Duration(1+random.IntN(25)) * time.Second
}

// recordArrival adds the time since lastArrival to the stalls of event if it is long enough, and returns the present time.
func (c *cluster) recordArrival(event *stream, lastArrival time.Duration) time.Duration {
	gap := c.measureSince(lastArrival)
	if gap.length() >= time.Second {
		event.Stalls = append(event.Stalls, gap)
	}
	return gap.End
}

// performStream sends 100 kB/s (2 MB/s for every eighth ID) for duration or until the workload ends, verifies the echo, and ends the stream.
func (c *cluster) performStream(client, service string, connection net.Conn, end ending, duration time.Duration) {
	event := stream{ID: c.lastID.Add(1), Service: service, Ending: end, call: call{Client: client}}
	event.Start = c.readClock()
	ctx, cancel := context.WithTimeout(c.workload, duration)
	defer cancel()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		payload, chunk := newPayload(event.ID), make([]byte, 5000)
		if event.ID%8 == 0 {
			chunk = make([]byte, 100_000)
		}
		_ = connection.SetWriteDeadline(time.Now().Add(duration + streamEndTimeout))
		_, err := connection.Write(encodeHeader(event.ID, end))
		for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = payload.Read(chunk)
			var count int
			count, err = connection.Write(chunk)
			event.SentCount += uint64(count)
		}
		_ = connection.SetReadDeadline(time.Now().Add(streamEndTimeout))
		switch {
		case err != nil:
			// A TCP socket reports a reset once, so after a failed write its reader may see EOF.
			_, event.WriteConsumedReset = connection.(*net.TCPConn)
		case end == endingClientAbort:
			event.Aborted = true
			abortConnection(connection)
		case errors.Is(ctx.Err(), context.DeadlineExceeded) || c.workload.Err() != nil:
			event.HalfClosed = true
			_ = connection.(interface{ CloseWrite() error }).CloseWrite()
		}
	}()

	lastArrival := event.Start
	recordArrival := func([]byte, uint64) error {
		lastArrival = c.recordArrival(&event, lastArrival)
		return nil
	}
	var err error
	if event.Code, event.ReceivedCount, err = receivePayload(connection, event.ID, recordArrival); err != nil {
		event.Message = err.Error()
	}
	_ = recordArrival(nil, 0)
	event.End = c.readClock()
	cancel()
	if event.Code != codeEOF {
		abortConnection(connection)
	}
	<-sent
	connection.Close()
	appendEvent(&c.recorder, &c.Streams, event)
}
