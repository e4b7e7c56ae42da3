package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// sharedDuration is how long a resource counts as shared after two identities have used it in turn.
const sharedDuration = time.Minute

// sharing tells whether a hop has more than one user. The zero value has had none.
type sharing struct {
	lastIdentity ids.Identity
	sharedUntil  clock.Instant
}

// RecordUse ignores identity 0, which is a node's own traffic.
func (s *sharing) RecordUse(now clock.Instant, identity ids.Identity) {
	if identity == 0 || identity == s.lastIdentity {
		return
	}
	if s.lastIdentity != 0 {
		s.sharedUntil = now.Add(sharedDuration)
	}
	s.lastIdentity = identity
}

// IsShared reports whether two identities have used the resource recently.
func (s *sharing) IsShared(now clock.Instant) bool { return s.sharedUntil != 0 && now < s.sharedUntil }
