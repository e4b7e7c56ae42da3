package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// openPresentingStream returns a resumable stream whose host has passed the client's one attribute to its application.
// The host's end of the transfer no longer observes that stream.
func (s *script) openPresentingStream() (*transfer, *endpoint.Stream) {
	s.t.Helper()
	s.commit(store.Put(s.client.newIdentityWith("payroll")))
	s.runFor(s.limit)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	hosted := opened.hosts[0].stream
	if attributes := endpoint.NewConn(driver.New(driver.Config{}), hosted).PeerAttributes(); len(attributes) != 1 {
		s.t.Fatalf("attributes = %q, expected payroll", attributes)
	}
	s.runFor(time.Second)
	return opened, hosted
}

func TestLostAttributeEndsSuspendedStream(t *testing.T) {
	s := newScript(t)
	_, hosted := s.openPresentingStream()
	s.client.suspend()
	s.runFor(25 * time.Minute)
	if hosted.HasEnded() {
		t.Fatalf("the host reset the stream before the loss: %v", hosted.Err())
	}
	s.commit(store.Put(s.client.newIdentityWith()))
	s.waitUntil("the host resets the stream", healthyRevocationBound, hosted.HasEnded)
	if !errors.Is(hosted.Err(), apierror.PermissionDenied) {
		t.Errorf("error = %v, expected a denial", hosted.Err())
	}
}

// Controllers sign the statement of a lost attribute for protocol.KeySetLifetime, and a host may be absent for longer.
func TestStreamDoesNotResumeWithAttributeLostInHostsAbsence(t *testing.T) {
	for name, sleep := range sleepModes {
		for duration, losses := range map[time.Duration][]bool{14 * time.Minute: {false, true}, 30 * time.Minute: {true}} {
			for _, isLost := range losses {
				t.Run(fmt.Sprint(name, " duration=", duration, " is_lost=", isLost), func(t *testing.T) {
					s := newAddressableScript(t)
					opened, hosted := s.openPresentingStream()
					wake := sleep(s.host)
					if isLost {
						s.commit(store.Put(s.client.newIdentityWith()))
					}
					opened.client.write(100)
					s.runFor(duration)
					wake()
					s.runFor(recoveryBound + healthyRevocationBound)
					if hosted.HasEnded() != isLost {
						t.Errorf("has_ended=%t error=%v, expected a reset only after a loss", hosted.HasEnded(), hosted.Err())
					}
				})
			}
		}
	}
}
