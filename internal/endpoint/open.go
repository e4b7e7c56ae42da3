package endpoint

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// pendingOpen is an open of a stream that does not exist. Until its turn it costs a copy, and nothing else.
//
//	queued --its turn, with no session--> waits for the handshake --> admitted
//	queued --its turn, or shed, with a session----------------------> admitted or refused
//	queued --closed, denied, or shed with no session----------------> dropped, and the client repeats it
type pendingOpen struct {
	flags protocol.Flags
	// attributeSenders is from findAttributeSenders.
	attributeSenders routerRoles
	header           protocol.Header
	segment          []byte
	// envelope aliases segment.
	envelope secure.Envelope
	// alternate is nil, or the latest copy that differs. A router may have altered this one, and not that.
	alternate *pendingOpen

	// content is nil until the open is known to be authentic. key is that of the stream's later segments.
	content *stream.Segment
	key     secure.StreamKey
}

// retain makes o independent of the frame's buffer, and returns it.
func (o *pendingOpen) retain() *pendingOpen {
	o.segment, o.header.Pass = bytes.Clone(o.segment), nil
	if o.attributeSenders&roleEgress != 0 {
		// handleOpen may see the header again.
		o.header.Pass = []byte(protocol.PassFollowsAttributes)
	}
	_ = o.envelope.Parse(o.segment) // The original was well formed.
	return o
}

// handleOpen applies a KindOpen.
func (l *Listener) handleOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, segment []byte) {
	var envelope secure.Envelope
	if envelope.Parse(segment) != nil || !envelope.IsOpen() || len(segment) > protocol.MaxOpenSize || l.service == 0 {
		return
	}
	if host := l.streams.Get(envelope.Stream); host != nil {
		// The second copy of the first open brings nothing new, so it is not decrypted.
		if isSecondCopy := envelope.Counter == 1 && host.IsNewest(2); !isSecondCopy {
			l.deliverSegment(now, flags, header, host, &envelope)
		} else if header.Path.Len() == 1 && l.findStream(header) == host {
			// The other route crosses this router too, and so costs more and survives no failure of it.
			host.BreakOpenTie(now, host.association.learnRoutes(now, header, false))
		}
		return
	}
	if final := l.tombstones.findSegment(envelope.Stream, header.Identity); final != nil {
		l.answerOpen(header, final)
		return
	}
	first := l.pendingOpens.Get(header.Circuit())
	if first != nil && (bytes.Equal(first.segment, segment) || len(segment) > protocol.MaxDuplicatedOpenSize) {
		return
	}
	open := &pendingOpen{flags: flags, attributeSenders: findAttributeSenders(flags, header), header: *header, segment: segment, envelope: envelope}
	source, scheduler := l.sessions.Get(envelope.Stream.Session), l.endpoint.scheduler
	switch {
	case first != nil:
		first.alternate = open.retain()
	case source == nil && envelope.Form != secure.FormHello:
		l.closeCircuit(header, errUnknownStream)
	case source == nil:
		scheduler.Submit(now, l.addPendingOpen(open, false))
	// Repeating an answer needs no turn.
	case source.caller == nil, source.seen.Contains(envelope.Stream.Number), scheduler.TryStart(now, uint64(header.Identity)):
		l.admitOpen(now, open, source, nil)
	default:
		scheduler.Enqueue(now, l.addPendingOpen(open, true))
	}
}

// addPendingOpen returns the task that starts open.
func (l *Listener) addPendingOpen(open *pendingOpen, hasSession bool) overload.Task {
	l.pendingOpens.Set(open.header.Circuit(), open.retain())
	run := func(now clock.Instant, refusal error) { l.startOpen(now, open, refusal) }
	task := overload.NewRefusableTask(uint64(open.header.Identity), len(open.segment)+protocol.MaxDuplicatedOpenSize, run)
	// An open with no session can only be dropped. Its client repeats it, so dropping it sooner would add load.
	task.IsRefusable = hasSession
	return task
}

// startOpen gives open its turn, or sheds it. Without a handshake no refusal can be authenticated.
func (l *Listener) startOpen(now clock.Instant, open *pendingOpen, refusal error) {
	isPending := l.pendingOpens.Get(open.header.Circuit()) == open
	if isPending && refusal == nil && !l.sessions.Has(open.envelope.Stream.Session) {
		l.awaitHandshake(now, open)
	} else {
		l.finishOpen(now, open, refusal)
	}
}

// finishOpen admits or refuses open, unless its circuit was closed or it has no session.
func (l *Listener) finishOpen(now clock.Instant, open *pendingOpen, refusal error) {
	if l.pendingOpens.Get(open.header.Circuit()) != open {
		return
	}
	l.pendingOpens.Delete(open.header.Circuit())
	source := l.sessions.Get(open.envelope.Stream.Session)
	if refusal != nil {
		l.sendLoad(now, &open.header)
	}
	if l.streams.Has(open.envelope.Stream) {
		// The stream has moved to this circuit while both opens waited.
		l.handleOpen(now, open.flags, &open.header, open.segment)
	} else if source != nil {
		l.admitOpen(now, open, source, refusal)
	}
	if other := open.alternate; other != nil && open.content == nil && refusal == nil {
		l.handleOpen(now, other.flags, &other.header, other.segment)
	}
}

// admitOpen creates or refuses a stream, at most once for each number. refusal is nil unless the open was shed.
func (l *Listener) admitOpen(now clock.Instant, open *pendingOpen, source *session, refusal error) {
	header, number := &open.header, open.envelope.Stream.Number
	if source.caller == nil {
		l.answerOpen(header, l.sealRefusal(source, number, source.refusal.cause))
		return
	}
	if !isLabeledWith(header, source.caller) || l.findStream(header) != nil || !source.decryptOpen(open) {
		return
	}
	if open.envelope.Form == secure.FormOpen {
		source.reply = nil
	}
	incoming := open.content
	if source.confirmed.Contains(number) || !incoming.Has(stream.FlagCreate) {
		l.closeCircuit(header, errUnknownStream)
		return
	}
	if refusal == nil && !source.seen.Contains(number) && l.lacksAttributes(open) {
		// The client repeats the open, and the routers their messages.
		return
	}
	if err := cmp.Or(l.recordOpen(source, number), refusal, l.checkOpen(now, source, getNetwork(incoming.Has(stream.FlagPacketFlow)))); err != nil {
		l.answerOpen(header, l.sealRefusal(source, number, err))
		return
	}
	host := &hostEnd{listener: l, caller: source.caller, account: source.account, session: source}
	host.id, host.key = open.envelope.Stream, open.key
	host.Initialize(host, true, incoming)
	l.streams.Set(host.id, host)
	l.openCount++
	l.endpoint.charge(header.Identity, usage{streamCount: 1})
	if host.attach(now, open.flags, header, incoming); !host.HasEnded() {
		l.config.Accept(now, &host.Stream)
	}
}

// checkOpen returns an error unless source may have another stream.
func (l *Listener) checkOpen(now clock.Instant, source *session, network string) error {
	e := l.endpoint
	err := cmp.Or(e.trust.NewVerifier().CheckCaller(source.caller), l.checkRanges())
	if errors.Is(err, apierror.UnknownKey) {
		e.requestKeyRefresh(now)
	}
	switch expected := cmp.Or(l.config.Network, network); {
	case err != nil:
		return err
	case network != expected:
		return apierror.New(apierror.Rejected, "the host accepts network=%s, not %s", expected, network)
	case l.isDraining:
		refusal := apierror.New(apierror.Rejected, "the listener of service=%q is closed", l.config.Service)
		refusal.Reason = apiv1.ErrorReason_ERROR_REASON_LISTENER_CLOSED
		return refusal
	case !isWithinShare(source.account.streamCount, e.config.StreamLimit, e.usage.streamCount, maxStreamCount):
		return cmp.Or[error](l.refusal, apierror.New(apierror.Overloaded, "identity=%q has too many streams at this host: count=%d limit=%d",
			source.caller.Name(), source.account.streamCount, e.config.StreamLimit))
	}
	return l.refusal
}

// answerOpen sends segment on the reverse path of an open that has created no stream.
func (l *Listener) answerOpen(open *protocol.Header, segment []byte) {
	header := open.NewReply(protocol.KindSegment)
	header.Identity = open.Identity
	header.Sequence = open.Sequence
	l.send(0, &header, segment)
}
