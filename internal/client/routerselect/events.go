package routerselect

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Output performs a Selector's I/O. No method may block or call the Selector.
type Output interface {
	// Connect opens a TCP connection within timeout, which excludes name resolution, and
	// calls HandleReachable. If that returns a timeout it completes TLS and calls
	// HandleConnected, then HandleFrame for each frame. Any failure goes to HandleDisconnect.
	Connect(attachment *Attachment, timeout time.Duration)
	// FetchDirectory asks a controller directly for a directory that includes
	// routers, and is answered by HandleDirectory.
	FetchDirectory(routers []string)
}

// Needs says what the device needs routers for, and what it shows them. No method changes anything.
type Needs interface {
	// IsHost reports whether the device has a listener, and HasStartingListener whether a caller waits for one.
	IsHost() bool
	HasStartingListener() bool
	// IsActiveHost reports whether a listener has a stream, or is not known to be addressable.
	IsActiveHost() bool
	// GetRouterCount returns how many healthy attachments the device should have, apart from a standby.
	GetRouterCount() int
	// NeedsSessionNow reports whether a caller waits for something that needs a session.
	NeedsSessionNow() bool
	// WatchesViews reports whether routers must announce each change of the configuration.
	WatchesViews() bool
	// HasToken reports whether new work has a token.
	HasToken() bool
	// GetResumptionToken returns the token of open streams, or "", and its serial number.
	GetResumptionToken() (token string, serial uint32)
	GetCertificateExpiry() time.Time
	// GetSavedRootID returns Ping.saved_root_id.
	GetSavedRootID() pki.RootID
}

// Event is one of the types below.
type Event interface{ isEvent() }

// RoutersChanged says that the order or the state of the routers has changed. It comes with no time.
type RoutersChanged struct{}

// IngressChanged says that Selector.Ingress is a new attachment. Previous is nil if there was none just before.
type IngressChanged struct{ Previous *Attachment }

// WelcomeReceived says that Attachment.Welcome has replaced Previous, which may be nil.
type WelcomeReceived struct {
	Attachment *Attachment
	Previous   *wirev1.Welcome
}

// BeaconReceived says that Attachment.Beacon is new.
type BeaconReceived struct{ Attachment *Attachment }

// Disconnected is the last event of each attachment. Its requests have ended.
type Disconnected struct{ Attachment *Attachment }

// RoutersFailed says that no router can serve the device. Err is the outcome of a request from RequestedAt.
type RoutersFailed struct {
	RequestedAt clock.Instant
	Err         error
	// HasNoRouter says that the device knows no address. Otherwise policy forbids every router.
	HasNoRouter bool
}

func (RoutersChanged) isEvent()  {}
func (IngressChanged) isEvent()  {}
func (WelcomeReceived) isEvent() {}
func (BeaconReceived) isEvent()  {}
func (Disconnected) isEvent()    {}
func (RoutersFailed) isEvent()   {}

// reportChange sends RoutersChanged if isChanged.
func (s *Selector) reportChange(isChanged bool) {
	if isChanged {
		s.config.HandleEvent(0, RoutersChanged{})
	}
}

// invalidateRouters follows a change that no step is handling.
func (s *Selector) invalidateRouters(now clock.Instant) {
	s.reportChange(true)
	s.Invalidate(now)
}
