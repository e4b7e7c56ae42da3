package gateway

import (
	"testing"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func encodeDial(alter func(*wirev1.DialRequest)) []byte {
	dial := &wirev1.DialRequest{
		Device: &wirev1.Device{IdentityId: 300, PublicKey: []byte("key"), CertificateExpiryMs: -1}, Token: "token", Service: "wms", Sequence: 1 << 40, Epoch: 2,
	}
	alter(dial)
	return must((&wirev1.RouterMessage{RequestId: 9, Body: &wirev1.RouterMessage_Dial{Dial: dial}}).MarshalVT())
}

// compareDecoders reports whether borrowed accepts payload. It must then agree with the generated decoder.
func compareDecoders(t *testing.T, borrowed *borrowedDial, payload []byte) bool {
	if !borrowed.decode(payload) {
		return false
	}
	var expected wirev1.RouterMessage
	if err := expected.UnmarshalVT(payload); err != nil || expected.RequestId != borrowed.requestID || !expected.GetDial().EqualVT(&borrowed.request) {
		t.Fatalf("payload=%x: dial=%v, expected %v and error=%v", payload, &borrowed.request, &expected, err)
	}
	return true
}

func TestBorrowedDialMatchesGeneratedDecoder(t *testing.T) {
	var borrowed borrowedDial
	plain := encodeDial(func(*wirev1.DialRequest) {})
	if !compareDecoders(t, &borrowed, plain) || testing.AllocsPerRun(10, func() { borrowed.decode(plain) }) > 0 {
		t.Error("a plain dial was declined, or its decoding allocated")
	}
	if compareDecoders(t, &borrowed, encodeDial(func(dial *wirev1.DialRequest) { dial.AvoidEgresses = []uint32{1} })) {
		t.Error("a dial with a hint was accepted")
	}
	for offset, original := range plain {
		compareDecoders(t, &borrowed, plain[:offset])
		for value := range 256 {
			plain[offset] = byte(value)
			compareDecoders(t, &borrowed, plain)
		}
		plain[offset] = original
	}
}

func FuzzBorrowedDial(f *testing.F) {
	f.Add(encodeDial(func(*wirev1.DialRequest) {}))
	f.Fuzz(func(t *testing.T, payload []byte) { compareDecoders(t, &borrowedDial{}, payload) })
}
