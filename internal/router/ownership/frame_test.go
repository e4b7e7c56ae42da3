package ownership

import (
	"bytes"
	"testing"
)

func FuzzParseFrame(f *testing.F) {
	seed := Frame{Kind: KindOpen, Incarnation: 1, Sequence: 2, Epoch: 3, Version: 4, Ticket: []byte("ticket")}
	f.Add(append(seed.AppendHeader(nil), "payload"...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := ParseFrame(input); err == nil && !bytes.Equal(append(frame.AppendHeader(nil), frame.Payload...), input) {
			t.Errorf("%x does not round-trip", input)
		}
	})
}
