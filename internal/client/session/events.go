package session

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Output performs a Session's I/O. No method may block or call the Session.
type Output interface {
	// FetchIDToken is answered by HandleIDToken.
	FetchIDToken()
	// ReportLogin follows each attempt, which took elapsed. reply is valid only if err is nil.
	ReportLogin(elapsed time.Duration, reply *wirev1.LoginReply, err error)
}

// Needs says what else the device needs a session and keys for. No method changes anything.
type Needs interface {
	// IsHost reports whether the device has a listener, and HasStartingListener whether a caller waits for one.
	IsHost() bool
	HasStartingListener() bool
	// HasWaitingDial reports whether a dial or a stream waits for a circuit.
	HasWaitingDial() bool
}

// Event is one of the types below.
type Event interface{ isEvent() }

// LoginSent says that the ingress has been sent a login. It holds the resolves that follow until that has succeeded.
type LoginSent struct{}

// TokenAdopted says that Session.Serial numbers a new token.
type TokenAdopted struct{}

// TrustChanged says that a login or a request for keys has ended.
type TrustChanged struct{}

// LoginFailed says that the device has no token, and that the login from RequestedAt has failed with Err.
type LoginFailed struct {
	RequestedAt clock.Instant
	Err         error
}

func (LoginSent) isEvent()    {}
func (TokenAdopted) isEvent() {}
func (TrustChanged) isEvent() {}
func (LoginFailed) isEvent()  {}
