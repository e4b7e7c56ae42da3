package endpoint

import (
	"cmp"
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// helloOpener is a secure.ListenerKey or a secure.RenewalSecret. It is safe for concurrent use.
type helloOpener interface {
	OpenHello(session secure.SessionID, message []byte) (*secure.Hello, error)
}

// awaitHandshake finishes open once the hello of its session is verified, and starts that work unless it is running.
func (l *Listener) awaitHandshake(now clock.Instant, open *pendingOpen) {
	e, id := l.endpoint, open.envelope.Stream.Session
	if payer := cmp.Or(e.accounts.Get(open.header.Identity), &account{}); !isWithinShare(payer.sessionCount, maxSessionsPerIdentity, e.usage.sessionCount, maxSessionCount) {
		l.pendingOpens.Delete(open.header.Circuit())
		l.answerOpen(&open.header, []byte{byte(secure.FormNotice)})
		return
	}
	if l.handshakes[id] = append(l.handshakes[id], open); len(l.handshakes[id]) > 1 {
		return
	}
	opener, verifier, service := l.selectOpener(open.envelope.Handshake), e.trust.NewVerifier(), l.service
	var hello *secure.Hello
	var result *session
	work := func() {
		if opener != nil {
			hello, _ = opener.OpenHello(id, open.envelope.Handshake) // The only error is secure.ErrInvalidSegment.
		}
		if hello == nil {
			return
		}
		if result = verifyHello(hello, verifier, service); result.caller != nil && result.decryptOpen(open) {
			open.key.Expand()
		}
	}
	if e.config.Offload != nil {
		e.config.Offload(work, func(now clock.Instant) { l.finishHandshake(now, open, hello, result) })
		return
	}
	work()
	l.finishHandshake(now, open, hello, result)
}

// verifyHello returns the session of hello, which refuses every open if the caller has no permission.
func verifyHello(hello *secure.Hello, verifier secure.Verifier, service ids.Service) *session {
	var reply *secure.Reply
	caller, err := verifier.VerifyCaller(hello, service)
	if err == nil {
		reply, err = hello.Complete()
	}
	if err == nil {
		return &session{keys: hello.Keys, caller: caller, reply: reply, tokenExpiryMs: hello.TokenExpiryMs}
	}
	failed := &session{keys: hello.Keys, refusal: &refusal{cause: err}, tokenExpiryMs: verifier.Now.UnixMilli()}
	// The token may become valid, for example once its key is known, so the refusal must last as long as it could.
	if claimed, err := token.ParseSession(hello.Token); err == nil {
		failed.tokenExpiryMs = min(claimed.ExpiresAt.UnixMilli(), verifier.Now.Add(token.MaxSessionLifetime+sessionRetention).UnixMilli())
	}
	return failed
}

// finishHandshake records the result of the hello in first, and goes on with the opens that have waited for it.
// hello and result are nil if that cannot be decrypted.
func (l *Listener) finishHandshake(now clock.Instant, first *pendingOpen, hello *secure.Hello, result *session) {
	e, id := l.endpoint, first.envelope.Stream.Session
	opens := l.handshakes[id]
	delete(l.handshakes, id)
	switch _, isRenewal := secure.ParseRenewal(first.envelope.Handshake); {
	case l.isClosed, result == nil && !isRenewal:
	case result != nil && result.caller != nil && result.caller.Identity != first.header.Identity:
	case result == nil, result.tokenExpiryMs <= l.forgottenBeforeMs:
		// The session may have existed, so no refusal can promise that nothing was delivered.
		l.answerOpen(&first.header, []byte{byte(secure.FormNotice)})
	default:
		result.account = e.charge(first.header.Identity, usage{sessionCount: 1})
		l.sessions.Set(id, result)
		l.sessionQueue.Push(result)
		l.promiseRenewal(result, hello)
		e.config.Timers.ScheduleBy(&l.sweepTimer, now.Add(sessionRetention))
		if result.refusal != nil && errors.Is(result.refusal.cause, apierror.UnknownKey) {
			e.requestKeyRefresh(now)
		}
	}
	l.finishOpen(now, first, nil)
	for _, open := range opens[1:] {
		l.startOpen(now, open, nil)
	}
}
