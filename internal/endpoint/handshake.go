package endpoint

import (
	"bytes"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// maxHeldSizePerIdentity and maxHeldSize bound the opens that wait for a handshake, in bytes.
	maxHeldSizePerIdentity = 16 << 20
	maxHeldSize            = 64 << 20
	// heldOpenOverhead is the memory of a heldOpen without its segment.
	heldOpenOverhead = 256
)

// handshake is a hello whose public-key work is queued or running.
type handshake struct {
	listener *Listener
	id       secure.SessionID
	// opens holds each open that names the session. The first one's hello is verified.
	opens []heldOpen
	// heldSize is what opens is charged at.
	heldSize int32
	payer    *account

	// Offloaded work sets the fields below, and reads no other that can change.

	hasRun bool
	// result is nil if the hello cannot be decrypted.
	result *session
	// first is the content of opens[0], if isFirstAuthentic.
	first            decryptedOpen
	isFirstAuthentic bool
}

type heldOpen struct {
	flags   protocol.Flags
	header  protocol.Header
	segment []byte
}

// holdOpen keeps an open of an unknown session until its hello is verified. The client repeats one that is dropped.
func (l *Listener) holdOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, envelope *secure.Envelope, segment []byte) {
	e := l.endpoint
	id := envelope.Stream.Session
	pending := l.handshakes[id]
	isFirst := pending == nil
	if isFirst {
		pending = &handshake{listener: l, id: id, opens: make([]heldOpen, 0, 2), payer: e.getOrCreateAccount(header.Identity)}
	}
	payer := pending.payer
	// An account that was just created is forgotten again unless it is charged.
	defer e.charge(payer, usage{})
	if isFirst && !isWithinShare(payer.sessionCount, maxSessionsPerIdentity, e.usage.sessionCount, maxSessionCount) {
		l.answerOpen(header, []byte{byte(secure.FormNotice)})
		return
	}
	if payer.identity != header.Identity || !isWithinShare(payer.heldSize, maxHeldSizePerIdentity, e.usage.heldSize, maxHeldSize) {
		return
	}
	held := heldOpen{flags: flags, header: *header}
	held.header.Pass = nil
	size := int32(heldOpenOverhead)
	if !isFirst && bytes.Equal(segment, pending.opens[len(pending.opens)-1].segment) {
		// The copy from the other route differs only in its header.
		held.segment = pending.opens[len(pending.opens)-1].segment
	} else {
		held.segment = bytes.Clone(segment)
		size += int32(len(segment))
	}
	pending.opens = append(pending.opens, held)
	pending.heldSize += size
	l.heldCircuits[header.Circuit()] = struct{}{}
	e.charge(payer, usage{heldSize: size})
	if isFirst {
		l.handshakes[id] = pending
		e.charge(payer, usage{sessionCount: 1})
		e.scheduler.Submit(now, overload.Task{Key: uint64(header.Identity), Size: len(segment), Timeout: overload.DropTimeout, Run: pending.start})
	}
}

// isHeld reports whether the circuit of open is still open.
func (h *handshake) isHeld(open heldOpen) bool {
	_, isHeld := h.listener.heldCircuits[open.header.Circuit()]
	return isHeld
}

// start runs the public-key work, unless the handshake is shed or nobody waits for it.
// Without that work no refusal can be authenticated, so the opens are only dropped.
func (h *handshake) start(now clock.Instant, refusal error) {
	l := h.listener
	if refusal != nil || !slices.ContainsFunc(h.opens, h.isHeld) {
		h.finish(now)
		return
	}
	verifier, trustError := l.endpoint.trust.NewVerifier()
	clusterTime := l.endpoint.trust.ClusterTime()
	key, service, segment := l.key, l.service, h.opens[0].segment
	work := func() {
		h.hasRun = true
		var envelope secure.Envelope
		if envelope.Parse(segment) == nil {
			h.result = verifyHello(key, verifier, trustError, service, clusterTime, &envelope)
		}
		if h.result != nil && h.result.caller != nil {
			h.first.workspace = acquireWorkspace()
			h.isFirstAuthentic = h.result.decryptOpen(&envelope, &h.first)
			h.first.key.Expand()
			h.first.hasHadTurn = true
		}
	}
	if offload := l.endpoint.config.Offload; offload != nil {
		offload(work, h.finish)
		return
	}
	work()
	h.finish(now)
}

// verifyHello returns the session of a FormHello, or nil if that cannot be decrypted.
func verifyHello(key secure.ListenerKey, verifier secure.Verifier, trustError error, service ids.Service, now time.Time, envelope *secure.Envelope) *session {
	hello, err := key.OpenHello(envelope.Stream.Session, envelope.Handshake)
	if err != nil {
		return nil
	}
	result := &session{tokenExpiryMs: now.UnixMilli()}
	err = trustError
	if err == nil {
		result.caller, err = verifier.VerifyCaller(hello, service)
	}
	if err == nil {
		result.reply, err = hello.Complete()
	}
	result.keys = hello.Keys
	if err == nil {
		result.tokenExpiryMs = result.caller.TokenExpiry().UnixMilli()
		return result
	}
	result.caller = nil
	result.refusal = &refusal{cause: err}
	// The token may become valid, for example once its key is known, so the refusal must last as long as it could.
	if claimed, err := token.ParseSession(hello.Token); err == nil {
		result.tokenExpiryMs = min(claimed.ExpiresAt.UnixMilli(), now.Add(token.MaxSessionLifetime+sessionRetention).UnixMilli())
	}
	return result
}

// finish records result, and applies the held opens.
func (h *handshake) finish(now clock.Instant) {
	result := h.result
	l := h.listener
	payer := h.payer
	delete(l.handshakes, h.id)
	opens := h.opens
	switch {
	case l.isClosed || !h.hasRun:
		// A client that still waits repeats its open.
		opens = nil
	case result == nil:
		// A router may have altered this copy, and not the others.
		opens = opens[1:]
	case result.caller != nil && result.caller.Identity != payer.identity:
		opens = nil
	case result.tokenExpiryMs <= l.forgottenBeforeMs:
		// The session may have existed, so no refusal can promise that nothing was delivered.
		l.answerOpen(&opens[0].header, []byte{byte(secure.FormNotice)})
		opens = nil
	default:
		l.addSession(now, result, payer)
	}
	h.isFirstAuthentic = h.isFirstAuthentic && h.isHeld(h.opens[0])
	opens = slices.DeleteFunc(slices.Clone(opens), func(open heldOpen) bool { return !h.isHeld(open) })
	for _, open := range h.opens {
		delete(l.heldCircuits, open.header.Circuit())
	}
	h.applyOpens(now, opens)
	if h.first.workspace != nil {
		workspacePool.Put(h.first.workspace)
	}
	l.endpoint.charge(payer, usage{sessionCount: -1, heldSize: -h.heldSize})
}

// applyOpens handles opens in order, stepSize at a time. It skips those that the client has repeated
// on one circuit during the wait: the stream's answer serves them all, and they would add to an overload.
func (h *handshake) applyOpens(now clock.Instant, opens []heldOpen) {
	l := h.listener
	for index := 0; index < len(opens) && !l.isClosed; index++ {
		open := &opens[index]
		switch {
		case index == stepSize:
			l.endpoint.runLater(now, func(now clock.Instant) { h.applyOpens(now, opens[stepSize:]) })
			return
		case h.isFirstAuthentic:
			h.isFirstAuthentic = false
			l.handleOpen(now, open.flags, &open.header, open.segment, &h.first)
		case l.findStream(&open.header) == nil:
			l.handleOpen(now, open.flags, &open.header, open.segment, nil)
		}
	}
}
