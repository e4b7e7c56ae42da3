package protocol

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"
)

func newTestPath(routers ...uint32) Path {
	path, _ := NewPath(routers...)
	return path
}

func listTestHeaders() []Header {
	open := Header{
		Path: newTestPath(1, 2, 3, 4, 5, 6, 7, 8), Kind: KindOpen, Incarnation: math.MaxUint64, Binding: 7, Identity: 9, Sequence: math.MaxUint64,
		KeyPrefix: 11, Index: math.MaxUint64, Pass: bytes.Repeat([]byte{1}, MaxPassSize),
		Alternate: newTestPath(1, 12, 13, 14, 15, 16, 17, 18), RoundTrip: time.Second, AlternateRoundTrip: time.Microsecond,
	}
	return []Header{
		open,
		{Path: newTestPath(1), Kind: KindOpen, Pass: []byte{2}},
		{Path: newTestPath(1, 2), Kind: KindSegment, Sequence: 300, Index: 4, Pass: []byte{3}},
		{Path: newTestPath(2, 1), Kind: KindSegment, IsReturn: true, Identity: 5, Sequence: 300},
		open.NewReply(KindMessage),
		open.NewReply(KindUnreachable),
	}
}

func TestHeaderRoundTripsAndRefusesTruncation(t *testing.T) {
	for _, expected := range listTestHeaders() {
		encoded := expected.Append(nil)
		var parsed Header
		body, err := parsed.Parse(append(encoded, "body"...))
		if err != nil || string(body) != "body" || !reflect.DeepEqual(parsed, expected) || len(encoded) > MaxHeaderSize {
			t.Errorf("parsed=%+v body=%q size=%d error=%v, expected %+v", parsed, body, len(encoded), err, expected)
		}
		for size := range encoded {
			if _, err := parsed.Parse(encoded[:size]); err == nil {
				t.Errorf("kind=%d: accepted size=%d of %d", expected.Kind, size, len(encoded))
			}
		}
	}
}

func TestFlowIsEqualInBothDirections(t *testing.T) {
	forward := Header{Path: newTestPath(1, 2, 3), Kind: KindSegment, Identity: 5, Sequence: 6}
	reply := forward.NewReply(KindSegment)
	reply.Identity = 5
	reply.Sequence = 6
	if expected := (Flow{Ingress: 1, Identity: 5, Circuit: 6}); forward.Flow() != expected || reply.Flow() != expected {
		t.Errorf("flows are %v and %v, expected %v", forward.Flow(), reply.Flow(), expected)
	}
}

func FuzzHeader(f *testing.F) {
	for _, header := range listTestHeaders() {
		f.Add(header.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var first, second Header
		if _, err := first.Parse(frame); err != nil {
			return
		}
		encoded := first.Append(nil)
		if _, err := second.Parse(encoded); err != nil || !reflect.DeepEqual(first, second) || len(encoded) > MaxHeaderSize {
			t.Errorf("second=%+v size=%d error=%v, expected %+v", second, len(encoded), err, first)
		}
	})
}

func FuzzChannelHeader(f *testing.F) {
	f.Add((&ChannelHeader{Channel: 1, Route: RouteSecond}).Append(nil))
	f.Add((&ChannelHeader{Channel: math.MaxUint64, Route: RouteBoth, IsOpen: true, IsRepeat: true, Service: 3, Binding: 4}).Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var first, second ChannelHeader
		if _, err := first.Parse(frame); err != nil {
			return
		}
		if _, err := second.Parse(first.Append(nil)); err != nil || first != second {
			t.Errorf("second=%+v error=%v, expected %+v", second, err, first)
		}
	})
}
