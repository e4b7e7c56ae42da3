package overlay

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const (
	datagramSize = 1200
	// datagramWindow is the number of datagrams in flight in a rate test.
	datagramWindow   = 64
	datagramTimeout  = 500 * time.Millisecond
	datagramDuration = 2 * time.Second
)

// datagramResult describes echoes of datagramSize bytes.
type datagramResult struct {
	Echoes workload.Latencies `json:"echoes"`
	// OneFlow and AllFlows are echoes a second. AllFlows takes turns among --flows flows.
	OneFlow  float64 `json:"one_flow_per_second"`
	AllFlows float64 `json:"all_flows_per_second"`
	// LostCount counts the windows of both rate tests that timed out.
	LostCount int64 `json:"lost_windows"`
}

func serveDatagrams(socket *net.UDPConn) {
	_ = socket.SetReadBuffer(4 << 20)
	buffer := make([]byte, datagramSize)
	for {
		if byteCount, source, err := socket.ReadFromUDPAddrPort(buffer); err == nil {
			_, _ = socket.WriteToUDPAddrPort(buffer[:byteCount], source)
		}
	}
}

// datagramFlow is one socket. It is not safe for concurrent use.
type datagramFlow struct {
	net.Conn
	request, reply []byte
	// sent and answered are the highest sequence numbers so far.
	sent, answered uint64
}

// exchange fills a window of datagrams and waits for one reply. It returns false after a timeout, and forgets the window.
func (f *datagramFlow) exchange(window uint64) (bool, error) {
	for f.sent < f.answered+window {
		f.sent++
		binary.BigEndian.PutUint64(f.request, f.sent)
		_, _ = f.Write(f.request)
	}
	_ = f.SetReadDeadline(time.Now().Add(datagramTimeout))
	for {
		byteCount, err := f.Read(f.reply)
		if err != nil {
			f.answered = f.sent
			return false, nil //nolint:nilerr // A timeout or an ICMP error is a loss.
		}
		if byteCount != datagramSize || !bytes.Equal(f.reply[8:byteCount], f.request[8:]) {
			return false, workload.ErrCorrupt
		}
		if sequence := binary.BigEndian.Uint64(f.reply); sequence > f.answered {
			f.answered = sequence
			return true, nil
		}
	}
}

func (n *network) measureDatagrams(ctx context.Context) (result *datagramResult, err error) {
	flows := make([]*datagramFlow, n.flowCount)
	for index := range flows {
		flow := &datagramFlow{request: bytes.Repeat([]byte{byte(index)}, datagramSize), reply: make([]byte, datagramSize+1)}
		if err := n.client.Enter(func() (err error) { flow.Conn, err = net.Dial("udp4", n.address); return err }); err != nil {
			return nil, err
		}
		defer flow.Close()
		flows[index] = flow
	}
	result = new(datagramResult)
	// The lock makes an echo that is due wait for the one before, and that wait counts.
	lock := make(chan struct{}, 1)
	result.Echoes, err = workload.MeasureRequests(ctx, latencySchedule, func(context.Context) error {
		lock <- struct{}{}
		defer func() { <-lock }()
		isAnswered, err := flows[0].exchange(1)
		if err == nil && !isAnswered {
			err = errors.New("the datagram was lost")
		}
		return err
	})
	var oneFlowErr, allFlowsErr error
	result.OneFlow, oneFlowErr = result.measureRate([][]*datagramFlow{flows[:1]}, datagramWindow)
	result.AllFlows, allFlowsErr = result.measureRate(slices.Collect(slices.Chunk(flows, (len(flows)+datagramWindow-1)/datagramWindow)), 1)
	return result, errors.Join(err, oneFlowErr, allFlowsErr)
}

// measureRate runs the groups at once, each taking turns among its flows. A first, untimed turn opens them.
func (r *datagramResult) measureRate(groups [][]*datagramFlow, window uint64) (float64, error) {
	var answeredCount, lostCount atomic.Int64
	run := func(isDone func(turn, flowCount int) bool) error {
		var workers errgroup.Group
		for _, group := range groups {
			workers.Go(func() error {
				for turn := 0; !isDone(turn, len(group)); turn++ {
					isAnswered, err := group[turn%len(group)].exchange(window)
					if err != nil {
						return err
					}
					if isAnswered {
						answeredCount.Add(1)
					} else {
						lostCount.Add(1)
					}
				}
				return nil
			})
		}
		return workers.Wait()
	}
	openErr := run(func(turn, flowCount int) bool { return turn == flowCount })
	answeredCount.Store(0)
	startedAt := time.Now()
	err := run(func(int, int) bool { return time.Since(startedAt) > datagramDuration })
	r.LostCount += lostCount.Load()
	return float64(answeredCount.Load()) / time.Since(startedAt).Seconds(), errors.Join(openErr, err)
}
