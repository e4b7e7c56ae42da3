package endpoint

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
)

const (
	// sessionRetention is how long after its token's expiry a session still refuses opens with proof.
	sessionRetention = time.Minute
	// maxSessionsPerIdentity and maxSessionCount bound the handshakes that one endpoint remembers.
	maxSessionsPerIdentity = 64 << 10
	maxSessionCount        = 2 << 20
	// maxRefusalCount bounds the causes that a listener keeps beyond the last of each session.
	maxRefusalCount = 4096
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

// decryptOpen reports whether open is authentic, and sets its content and key. It reads only keys, so it needs no lock.
func (s *session) decryptOpen(open *pendingOpen) bool {
	if open.content != nil {
		return true
	}
	workspace, content := new(secure.Workspace), new(stream.Segment)
	open.key = s.keys.DeriveKey(open.envelope.Stream.Number)
	key := &open.key
	if open.envelope.Form == secure.FormHello {
		key = new(s.keys.DeriveEarlyKey(open.envelope.Stream.Number))
	}
	if openSegment(key, secure.FromClient, workspace, &open.envelope, content) {
		open.content = content
	}
	return open.content != nil
}

// recordOpen adds number to s.seen. It returns the stream's refusal if it was there already.
func (l *Listener) recordOpen(s *session, number uint32) error {
	if !s.seen.Contains(number) {
		s.seen.Add(number)
		return nil
	}
	if cause := l.refusals[secure.StreamID{Session: s.keys.ID, Number: number}]; cause != nil {
		return cause
	}
	// An overload may shed more than maxRefusalCount streams, whose repeated opens must all read as shed.
	if s.refusal != nil && (number == s.refusal.number || errors.Is(s.refusal.cause, apierror.Overloaded)) {
		return s.refusal.cause
	}
	return errRefusedBefore
}

// sealRefusal records cause for a stream that is in s.seen and not in s.confirmed, and returns its segment.
func (l *Listener) sealRefusal(s *session, number uint32, cause error) []byte {
	s.refusal = &refusal{cause: cause, number: number}
	if id := (secure.StreamID{Session: s.keys.ID, Number: number}); l.refusals[id] == nil {
		if l.refusalQueue.Len() == maxRefusalCount {
			delete(l.refusals, l.refusalQueue.Pop())
		}
		l.refusals[id] = cause
		l.refusalQueue.Push(id)
	}
	return s.keys.SealRefusal(number, stream.EncodeCause(cause))
}

func (l *Listener) removeOldestSession() {
	removed := l.sessionQueue.Pop()
	l.sessions.Delete(removed.keys.ID)
	l.forgottenBeforeMs = max(l.forgottenBeforeMs, removed.tokenExpiryMs)
	l.endpoint.charge(removed.account.identity, usage{sessionCount: -1})
}
