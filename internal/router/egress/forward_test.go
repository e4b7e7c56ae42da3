package egress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestOnlyFramesThatLatenessCausesAreSheddable(t *testing.T) {
	const urgent, marked, sheddable = protocol.FlagUrgent, protocol.FlagMarked, protocol.FlagSheddable
	for name, testCase := range map[string]struct {
		kind            protocol.Kind
		flags, expected protocol.Flags
	}{
		"open":                       {protocol.KindOpen, 0, 0},
		"marked data":                {protocol.KindSegment, marked, marked},
		"acknowledgment":             {protocol.KindSegment, urgent, urgent},
		"close of circuits":          {protocol.KindMessage, 0, 0},
		"copy of an open":            {protocol.KindOpen, protocol.FlagRepair, protocol.FlagRepair | sheddable},
		"ping":                       {protocol.KindSegment, urgent | protocol.FlagPing, urgent | protocol.FlagPing | sheddable},
		"probe":                      {protocol.KindMessage, urgent, urgent | sheddable},
		"client that feigns backlog": {protocol.KindSegment, urgent | marked | sheddable, urgent | sheddable},
	} {
		if flags := computeHostFlags(testCase.flags, &protocol.Header{Kind: testCase.kind}); flags != testCase.expected {
			t.Errorf("%s: flags=%07b, expected %07b", name, flags, testCase.expected)
		}
	}
}
