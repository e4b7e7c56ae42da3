// Package lease decides what a controller may do with state of a given age.
// It performs no I/O and takes no lock, so a stalled disk or Raft loop cannot
// delay a login or a dial.
package lease

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// Operation is a class of requests with one rule for degraded mode.
type Operation uint8

const (
	// Write includes enrollment and membership changes.
	Write Operation = iota
	// LinearizableRead needs quorum, like Write.
	LinearizableRead
	// Login includes token refresh and certificate renewal for the same key.
	Login
	// LocalRead includes service lookups.
	LocalRead
	// Dial is a new circuit, whichever controller issued the token.
	Dial
	// Bind includes re-announcing a terminator.
	Bind
	// Maintain covers takeover, reroute and close of a circuit, and a router's own configuration.
	Maintain
	// Block is an emergency deny. It only removes access, so it needs no lease.
	Block
	// ClusterStatus is the only operation of a controller that is not ready.
	ClusterStatus
)

// DefaultLimit is the default and the maximum of both fields of Limits.
const DefaultLimit = 10 * time.Minute

// Limits are the cluster's committed limits.
type Limits struct {
	SessionTTL   time.Duration
	MaxIsolation time.Duration
}

// subtractSlack leaves 3 s of a 10-minute limit for clock drift and replies in
// flight. The minimum covers the error of cluster time between regions.
func subtractSlack(limit time.Duration) time.Duration {
	return limit - max(limit/200, 100*time.Millisecond)
}

// LoginLimit is the age at which a controller stops issuing sessions.
func (l Limits) LoginLimit() time.Duration { return subtractSlack(l.MaxIsolation) }

// ServeLimit is the age at which a controller stops serving reads and dials.
func (l Limits) ServeLimit() time.Duration { return l.LoginLimit() + l.TokenLifetime() }

// TokenLifetime is the lifetime of a new session token.
func (l Limits) TokenLifetime() time.Duration { return subtractSlack(l.SessionTTL) }

// Check returns nil if a controller in status may perform operation, and
// otherwise NOT_READY, NO_QUORUM or LEASE_EXPIRED. It does not allocate on success.
func Check(operation Operation, status Status, limits Limits) error {
	switch {
	case operation == ClusterStatus:
		return nil
	case operation == Write || operation == LinearizableRead:
		// A read waits until the state is current, while a write may be built from it as it is.
		if !status.Quorum && (operation == Write || !status.FollowsLeader()) {
			return apierror.New(apierror.NoQuorum, "the controller cannot reach a majority of voters")
		}
		return nil
	case !status.Ready:
		return apierror.New(apierror.NotReady, "the controller is starting or catching up")
	case operation == Login:
		return checkAge(status, limits.LoginLimit())
	case operation == LocalRead || operation == Dial:
		return checkAge(status, limits.ServeLimit())
	default:
		return nil
	}
}

func checkAge(status Status, limit time.Duration) error {
	if !status.AgeKnown {
		return apierror.New(apierror.LeaseExpired, "the controller cannot determine the age of its state")
	}
	if status.Age >= limit {
		return apierror.New(apierror.LeaseExpired, "last contact with a leader is too old: age=%s limit=%s",
			status.Age.Round(time.Millisecond), limit)
	}
	return nil
}
