package feed_test

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestStatusOfPreviousReleaseSuspectsWhatItMayHaveRemoved(t *testing.T) {
	access := newWarehouse(t).allowDial("scanner", "wms")
	client, service, router := uint32(access.Client.ID), uint32(access.Service), uint32(access.Ingress)
	const otherIdentity, laterIndex = 900, 1000
	ownLoss, otherLoss := []*wirev1.Denial{{IdentityId: client, ServiceId: service}}, []*wirev1.Denial{{IdentityId: otherIdentity, ServiceId: service}}
	newSet := func(identity uint32, index uint64) []*wirev1.Denial {
		return []*wirev1.Denial{{Permissions: &wirev1.PermissionSet{IdentityRanges: []uint32{identity, 1}, ServiceRanges: []uint32{service, 1}, Index: index}}}
	}
	var scattered []*wirev1.Denial
	for offset := range uint32(500) {
		scattered = append(scattered, &wirev1.Denial{IdentityId: client + 2*offset, ServiceId: service + 2*offset})
	}
	services, routers := []uint32{service}, []uint32{router}
	for name, test := range map[string]struct {
		changes       *wirev1.Changes
		isFirstStatus bool
		expected      feed.Verdict
	}{
		"own permission":            {&wirev1.Changes{Services: services, Denials: ownLoss}, false, feed.Suspected},
		"other's permission":        {&wirev1.Changes{Services: services, Denials: otherLoss}, false, feed.Allowed},
		"no permission":             {&wirev1.Changes{Services: services}, false, feed.Allowed},
		"own bind":                  {&wirev1.Changes{Services: services, Denials: []*wirev1.Denial{{IdentityId: client, ServiceId: service, IsHost: true}}}, false, feed.Allowed},
		"deleted service":           {&wirev1.Changes{Services: services, Denials: []*wirev1.Denial{{ServiceId: service}}}, false, feed.Suspected},
		"own router":                {&wirev1.Changes{Routers: routers, Denials: []*wirev1.Denial{{IdentityId: client, RouterId: router}}}, false, feed.Suspected},
		"other's router":            {&wirev1.Changes{Routers: routers, Denials: []*wirev1.Denial{{IdentityId: otherIdentity, RouterId: router}}}, false, feed.Allowed},
		"named identity":            {&wirev1.Changes{Identities: []uint32{client}}, false, feed.Suspected},
		"list that may be cut":      {&wirev1.Changes{Services: services, Denials: slices.Repeat(otherLoss, 1024)}, false, feed.Suspected},
		"rest of a list":            {&wirev1.Changes{Denials: slices.Concat(slices.Repeat(otherLoss, 1024), ownLoss)}, false, feed.Suspected},
		"more sets than the limit":  {&wirev1.Changes{Denials: scattered}, false, feed.Suspected},
		"own set":                   {&wirev1.Changes{Services: services, Denials: newSet(client, laterIndex)}, false, feed.Suspected},
		"other's set":               {&wirev1.Changes{Services: services, Denials: newSet(otherIdentity, laterIndex)}, false, feed.Allowed},
		"set before the replica":    {&wirev1.Changes{Services: services, Denials: newSet(client, 1)}, false, feed.Allowed},
		"everything, with a list":   {&wirev1.Changes{Everything: true, Denials: otherLoss}, false, feed.Allowed},
		"everything, with no list":  {&wirev1.Changes{Everything: true}, false, feed.Suspected},
		"everything, at connection": {&wirev1.Changes{Everything: true, Denials: otherLoss}, true, feed.Suspected},
		"recovery":                  {&wirev1.Changes{Lost: &wirev1.IndexRange{Before: laterIndex}, Denials: otherLoss}, false, feed.Suspected},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWarehouse(t)
			access := f.allowDial("scanner", "wms")
			test.changes.RevocationIndex = laterIndex
			f.replica.AddLosses(feed.ConvertChanges(copyMessage(test.changes), f.replica.Index(), !test.isFirstStatus))
			f.expectVerdict(access, test.expected)

			f.replica = must(feed.RestoreReplica(1, copyMessage(f.replica.Capture()())))
			f.expectVerdict(f.allowDial("scanner", "wms"), test.expected)
		})
	}
}
