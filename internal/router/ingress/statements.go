package ingress

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A host enforces its service's addresses and ports. Its own routers may reach no informed
// controller, so the ingress also gives it the controllers' signed statement of them.

// maxProbeOverhead bounds the other fields of a message that holds a statement.
const maxProbeOverhead = 32

// fragmentSize is the size of a StatementFragment's data.
const fragmentSize = 32 << 10

// serviceStatement is the newest Ticket.service_statement of a service.
type serviceStatement struct {
	encoded []byte
	index   uint64
	// destinations is the token.HashDestinations of its addresses and ports.
	destinations    []byte
	resumeTimeoutMs uint32
	// requestID is that of the probes that carry it, or 0 if there is none.
	requestID uint64
	// followsEdit says that a controller which is behind may still give hosts other addresses or ports.
	followsEdit bool
}

// storeStatement must follow the update of the listeners.
func (s *service) storeStatement(now clock.Instant, index uint64, encoded []byte) {
	if len(encoded) == 0 || index < s.statement.index || bytes.Equal(encoded, s.statement.encoded) {
		return
	}
	signed, err := token.ParseSigned(encoded)
	content := new(wirev1.ServiceStatement)
	if err != nil || content.UnmarshalVT(signed.Content) != nil {
		return
	}
	held, destinations := &s.statement, token.HashDestinations(content.Addresses, content.Ports)
	isFirst := held.requestID == 0
	if previousMs := held.resumeTimeoutMs; previousMs != content.ResumeTimeoutMs {
		if held.resumeTimeoutMs = content.ResumeTimeoutMs; !isFirst {
			s.announceResumeTimeout()
		}
	}
	isChanged := isFirst || !bytes.Equal(destinations, held.destinations)
	held.encoded, held.index, held.destinations = encoded, index, destinations
	held.followsEdit = isChanged && !isFirst || s.cache.pool.FindServiceStatement(s.id, 0).Encoded != nil
	// Every answer may bring a new signature. One that only extends the same ranges travels with the next open or audit.
	if isChanged || len(content.Addresses)+len(content.Ports) > 0 {
		held.requestID = s.cache.newRequestID()
	}
	if !isChanged {
		return
	}
	targets := s.listeners
	if !isFirst && s.host == "" {
		targets = s.listKnownListeners()
	}
	for _, target := range targets {
		target.announceStatement(now)
	}
}

// listKnownListeners includes those that have circuits and that the ticket omits. It visits every listener of the cache.
func (s *service) listKnownListeners() (known []*listener) {
	for _, each := range s.cache.listeners {
		if each.service == s {
			known = append(known, each)
		}
	}
	slices.SortFunc(known, func(a, b *listener) int { return cmp.Compare(a.binding, b.binding) })
	return known
}

// announceStatement sends the result of buildStatement on each route, if the listener has circuits.
func (l *listener) announceStatement(now clock.Instant) {
	if !l.hasCircuits() {
		return
	}
	for _, current := range l.routes.routes {
		for _, message := range l.buildStatement() {
			l.sendMessage(now, 0, protocol.Header{Path: current.path, Binding: l.binding}, message)
		}
	}
}

// buildStatement returns the messages of the service's statement, or nil unless the listener may lack it.
func (l *listener) buildStatement() []*wirev1.CircuitMessage {
	if held := &l.service.statement; held.requestID != l.acknowledgedStatement && held.requestID != 0 {
		return held.buildMessages()
	}
	return nil
}

// precedeOpen sends the service's statement and attributes, which may be nil. It reports whether the host must wait for them.
// A host waits only for a message with attributes, so after an edit the statement shares one, whose record may name no loss.
func (l *listener) precedeOpen(now clock.Instant, flags protocol.Flags, open *protocol.Header, attributes *wirev1.CircuitMessage) (isRequired bool) {
	messages := l.buildStatement()
	if messages != nil && l.service.statement.followsEdit {
		attributes = cmp.Or(attributes, &wirev1.CircuitMessage{AttributeRecords: []*wirev1.AttributeRecord{{IdentityId: uint32(open.Identity)}}})
		if last := messages[len(messages)-1]; last.SizeVT()+attributes.SizeVT() <= protocol.MaxSegmentSize {
			last.AttributeStatement, last.AttributeRecords = attributes.AttributeStatement, attributes.AttributeRecords
			attributes, messages = last, messages[:len(messages)-1]
		}
	}
	for _, message := range messages {
		l.sendMessage(now, flags, *open, message)
	}
	if attributes != nil {
		l.sendMessage(now, flags, *open, attributes)
	}
	return attributes != nil
}

// buildMessages returns the statement in as many messages as it needs. The last one is a probe.
func (s *serviceStatement) buildMessages() (messages []*wirev1.CircuitMessage) {
	if size := len(s.encoded); size <= protocol.MaxSegmentSize-maxProbeOverhead {
		messages = append(messages, &wirev1.CircuitMessage{ServiceStatement: s.encoded})
	} else {
		for offset := 0; offset < size; offset += fragmentSize {
			fragment := &wirev1.StatementFragment{Offset: uint32(offset), TotalSize: uint32(size), Data: s.encoded[offset:min(size, offset+fragmentSize)]}
			messages = append(messages, &wirev1.CircuitMessage{StatementFragment: fragment})
		}
	}
	last := messages[len(messages)-1]
	last.RequestId, last.Body = s.requestID, &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}
	return messages
}
