package feed_test

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The Denials of v0.4.1 never show the loss of an attribute, a terminator or a port, so they must not narrow a suspicion.
func TestStatusOfPreviousReleaseSuspectsMoreThanItsDenials(t *testing.T) {
	access := newWarehouse(t).allowDial("scanner", "wms")
	client, service := uint32(access.Client.ID), uint32(access.Service)
	const otherID, laterIndex = 900, 1000
	otherLoss := []*wirev1.Denial{{IdentityId: otherID, ServiceId: service}}
	for name, test := range map[string]struct {
		changes  *wirev1.Changes
		expected feed.Verdict
	}{
		"service with no denial":           {&wirev1.Changes{Services: []uint32{service}}, feed.Suspected},
		"service with another's denial":    {&wirev1.Changes{Services: []uint32{service}, Denials: otherLoss}, feed.Suspected},
		"everything with another's denial": {&wirev1.Changes{Everything: true, Denials: otherLoss}, feed.Suspected},
		"identity with no denial":          {&wirev1.Changes{Identities: []uint32{client}}, feed.Suspected},
		"other identity and service":       {&wirev1.Changes{Identities: []uint32{otherID}, Services: []uint32{otherID}}, feed.Allowed},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWarehouse(t)
			access := f.allowDial("scanner", "wms")
			test.changes.RevocationIndex = laterIndex
			f.replica.AddLosses(feed.ConvertChanges(test.changes))
			f.expectVerdict(access, test.expected)

			f.replica = must(feed.RestoreReplica(1, copyMessage(f.replica.Capture()())))
			f.expectVerdict(f.allowDial("scanner", "wms"), test.expected)
		})
	}
}
