package store

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestProposalsCheckAddressSyntax(t *testing.T) {
	newTerminator := func(target string, forward bool) *apiv1.Terminator {
		return &apiv1.Terminator{Name: "t", Service: "s", Router: "r", Target: target, Forward: forward}
	}
	for _, testCase := range []struct {
		body                 proto.Message
		isProposed, isStored bool
	}{
		{newTerminator("udp://10.0.0.5:123", false), true, true},
		{newTerminator("", true), true, true},
		{newTerminator("", false), false, false},
		{newTerminator("db:80", true), false, false},
		// Version 0.2.0 accepted these two, so a log or a snapshot may hold them.
		{newTerminator("10.20.0.0/24:9100", false), false, true},
		{newTerminator("db :80", false), false, true},
		{&apiv1.Service{Name: "s", Addresses: []string{"*.Site12.example", "10.20.0.0/24"}, Ports: []string{"tcp/9100-9103"}}, true, true},
		{&apiv1.Service{Name: "s", Addresses: []string{"10.20.0.5/24"}}, false, true},
		{&apiv1.Service{Name: "s", Ports: []string{"9100"}}, false, true},
	} {
		_, err := EncodeCommand(Put(testCase.body))
		if errors.Is(err, apierror.InvalidArgument) == testCase.isProposed {
			t.Errorf("EncodeCommand(%v) = %v, expected acceptance: %t", testCase.body, err, testCase.isProposed)
		}
		if err := ValidateObject(NewObject(testCase.body)); (err == nil) != testCase.isStored {
			t.Errorf("ValidateObject(%v) = %v, expected acceptance: %t", testCase.body, err, testCase.isStored)
		}
	}
}
