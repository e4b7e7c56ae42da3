package feed_test

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestReplicaFindsSettingsOfEachHost(t *testing.T) {
	const hostCount = 300
	f := newWarehouse(t)
	f.put(buildList(hostCount, func(index int) *apiv1.Object { return newIdentity(formatName(index)) })...)
	putSettings := func(minCost int) {
		f.put(buildList(hostCount/2, func(index int) *apiv1.Object {
			return store.NewObject(&apiv1.HostSettings{Service: "wms", Host: formatName(2 * index), Cost: uint32(minCost + index)})
		})...)
	}
	for _, edit := range []func(){
		func() { putSettings(1) },
		func() { f.commit(newDeletion(apiv1.Kind_KIND_HOST_SETTINGS, "wms/n2", "wms/n16")) },
		func() { putSettings(1000) },
		func() { f.commit(newDeletion(apiv1.Kind_KIND_SERVICE, "wms")) },
	} {
		edit()
		f.synchronize()
		for host := ids.Identity(1); host <= hostCount+1; host++ {
			if found, expected := f.replica.FindSettings(1, host, 0), f.Current().FindListenerSettings(1, host, 0); !found.EqualVT(expected) {
				t.Fatalf("index=%d host_id=%d: settings=%v, expected %v", f.replica.Index(), host, found, expected)
			}
		}
	}
}

func TestReplicaDeniesTerminatorThatHasMovedOrIsDeleted(t *testing.T) {
	newTerminator := func(router, target string, cost uint32) *apiv1.Transaction {
		return store.Put(&apiv1.Terminator{Name: "main", Service: "wms", Router: router, Target: target, Cost: cost})
	}
	for name, testCase := range map[string]struct {
		edit     *apiv1.Transaction
		expected feed.Verdict
	}{
		"new cost":   {newTerminator("first", "db:1", 5), feed.Allowed},
		"new target": {newTerminator("first", "db:2", 0), feed.Denied},
		"new router": {newTerminator("second", "db:1", 0), feed.Denied},
		"deletion":   {newDeletion(apiv1.Kind_KIND_TERMINATOR, "main"), feed.Denied},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWarehouse(t)
			f.commit(store.Put(&apiv1.Router{Name: "first", Region: "east"}, &apiv1.Router{Name: "second", Region: "east"}))
			f.commit(newTerminator("first", "db:1", 0))
			f.synchronize()
			access := &policy.Access{
				Index: f.replica.Index(), Service: 1, Egress: 1, Terminator: 1, Host: policy.Party{KeyPrefix: token.KeyPrefix(token.HashTarget("db:1"))},
			}
			f.commit(testCase.edit)
			f.synchronize()
			f.expectVerdict(access, testCase.expected)
		})
	}
}
