package block

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

func TestOnlyAnOutageRequiresAnotherExchange(t *testing.T) {
	for name, testCase := range map[string]struct {
		status   lease.Status
		expected bool
	}{
		"election":   {lease.Status{Ready: true, HasMajority: true, IsElecting: true}, true},
		"long apply": {lease.Status{Ready: true, HasMajority: true, IsConfirmed: true}, true},
		"outage":     {lease.Status{Ready: true, HasMajority: true}, false},
	} {
		r, _ := newReplicas(t)
		hasQuorum := lease.Status{Ready: true, Quorum: true}
		for _, r.status = range []lease.Status{hasQuorum, testCase.status} {
			r.observeQuorum(t.Context())
		}
		if r.status = hasQuorum; r.IsSynchronized() != testCase.expected {
			t.Errorf("%s: IsSynchronized() = %t, expected %t", name, !testCase.expected, testCase.expected)
		}
	}
}
