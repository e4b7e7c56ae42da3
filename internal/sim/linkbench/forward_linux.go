package linkbench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	forwardedBodySize = 300
	forwardWarmUp     = time.Second
)

// forwardOptions are the flags of "bench forward".
type forwardOptions struct {
	commonOptions
	cpuCount, linkCount int
	windows             []int
	nodeCPUs            []int
}

type forwardResult struct {
	Window          int     `json:"window"`
	FramesPerSecond float64 `json:"frames_per_second"`
	CPUMicroseconds float64 `json:"cpu_us_per_frame"`
	MaxLatencyMs    int64   `json:"max_latency_ms"`
}

func newForwardCommand() *cobra.Command {
	var options forwardOptions
	command := &cobra.Command{
		Use: "forward", Short: "Measure the frames that one transit router forwards", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := errors.Join(options.validate(), checkRange("cpus", []int{options.cpuCount}, 1, 1024),
				checkRange("links", []int{options.linkCount}, 2, 4000), checkRange("window", options.windows, 1, 1000)); err != nil {
				return err
			}
			if options.nodeCPUs, _, err = bench.PartitionCPUs(options.cpuCount); err != nil {
				return err
			}
			return runMeasurement(command, &options.commonOptions, roleTransit, options.measureForwarding)
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	_ = flags.MarkHidden("parallel")
	flags.IntVar(&options.cpuCount, "cpus", 1, "processors of the router")
	flags.IntVar(&options.linkCount, "links", 100, "neighbors of the router")
	flags.IntSliceVar(&options.windows, "window", []int{1, 16}, "frames in flight for each link")
	return command
}

// neighbor stands in for an edge router. It answers each frame with one to a random other neighbor.
type neighbor struct {
	id, transitID uint32
	conn          *transport.Conn
	all           []*neighbor
	frameCount    atomic.Int64
	maxLatency    atomic.Int64
	// hasFailed says that the link has ended, or has delivered a wrong frame.
	hasFailed atomic.Bool
}

func (o *forwardOptions) measureForwarding(ctx context.Context, bed *testbed.Testbed, tested role) (results []forwardResult, err error) {
	n, err := startRoleNetwork(ctx, bed, o.executable, layout{nodeCounts: map[role]int{tested: 1}, pinnedRole: tested, pinnedCPUs: o.nodeCPUs})
	if err != nil {
		return nil, err
	}
	neighbors, err := n.linkNeighbors(ctx, o.linkCount)
	if err != nil {
		return nil, err
	}
	sentCount := 0
	for _, window := range slices.Sorted(slices.Values(o.windows)) {
		for ; sentCount < window*len(neighbors); sentCount++ {
			neighbors[sentCount%len(neighbors)].sendFrame(nil)
		}
		_ = testbed.SleepFor(ctx, forwardWarmUp) // The next wait checks ctx.
		before, beforeErr := n.readCPUSeconds()
		takeCounts(neighbors)
		sleepErr := testbed.SleepFor(ctx, o.duration)
		frameCount, maxLatency := takeCounts(neighbors)
		after, afterErr := n.readCPUSeconds()
		if err := errors.Join(beforeErr, sleepErr, afterErr); err != nil {
			return nil, err
		}
		if frameCount == 0 || slices.ContainsFunc(neighbors, func(other *neighbor) bool { return other.hasFailed.Load() }) {
			return nil, fmt.Errorf("a link failed at window=%d, after frame_count=%d", window, frameCount)
		}
		results = append(results, forwardResult{
			Window: window, FramesPerSecond: math.Round(float64(frameCount) / o.duration.Seconds()), MaxLatencyMs: maxLatency.Milliseconds(),
			CPUMicroseconds: math.Round((after[tested]-before[tested])*1e7/float64(frameCount)) / 10,
		})
	}
	return results, nil
}

func takeCounts(neighbors []*neighbor) (frameCount int64, maxLatency time.Duration) {
	for _, counted := range neighbors {
		frameCount += counted.frameCount.Swap(0)
		maxLatency = max(maxLatency, time.Duration(counted.maxLatency.Swap(0)))
	}
	return frameCount, maxLatency
}

// linkNeighbors returns count neighbors whose links to the transit router are up.
func (n *roleNetwork) linkNeighbors(ctx context.Context, count int) ([]*neighbor, error) {
	credentials := make([]*pki.Credentials, count)
	for index := range credentials {
		directory, err := n.EnrollRouter(ctx, fmt.Sprint("edge-", index), coreIP+":1", false)
		if err == nil {
			credentials[index], err = pki.LoadCredentials(filepath.Join(directory, "credentials.pem"))
		}
		if err != nil {
			return nil, err
		}
	}
	neighbors := make([]*neighbor, count)
	err := runForEach(count, func(index int) error {
		neighbors[index] = &neighbor{id: credentials[index].ID, all: neighbors}
		return n.bed.WaitUntilReady(ctx, func() error { return neighbors[index].connect(ctx, n, credentials[index]) })
	})
	return neighbors, errors.Join(err, testbed.SleepFor(ctx, forwardWarmUp))
}

// connect fails until the transit router has learned of the neighbor, which its first probe shows.
func (e *neighbor) connect(ctx context.Context, n *roleNetwork, credentials *pki.Credentials) error {
	secured, err := transport.DialTLS(ctx, n.namespace, n.addresses[n.selectNode(roleTransit, 0)], credentials.ClientTLS(protocol.Link, pki.RoleRouter))
	if err != nil {
		return err
	}
	e.conn = transport.NewConn(secured, transport.Limits{MaxFrameSize: protocol.MaxDataFrameSize, MaxQueueSize: 16 << 20})
	context.AfterFunc(ctx, e.conn.Close)
	transit, peerErr := pki.ReadPeer(secured.ConnectionState())
	probe, err := e.conn.ReadFrame()
	if err = errors.Join(peerErr, err); err != nil {
		return err
	}
	e.transitID = transit.ID
	go func() {
		if e.handleFrame(probe) == nil {
			_ = e.conn.ReadFrames(e.handleFrame)
		}
		e.hasFailed.Store(true)
	}()
	return nil
}

func (e *neighbor) handleFrame(frame transport.Frame) error {
	if frame.Type == protocol.FrameHeartbeat {
		// A heartbeat is an incarnation, a probe and an answer, of 8 bytes each.
		return e.conn.Send(e.conn.ReaderBatch(), protocol.Flow{}, frame.Type, frame.Flags, []byte{7: 1, 15: 0}, frame.Payload[8:16])
	}
	var header protocol.Header
	body, err := header.Parse(frame.Payload)
	if err != nil || header.Kind != protocol.KindSegment || header.Path.Destination() != ids.Router(e.id) || len(body) != forwardedBodySize {
		return fmt.Errorf("unexpected frame with header=%+v: %w", header, err)
	}
	e.frameCount.Add(1)
	if latency := int64(clock.ReadProcessClock()) - int64(binary.BigEndian.Uint64(body)); latency > e.maxLatency.Load() {
		e.maxLatency.Store(latency)
	}
	e.sendFrame(e.conn.ReaderBatch())
	return nil
}

func (e *neighbor) sendFrame(batch *transport.Batch) {
	destination := e
	for destination == e {
		destination = e.all[rand.IntN(len(e.all))]
	}
	// A path of three different routers is valid.
	path, _ := protocol.NewPath(e.id, e.transitID, destination.id)
	header := protocol.Header{Path: path, Kind: protocol.KindSegment, IsReturn: true, Identity: ids.Identity(1 + rand.IntN(1000)), Sequence: 1}
	var buffer [protocol.MaxHeaderSize + forwardedBodySize]byte
	frame := header.Append(buffer[:0])
	frame = binary.BigEndian.AppendUint64(frame, uint64(clock.ReadProcessClock()))[:len(frame)+forwardedBodySize]
	if e.conn.Send(batch, header.Flow(), protocol.FrameRouted, 0, frame) != nil {
		e.hasFailed.Store(true)
	}
}
