package metrics

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	dto "github.com/prometheus/client_model/go"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestControllerWithEmptyDiskReportsThatItIsNotReady(t *testing.T) {
	status := &apiv1.ClusterStatus{Controller: "c1", Lease: &apiv1.Lease{}}
	source := newGatherer(func(e emitter) { e.emitCluster(status) })
	const expected = "# HELP holdfast_ready 1 if the controller serves requests.\n# TYPE holdfast_ready gauge\nholdfast_ready 0\n"
	if err := testutil.GatherAndCompare(source, strings.NewReader(expected), "holdfast_ready"); err != nil {
		t.Error(err)
	}
}

// singleRouterNetwork has one router and no link.
type singleRouterNetwork struct {
	diagnosis.Network
	router routing.RouterStatus
}

func (n singleRouterNetwork) ListRouters() []routing.RouterStatus {
	return []routing.RouterStatus{n.router}
}
func (singleRouterNetwork) ListLinks() []routing.LinkStatus { return nil }

func TestRouterWithoutControlConnectionIsUnreachable(t *testing.T) {
	key := []byte(strings.Repeat("k", 32))
	snapshot, _, err := store.Empty().Apply(1, store.Put(&apiv1.Router{Name: "edge-1", Region: "east", PublicKey: key, ExchangeKey: key}))
	if err != nil {
		t.Fatal(err)
	}
	for expected, isConnected := range []bool{false, true} {
		network := singleRouterNetwork{router: routing.RouterStatus{ID: 1, Alive: true, Connected: isConnected}}
		source := newGatherer(func(e emitter) {
			e.emitRouters(diagnosis.NewView("c1", decision.State{Snapshot: snapshot}, network, presence.NewTable(func() int64 { return 0 }), 0))
		})
		text := fmt.Sprintf(`# HELP holdfast_router_reachable 1 if an enrolled router is connected to this controller, and not cut off from the transit routers.
# TYPE holdfast_router_reachable gauge
holdfast_router_reachable{region="east",router="edge-1"} %d
`, expected)
		if err := testutil.GatherAndCompare(source, strings.NewReader(text), "holdfast_router_reachable"); err != nil {
			t.Error(err)
		}
	}
}

func TestControllerReportsOnlyItsOwnStalledDisk(t *testing.T) {
	members := []*apiv1.MemberStatus{{Name: "c1"}, {Name: "c2", DiskStalled: true}}
	for expected, member := range members {
		status := &apiv1.ClusterStatus{Controller: member.Name, Lease: &apiv1.Lease{}, Members: members}
		source := newGatherer(func(e emitter) { e.emitCluster(status) })
		text := fmt.Sprintf("# HELP holdfast_disk_stalled 1 if the controller's disk is full or stalled.\n# TYPE holdfast_disk_stalled gauge\nholdfast_disk_stalled %d\n", expected)
		if err := testutil.GatherAndCompare(source, strings.NewReader(text), "holdfast_disk_stalled"); err != nil {
			t.Error(err)
		}
	}
}

func TestVotersAndCriticalRegionsAreReported(t *testing.T) {
	members := []*apiv1.MemberStatus{
		{Name: "c1", Region: "east", Standby: true}, {Name: "c2", Region: "central", Voter: true}, {Name: "c3", Region: "west", Voter: true},
	}
	status := &apiv1.ClusterStatus{Controller: "c2", Lease: &apiv1.Lease{}, Members: members}
	source := newGatherer(func(e emitter) { e.emitCluster(status) })
	const expected = `# HELP holdfast_member_voter 1 if the member votes, and 0 if it is a standby or joins.
# TYPE holdfast_member_voter gauge
holdfast_member_voter{member="c1"} 0
holdfast_member_voter{member="c2"} 1
holdfast_member_voter{member="c3"} 1
# HELP holdfast_quorum_critical_regions Regions whose loss alone would end quorum.
# TYPE holdfast_quorum_critical_regions gauge
holdfast_quorum_critical_regions 2
`
	if err := testutil.GatherAndCompare(source, strings.NewReader(expected), "holdfast_member_voter", "holdfast_quorum_critical_regions"); err != nil {
		t.Error(err)
	}
}

func newGatherer(emit func(emitter)) prometheus.GathererFunc {
	return func() ([]*dto.MetricFamily, error) {
		e := emitter{}
		emit(e)
		return e.listFamilies(), nil
	}
}
