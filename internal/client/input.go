package client

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// HandleReachable is as in routerselect.Attachment.
func (m *Machine) HandleReachable(now clock.Instant, a *Attachment, roundTrip time.Duration) (handshakeTimeout time.Duration) {
	return a.HandleReachable(now, roundTrip)
}

// HandleCloseRoundTrip is as in routerselect.Attachment.
func (m *Machine) HandleCloseRoundTrip(a *Attachment, roundTrip time.Duration) {
	a.HandleCloseRoundTrip(roundTrip)
}

// HandleConnected is as in routerselect.Attachment.
func (m *Machine) HandleConnected(now clock.Instant, a *Attachment, routerID ids.Router, conn protocol.Conn) {
	a.HandleConnected(now, routerID, conn)
}

// HandleDisconnect reports that a connection, or the attempt to open it, has failed.
func (m *Machine) HandleDisconnect(now clock.Instant, a *Attachment, cause error) {
	a.Disconnect(now, cause)
	m.loop.FinishInput(now)
}

// HandleWake is as in routerselect.Selector.
func (m *Machine) HandleWake(now clock.Instant, sleepDuration time.Duration) {
	m.selector.HandleWake(now, sleepDuration)
	m.loop.FinishInput(now)
}

// HandleIDToken answers Output.FetchIDToken.
func (m *Machine) HandleIDToken(now clock.Instant, idToken string, err error) {
	m.session.HandleIDToken(now, idToken, err)
}

// HandleDirectory is as in routerselect.Selector.
func (m *Machine) HandleDirectory(now clock.Instant, fetched *pki.Credentials, err error) {
	m.selector.HandleDirectory(now, fetched, err)
}

// HandleFrame takes a frame from the router, and does not retain payload.
func (m *Machine) HandleFrame(now clock.Instant, a *Attachment, frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	if a.IsClosed() {
		return
	}
	a.RecordReceipt(now, now)
	var err error
	switch frameType {
	case protocol.FrameChannel:
		err = m.dialer.HandleSegment(now, a, flags, payload)
	case protocol.FrameRouted:
		a.RecordRoutedFrame()
		// The router passes on what others sent, so an invalid frame is not its fault.
		_ = m.endpoint.HandleRouted(now, flags, payload)
	case protocol.FrameMessage:
		err = m.handleMessage(now, a, payload)
	}
	if err != nil {
		a.HandleViolation(now, err)
	}
	m.loop.FinishInput(now)
}

func (m *Machine) handleMessage(now clock.Instant, a *Attachment, payload []byte) error {
	message := new(wirev1.EdgeMessage)
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode a message: %w", err)
	}
	if lost := message.GetLostRouters(); lost != nil {
		m.endpoint.HandleLostRouters(now, lost)
	}
	m.dialer.HandleMessage(now, a, message)
	m.binder.HandleMessage(now, a, message)
	return a.HandleMessage(now, message)
}
