package sdk

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// requestTimeout exceeds the time in which a router tries every controller.
	requestTimeout = 10 * time.Second
	// suspectDelay is how long a reply may take before the router is pinged.
	suspectDelay = 250 * time.Millisecond
)

// A service view is the largest frame.
var connectionLimits = wire.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 8 << 20}

// connection speaks the edge protocol with one router.
type connection struct {
	client     *Client
	routerName string
	routerID   ids.Router
	// certificateExpiry belongs to the certificate that the router saw.
	certificateExpiry time.Time
	frames            *wire.Conn
	// retired is closed when new dials and requests must use another connection.
	retired chan struct{}

	// Lock order: a stream's lock, then mutex.
	mutex       sync.Mutex
	lastRequest uint64
	nextChannel uint64
	// A request's channel is closed if the connection fails first.
	requests map[uint64]chan *wirev1.EdgeMessage
	channels map[uint64]*channel
	// userCount counts the ingress role and the listeners.
	userCount  int
	beacon     *wirev1.Beacon
	beaconTime clock.Instant
	liveness   liveness
	draining   bool
	isRetired  bool
	closed     bool
}

func (c *connection) readFrames() {
	for {
		frameType, payload, err := c.frames.ReadFrame()
		switch {
		case err != nil:
		case frameType == wire.FrameSegment && len(payload) >= 8:
			if channel := c.findChannel(binary.BigEndian.Uint64(payload)); channel != nil {
				channel.handleSegment(payload[8:])
			}
		case frameType == wire.FrameMessage:
			err = c.handleMessage(payload)
		}
		if err != nil {
			c.handleFailure(err)
			return
		}
	}
}

func (c *connection) handleMessage(payload []byte) error {
	message := &wirev1.EdgeMessage{}
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode a message: %w", err)
	}
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_Welcome:
		c.handleWelcome(body.Welcome)
	case *wirev1.EdgeMessage_Incoming:
		c.handleIncoming(body.Incoming)
	case *wirev1.EdgeMessage_Unbound:
		if listener := c.client.findListener(body.Unbound.GetBinding()); listener != nil {
			listener.binder.handleUnbound(c)
		}
	case *wirev1.EdgeMessage_Routed:
		if channel := c.findChannel(body.Routed.GetChannel()); channel != nil && channel.dialer != nil {
			channel.dialer.handleRouted(channel, body.Routed)
		}
	case *wirev1.EdgeMessage_PathChanged:
		if channel := c.findChannel(body.PathChanged.GetChannel()); channel != nil {
			channel.attachment.HandlePathChange()
		}
	case *wirev1.EdgeMessage_Close:
		if channel := c.removeChannel(body.Close.GetChannel()); channel != nil {
			channel.handleClose(apierror.FromProto(body.Close.GetError()))
		}
	}
	if message.RequestId != 0 {
		if reply := c.removeRequest(message.RequestId); reply != nil {
			reply <- message
		}
	}
	return nil
}

func (c *connection) handleWelcome(welcome *wirev1.Welcome) {
	c.mutex.Lock()
	if welcome.GetBeacon() != nil {
		c.beacon, c.beaconTime = welcome.Beacon, clock.System{}.Now()
	}
	drainChanged := c.draining != welcome.GetDraining()
	c.draining = welcome.GetDraining()
	c.mutex.Unlock()
	c.client.directory.refreshIfDue(clock.System{}.Now())
	if drainChanged {
		c.client.wakeBinders()
	}
	if welcome.GetDraining() {
		c.client.ingress.replace(c)
	}
	if beacon := welcome.GetBeacon(); beacon != nil {
		c.client.renewal.checkExpiry(c, time.UnixMilli(beacon.TimeMs))
	}
}

// handleFailure runs once, on the reading goroutine.
func (c *connection) handleFailure(cause error) {
	c.frames.Close()
	c.mutex.Lock()
	c.closed = true
	c.liveness.timer.Stop()
	requests, channels, wasUsed := c.requests, c.channels, c.userCount > 0
	c.requests, c.channels = nil, nil
	c.mutex.Unlock()
	if wasUsed && c.client.lifetime.Err() == nil {
		c.client.options.logger.Warn("router connection lost", "router", c.routerName, "error", cause)
	}
	c.client.pool.removeConnection(c)
	c.client.ingress.handleLoss(c)
	c.retire()
	for _, reply := range requests {
		close(reply)
	}
	for _, channel := range channels {
		channel.handleDisconnect()
	}
	c.client.wakeBinders()
}

// retire moves the dialed streams to the present ingress. Each keeps its
// circuit here until the host answers on the new one.
func (c *connection) retire() {
	c.mutex.Lock()
	if !c.isRetired {
		c.isRetired = true
		close(c.retired)
	}
	channels := slices.Collect(maps.Values(c.channels))
	c.mutex.Unlock()
	c.client.pool.detach(c)
	for _, channel := range channels {
		if channel.dialer != nil {
			channel.dialer.RequestCircuit()
		}
	}
}

// connectionState is a copy of the flags of a connection.
type connectionState struct{ draining, unresponsive, retired, closed bool }

func (c *connection) readState() connectionState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return connectionState{draining: c.draining, unresponsive: c.isUnresponsive(), retired: c.isRetired, closed: c.closed}
}

// isImpaired reports whether another router would serve better.
func (c *connection) isImpaired() bool {
	state := c.readState()
	return state.draining || state.unresponsive
}

func (c *connection) addUsers(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.userCount += count
}

func (c *connection) newLostError() error {
	return apierror.New(apierror.Unavailable, "the connection to router %q ended", c.routerName)
}

// request returns the reply to message, or the error that the reply holds. It
// gives up when abandon is closed.
func (c *connection) request(ctx context.Context, message *wirev1.DeviceMessage, abandon <-chan struct{}) (*wirev1.EdgeMessage, error) {
	reply := make(chan *wirev1.EdgeMessage, 1)
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		return nil, c.newLostError()
	}
	c.lastRequest++
	message.RequestId = c.lastRequest
	c.requests[message.RequestId] = reply
	c.mutex.Unlock()
	defer c.removeRequest(message.RequestId)
	if c.frames.SendMessage(message) != nil {
		return nil, c.newLostError()
	}
	timer := time.NewTimer(suspectDelay)
	defer timer.Stop()
	for range requestTimeout / suspectDelay {
		select {
		case answer, ok := <-reply:
			if !ok {
				return nil, c.newLostError()
			}
			return answer, c.client.convertStaleDenial(apierror.FromProto(answer.GetError()))
		case <-abandon:
			return nil, c.newLostError()
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			c.checkRouterNow()
			timer.Reset(suspectDelay)
		}
	}
	return nil, apierror.New(apierror.Unavailable, "router %q did not reply within %s", c.routerName, requestTimeout)
}

func (c *connection) removeRequest(id uint64) chan *wirev1.EdgeMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reply := c.requests[id]
	delete(c.requests, id)
	return reply
}

// getBeacon returns a beacon that arrived at most maxAge ago.
func (c *connection) getBeacon(ctx context.Context, maxAge time.Duration) (*wirev1.Beacon, error) {
	c.mutex.Lock()
	beacon, received, ping := c.beacon, c.beaconTime, c.newPing()
	c.mutex.Unlock()
	if beacon != nil && (clock.System{}).Now().Sub(received) < maxAge {
		return beacon, nil
	}
	reply, err := c.request(ctx, ping, c.retired)
	if err != nil {
		return nil, err
	}
	if beacon = reply.GetWelcome().GetBeacon(); beacon == nil {
		return nil, apierror.New(apierror.Unavailable, "router %q has not reached a controller", c.routerName)
	}
	return beacon, nil
}
