package endpoint

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
)

const (
	// sessionRetention is how long after its token's expiry a session still refuses opens with proof.
	sessionRetention = time.Minute
	// maxSessionsPerIdentity and maxSessionCount bound the handshakes that one endpoint remembers.
	maxSessionsPerIdentity = 64 << 10
	maxSessionCount        = 2 << 20
)

var (
	errRefusedBefore = apierror.New(apierror.Rejected, "the listener has refused this stream")
	// errSessionNotice is what FormNotice means.
	errSessionNotice = apierror.New(apierror.Overloaded, "the listener takes no new handshake from this identity now")
)

// session is a listener's record of one handshake. It stays until its token has
// expired, because only this record tells a replayed open from a new one.
type session struct {
	keys    secure.SessionKeys
	account *account
	// caller is nil if the handshake failed. refusal then answers every open.
	caller *secure.Caller
	// reply is the second handshake message, until the client shows that it has got it.
	reply *secure.Reply
	// refusal is nil until a stream or the handshake is refused.
	refusal       *refusal
	tokenExpiryMs int64
	// seen holds the streams that were created or refused, and confirmed those that the application took.
	seen, confirmed secure.NumberSet
}

// refusal is the cause for the stream that was refused last.
type refusal struct {
	cause  error
	number uint32
}

// decryptedOpen is an authentic open of a session.
type decryptedOpen struct {
	// segment aliases workspace.
	segment   stream.Segment
	workspace *secure.Workspace
	// key is that of the stream's later segments.
	key secure.StreamKey
	// hasHadTurn says that the scheduler admitted the open together with its handshake.
	hasHadTurn bool
}

// decryptOpen fills result, and reports whether envelope is authentic. It reads only keys, so it needs no lock.
func (s *session) decryptOpen(envelope *secure.Envelope, result *decryptedOpen) bool {
	result.key = s.keys.DeriveKey(envelope.Stream.Number)
	if envelope.Form == secure.FormHello {
		return s.openEarlySegment(result.workspace, envelope, &result.segment)
	}
	return openSegment(&result.key, secure.FromClient, result.workspace, envelope, &result.segment)
}

// openEarlySegment is openSegment for a FormHello.
func (s *session) openEarlySegment(workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	key := s.keys.DeriveEarlyKey(envelope.Stream.Number)
	return openSegment(&key, secure.FromClient, workspace, envelope, incoming)
}

// sealRefusal records cause for a stream that is in seen and not in confirmed, and returns its segment.
func (s *session) sealRefusal(number uint32, cause error) []byte {
	s.refusal = &refusal{cause: cause, number: number}
	return s.keys.SealRefusal(number, encodeCause(cause))
}

func (l *Listener) removeOldestSession() {
	removed := l.sessionQueue.Pop()
	l.sessions.Delete(removed.keys.ID)
	l.forgottenBeforeMs = max(l.forgottenBeforeMs, removed.tokenExpiryMs)
	l.endpoint.charge(removed.account, usage{sessionCount: -1})
}

func (l *Listener) addSession(now clock.Instant, added *session, payer *account) {
	added.account = payer
	l.sessions.Set(added.keys.ID, added)
	l.sessionQueue.Push(added)
	l.endpoint.charge(payer, usage{sessionCount: 1})
	l.endpoint.config.Timers.ScheduleBy(&l.sweepTimer, now.Add(sessionRetention))
	if added.refusal != nil && errors.Is(added.refusal.cause, apierror.UnknownKey) {
		l.endpoint.requestKeyRefresh(now)
	}
}
