package endpoint

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/protocol"
	"github.com/wirrin-logistics/holdfast/internal/token"
)

const (
	// sessionRetention is how long after its token's expiry a session still refuses opens with proof.
	sessionRetention = time.Minute
	// maxSessionsPerIdentity and maxSessionCount bound the handshakes that one endpoint remembers.
	maxSessionsPerIdentity = 64 << 10
	maxSessionCount        = 2 << 20
	// maxHeldSizePerIdentity and maxHeldSize bound the opens that wait for a handshake, in bytes.
	maxHeldSizePerIdentity = 16 << 20
	maxHeldSize            = 64 << 20
	// heldOpenOverhead is the memory of a heldOpen without its segment.
	heldOpenOverhead = 256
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
	reply       []byte
	tokenExpiry time.Time
	// seen holds the streams that were created or refused, and confirmed those that the application took.
	seen, confirmed secure.NumberSet
	// refusal is the cause for refusedNumber, which is the stream that was refused last.
	refusal       error
	refusedNumber uint32
}

// openSegment decrypts and parses an open, and returns its key and whether it is authentic.
func (s *session) openSegment(workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) (secure.StreamKey, bool) {
	deriveKey := s.keys.DeriveKey
	if envelope.Form == secure.FormHello {
		deriveKey = s.keys.DeriveEarlyKey
	}
	key := deriveKey(envelope.Stream.Number)
	return key, key.Open(workspace, secure.FromClient, envelope) && incoming.Parse(envelope.Counter, workspace.Buffer) == nil
}

// sealRefusal records cause for a stream that is in seen and not in confirmed, and returns its segment.
func (s *session) sealRefusal(number uint32, cause error) []byte {
	s.refusal = cause
	s.refusedNumber = number
	return s.keys.SealRefusal(number, encodeCause(cause))
}

func (l *Listener) removeOldestSession() {
	removed := l.sessionQueue[0]
	l.sessionQueue[0] = nil
	l.sessionQueue = l.sessionQueue[1:]
	delete(l.sessions, removed.keys.ID)
	if removed.tokenExpiry.After(l.forgottenBefore) {
		l.forgottenBefore = removed.tokenExpiry
	}
	l.endpoint.charge(removed.account, usage{sessionCount: -1})
}

// handshake is a hello whose public-key work is queued or running.
type handshake struct {
	listener *Listener
	id       secure.SessionID
	// opens holds each open that names the session. The first one's hello is verified.
	opens []heldOpen
	// heldSize is what opens is charged at.
	heldSize int
	payer    *account
}

type heldOpen struct {
	flags   protocol.Flags
	header  protocol.Header
	segment []byte
}

// holdOpen keeps an open of an unknown session until its hello is verified. The client repeats one that is dropped.
func (l *Listener) holdOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, id secure.SessionID, segment []byte) {
	e := l.endpoint
	pending := l.handshakes[id]
	isFirst := pending == nil
	if isFirst {
		pending = &handshake{listener: l, id: id, payer: e.findAccount(header.Identity)}
	}
	payer := pending.payer
	// An account that was just created is forgotten again unless it is charged.
	defer e.charge(payer, usage{})
	if isFirst && !isWithinShare(payer.sessionCount+len(payer.handshakes), maxSessionsPerIdentity, e.usage.sessionCount, maxSessionCount) {
		l.answerOpen(header, []byte{byte(secure.FormNotice)})
		return
	}
	if payer.identity != header.Identity || !isWithinShare(payer.heldSize, maxHeldSizePerIdentity, e.usage.heldSize, maxHeldSize) {
		return
	}
	held := heldOpen{flags: flags, header: *header, segment: bytes.Clone(segment)}
	held.header.Pass = nil
	pending.opens = append(pending.opens, held)
	pending.heldSize += len(segment) + heldOpenOverhead
	e.charge(payer, usage{heldSize: len(segment) + heldOpenOverhead})
	if isFirst {
		l.handshakes[id] = pending
		payer.handshakes = append(payer.handshakes, pending)
		if len(payer.handshakes) == 1 {
			pending.start(now)
		}
	}
}

// start runs the public-key work. Each identity has one handshake running, so a flood delays only its own.
func (h *handshake) start(now clock.Instant) {
	l := h.listener
	verifier, trustError := l.endpoint.trust.NewVerifier()
	clusterTime := l.endpoint.trust.ClusterTime()
	key, service, segment := l.key, l.service, h.opens[0].segment
	var result *session
	hasRun := false
	work := func() {
		hasRun = true
		result = verifyHello(key, verifier, trustError, service, clusterTime, segment)
	}
	done := func(now clock.Instant) {
		if !hasRun {
			// A client that still waits repeats its open.
			h.opens = nil
		}
		h.finish(now, result)
	}
	if offload := l.endpoint.config.Offload; offload != nil {
		offload(work, done)
		return
	}
	work()
	done(now)
}

// verifyHello returns the session of the FormHello in segment, or nil if that cannot be decrypted.
func verifyHello(key secure.ListenerKey, verifier secure.Verifier, trustError error, service ids.Service, now time.Time, segment []byte) *session {
	var envelope secure.Envelope
	if envelope.Parse(segment) != nil {
		return nil
	}
	hello, err := key.OpenHello(envelope.Stream.Session, envelope.Handshake)
	if err != nil {
		return nil
	}
	result := &session{refusal: trustError, tokenExpiry: now}
	if result.refusal == nil {
		result.caller, result.refusal = verifier.VerifyCaller(hello, service)
	}
	if result.refusal == nil {
		result.reply, result.refusal = hello.Complete()
	}
	result.keys = hello.Keys
	if result.refusal == nil {
		result.tokenExpiry = result.caller.TokenExpiry()
		return result
	}
	result.caller = nil
	// The token may become valid, for example once its key is known, so the refusal must last as long as it could.
	if claimed, err := token.ParseSession(hello.Token); err == nil {
		result.tokenExpiry = slices.MinFunc([]time.Time{claimed.ExpiresAt, now.Add(token.MaxSessionLifetime + sessionRetention)}, time.Time.Compare)
	}
	return result
}

// finish records result, applies the held opens, and starts the identity's next handshake.
func (h *handshake) finish(now clock.Instant, result *session) {
	l := h.listener
	payer := h.payer
	delete(l.handshakes, h.id)
	opens := h.opens
	switch {
	case l.isClosed || len(opens) == 0:
		opens = nil
	case result == nil:
		// A router may have altered this copy, and not the others.
		opens = opens[1:]
	case result.caller != nil && result.caller.Identity != payer.identity:
		opens = nil
	case !result.tokenExpiry.After(l.forgottenBefore):
		// The session may have existed, so no refusal can promise that nothing was delivered.
		l.answerOpen(&opens[0].header, []byte{byte(secure.FormNotice)})
		opens = nil
	default:
		l.addSession(now, result, payer)
	}
	for index := range opens {
		if !l.isClosed {
			l.handleOpen(now, opens[index].flags, &opens[index].header, opens[index].segment)
		}
	}
	payer.handshakes[0] = nil
	payer.handshakes = payer.handshakes[1:]
	l.endpoint.charge(payer, usage{heldSize: -h.heldSize})
	if len(payer.handshakes) > 0 {
		payer.handshakes[0].start(now)
	}
}

func (l *Listener) addSession(now clock.Instant, added *session, payer *account) {
	added.account = payer
	l.sessions[added.keys.ID] = added
	l.sessionQueue = append(l.sessionQueue, added)
	l.endpoint.charge(payer, usage{sessionCount: 1})
	l.endpoint.config.Timers.ScheduleBy(&l.sweepTimer, now.Add(sessionRetention))
	if errors.Is(added.refusal, apierror.UnknownKey) {
		l.endpoint.requestKeyRefresh(now)
	}
}
