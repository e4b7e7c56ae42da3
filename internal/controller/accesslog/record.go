// Package accesslog stores audit events in a directory of bounded size, and
// finds them by subject, type and time.
//
// Events are appended to an open segment, which is also held in memory. A full
// segment is rewritten compressed, behind its time range and a Bloom filter of
// its types and subjects. The oldest segments are deleted.
package accesslog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// TypeDropped is the type of the event that counts lost events. No filter of type or subject hides it.
	TypeDropped = "dropped"
	// TypeWrite is the type whose target lists several objects.
	TypeWrite = "write"
)

const (
	sequenceOffset   = 4
	recordHeaderSize = sequenceOffset + 8
)

// The field numbers of apiv1.AuditEvent that are indexed.
const (
	timeField     = 1
	typeField     = 3
	actorField    = 4
	targetField   = 5
	identityField = 11
	serviceField  = 12
	routerField   = 13
	circuitField  = 14
	hostField     = 16
)

// Record is an event's length, its sequence, and its protobuf encoding without the sequence.
type Record []byte

// AppendRecord appends the Record of event, with sequence 0, to buffer.
func AppendRecord(buffer []byte, event *apiv1.AuditEvent) []byte {
	size := event.SizeVT()
	buffer = slices.Grow(buffer, recordHeaderSize+size)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(size))
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	buffer = buffer[:len(buffer)+size]
	_, _ = event.MarshalToSizedBufferVT(buffer) // The generated encoder has no failure case.
	return buffer
}

// SplitRecords yields the records of buffer, up to the first that is incomplete.
func SplitRecords(buffer []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for rest := buffer; len(rest) >= recordHeaderSize; {
			size := recordHeaderSize + int64(binary.LittleEndian.Uint32(rest))
			if size > int64(len(rest)) || !yield(Record(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Sequence returns the record's position among all events of its controller.
func (r Record) Sequence() uint64 { return binary.LittleEndian.Uint64(r[sequenceOffset:]) }

// SetSequence must precede any sharing of r.
func (r Record) SetSequence(sequence uint64) {
	binary.LittleEndian.PutUint64(r[sequenceOffset:], sequence)
}

// Decode returns the event, which does not refer to r.
func (r Record) Decode() (*apiv1.AuditEvent, error) {
	event := &apiv1.AuditEvent{Sequence: r.Sequence()}
	return event, event.UnmarshalVT(r[recordHeaderSize:])
}

// scan calls visitSubject with each name that the event mentions.
func (r Record) scan(visitSubject func(name []byte)) (timeMs int64, eventType, circuit []byte) {
	for rest := r[recordHeaderSize:]; len(rest) > 0; {
		number, wireType, tagSize := protowire.ConsumeTag(rest)
		if tagSize < 0 {
			break
		}
		// A varint is the value itself, or the length of a string. An event has no other field.
		value, valueSize := protowire.ConsumeVarint(rest[tagSize:])
		if valueSize < 0 {
			break
		}
		rest = rest[tagSize+valueSize:]
		var text []byte
		if wireType == protowire.BytesType {
			text = rest[:min(value, uint64(len(rest)))]
			rest = rest[len(text):]
		}
		switch {
		case number == timeField:
			timeMs = int64(value)
		case number == typeField:
			eventType = text
		case number == circuitField:
			circuit = text
		case number == targetField && string(eventType) == TypeWrite:
			for _, name := range bytes.FieldsFunc(text, isSeparator) {
				visitSubject(name)
			}
		case number == actorField, number == targetField, number == identityField, number == serviceField, number == routerField, number == hostField:
			visitSubject(getSubjectKey(text))
		}
	}
	return timeMs, eventType, circuit
}

func isSeparator(character rune) bool {
	return character == ' ' || character == ',' || character == ';'
}

// Filter selects records. Its zero value selects all.
type Filter struct {
	Types     []string
	Subject   string
	MinTimeMs int64
	// Circuits holds circuit IDs.
	Circuits map[string]bool
	// AfterSequence is exclusive. MaxSequence is inclusive, and no bound if 0.
	AfterSequence, MaxSequence uint64
	// Unless BeforeTimeMs is 0, a record must precede this pair, ordered by time and then by sequence.
	BeforeTimeMs   int64
	BeforeSequence uint64
}

// Match returns the time of record, and whether f selects it.
func (f *Filter) Match(record Record) (timeMs int64, isMatch bool) {
	sequence := record.Sequence()
	if sequence <= f.AfterSequence || f.MaxSequence != 0 && sequence > f.MaxSequence {
		return 0, false
	}
	hasSubject := f.Subject == ""
	timeMs, eventType, circuit := record.scan(func(name []byte) { hasSubject = hasSubject || f.isSubject(name) })
	hasSubject = hasSubject && (len(f.Circuits) == 0 || f.Circuits[string(circuit)])
	hasType := len(f.Types) == 0 || slices.ContainsFunc(f.Types, func(name string) bool { return name == string(eventType) })
	isBefore := f.BeforeTimeMs == 0 || timeMs < f.BeforeTimeMs || timeMs == f.BeforeTimeMs && sequence < f.BeforeSequence
	return timeMs, isBefore && timeMs >= f.MinTimeMs && (hasSubject && hasType || string(eventType) == TypeDropped)
}
