package diagnosis

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	siteRouter, transitRouter, hostRouter = 1, 2, 3
	scannerID, serverID                   = 1, 2
	serviceID                             = 1
)

// world is a scanner at one router, and a host at another, with a transit router between them.
type world struct {
	t        *testing.T
	state    decision.State
	devices  *presence.Table
	nowMs    int64
	isDead   map[ids.Router]bool
	isCut    map[ids.Router]bool
	isHosted bool
	// avoidances holds what each router reports.
	avoidances map[ids.Router][]*wirev1.Avoidance
}

func newKey(id uint32) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(id)), make([]byte, 24)...)
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, nowMs: 1_800_000_000_000, isDead: map[ids.Router]bool{}, isCut: map[ids.Router]bool{}, isHosted: true}
	w.state = decision.State{Snapshot: store.Empty(), Blocks: decision.NewBlocks(nil), Status: lease.Status{Ready: true, AgeKnown: true}}
	w.devices = presence.NewTable(func() int64 { return w.nowMs })
	all := &apiv1.Selector{All: true}
	w.put(
		&apiv1.Router{Id: siteRouter, Name: "site", PublicKey: newKey(11), ExchangeKey: newKey(11)},
		&apiv1.Router{Id: transitRouter, Name: "core", PublicKey: newKey(12), ExchangeKey: newKey(12), Transit: true},
		&apiv1.Router{Id: hostRouter, Name: "center", PublicKey: newKey(13), ExchangeKey: newKey(13)},
		&apiv1.Identity{Id: scannerID, Name: "scanner", PublicKey: newKey(scannerID)}, &apiv1.Identity{Id: serverID, Name: "server", PublicKey: newKey(serverID)},
		&apiv1.Service{Id: serviceID, Name: "wms"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all})
	w.reportDevice(scannerID, siteRouter, true, 5*time.Minute)
	w.reportDevice(serverID, hostRouter, true, 0)
	w.devices.RecordHosts(w.state.Snapshot, hostRouter, &wirev1.PresenceReport{Terminators: []*wirev1.Presence{{ServiceId: serviceID, HostId: serverID, Online: true}}})
	return w
}

func (w *world) apply(transaction *apiv1.Transaction) {
	var err error
	if w.state.Snapshot, _, err = w.state.Snapshot.Apply(w.state.Snapshot.Index()+1, transaction); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) put(bodies ...proto.Message) { w.apply(store.Put(bodies...)) }

func (w *world) deletePolicy(name string) {
	w.apply(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_POLICY, Name: name}}})
}

// reportDevice also lets a minute pass.
func (w *world) reportDevice(id uint32, router ids.Router, isOnline bool, sessionLifetime time.Duration) {
	w.devices.ApplyReport(w.state.Snapshot, router, &wirev1.DeviceReport{Devices: []*wirev1.DeviceState{
		{IdentityId: id, KeyPrefix: uint64(id), Online: isOnline, SourceAddress: "10.0.0.1:1", SessionExpiryMs: w.nowMs + sessionLifetime.Milliseconds()},
	}})
	w.nowMs += 60_000
}

func (w *world) killRouters(routers ...ids.Router) {
	for _, router := range routers {
		w.isDead[router] = true
		w.devices.EndFeed(router, 0)
	}
}

func (w *world) ListRouters() (routers []routing.RouterStatus) {
	for _, id := range []ids.Router{siteRouter, transitRouter, hostRouter} {
		routers = append(routers, routing.RouterStatus{ID: id, Alive: !w.isDead[id], Connected: !w.isDead[id], Avoidances: w.avoidances[id]})
	}
	return routers
}

func (w *world) hasUplink(edge ids.Router) bool {
	return !w.isDead[edge] && !w.isCut[edge] && !w.isDead[transitRouter]
}

func (w *world) ListLinks() []routing.LinkStatus {
	return []routing.LinkStatus{{From: siteRouter, To: transitRouter, Up: w.hasUplink(siteRouter)}, {From: hostRouter, To: transitRouter, Up: w.hasUplink(hostRouter)}}
}

func (w *world) ListTerminators() []routing.TerminatorStatus {
	if w.state.Snapshot.Service(serviceID).GetAddressable() {
		return nil
	}
	return w.listAnnounced()
}

func (w *world) listAnnounced() []routing.TerminatorStatus {
	if !w.isHosted {
		return nil
	}
	isAllowed := w.state.Snapshot.CanBind(serverID, serviceID) && !w.state.Blocks.Contains(serverID)
	return []routing.TerminatorStatus{{Service: serviceID, Host: serverID, Router: hostRouter, Online: !w.isDead[hostRouter], Allowed: isAllowed}}
}

func (w *world) FindPath(ingress ids.Router, _ ids.Service, _ string) ([]ids.Router, error) {
	if !w.hasUplink(ingress) || !w.hasUplink(hostRouter) {
		return nil, apierror.NoPath
	}
	return []ids.Router{ingress, transitRouter, hostRouter}, nil
}

func TestExplainNamesTheCause(t *testing.T) {
	const (
		working = apiv1.ConnectivityState_CONNECTIVITY_STATE_WORKING
		partial = apiv1.ConnectivityState_CONNECTIVITY_STATE_PARTIAL
		down    = apiv1.ConnectivityState_CONNECTIVITY_STATE_DOWN
	)
	endSession := func(w *world) { w.reportDevice(scannerID, siteRouter, true, 0) }
	for _, testCase := range []struct {
		name          string
		change        func(*world)
		cause, detail string
		state         apiv1.ConnectivityState
		affectedCount uint32
	}{
		{"no fault", func(*world) {}, "", "site > core > center", working, 0},
		{"no session", endSession, "", "logs in at its next connect", working, 0},
		{"device off", func(w *world) { w.reportDevice(scannerID, siteRouter, false, 0) }, "offline", "(1m0s ago) at router site, from 10.0.0.1:1", working, 0},
		{"device off before its router", func(w *world) {
			w.reportDevice(scannerID, siteRouter, false, 0)
			w.killRouters(siteRouter)
		}, "offline", "last seen", partial, 0},
		{"old key", func(w *world) { w.put(&apiv1.Identity{Name: "scanner", PublicKey: newKey(9)}) }, "offline", "no longer enrolled", working, 0},
		{"pending block", func(w *world) { w.state.Blocks = decision.NewBlocks([]ids.Identity{scannerID}) }, "blocked", "emergency block", working, 0},
		{"no dial policy", func(w *world) { w.deletePolicy("dial") }, "no_policy", "no dial policy selects both", working, 0},
		{"no router policy", func(w *world) { w.deletePolicy("use") }, "no_router_policy", "allow 0 routers", working, 0},
		{"router dead", func(w *world) { w.killRouters(siteRouter) }, "site_cut_off", "router site is offline since", partial, 1},
		{"links cut", func(w *world) { w.isCut[siteRouter] = true }, "site_cut_off", "no path to the transit routers", partial, 1},
		{"transit dead", func(w *world) { w.killRouters(transitRouter) }, "network_down", "no transit router is online", down, 2},
		{"all routers dead", func(w *world) { w.killRouters(siteRouter, transitRouter, hostRouter) }, "network_down", "no other router is online", down, 2},
		{"host withdrawn", func(w *world) { w.isHosted = false }, "host_down", "host server is connected to router center, but has withdrawn", working, 0},
		{"host off", func(w *world) {
			w.isHosted = false
			w.reportDevice(serverID, hostRouter, false, 0)
		}, "host_down", "host server is down: it was last seen", working, 0},
		{"host blocked", func(w *world) { w.state.Blocks = decision.NewBlocks([]ids.Identity{serverID}) }, "host_down", "host server is blocked", working, 0},
		{"no bind policy", func(w *world) { w.deletePolicy("bind") }, "host_down", "has no bind policy", working, 0},
		{"host's router dead", func(w *world) { w.killRouters(hostRouter) }, "host_down", "router center is offline", partial, 1},
		{"host's links cut", func(w *world) { w.isCut[hostRouter] = true }, "no_path", "the host's site is cut off", partial, 1},
		{"login refused", func(w *world) {
			endSession(w)
			w.devices.RecordRefusal(presence.Holder{Role: pki.RoleIdentity, ID: scannerID}, "the certificate expired")
		}, "login_refused", "the certificate expired", working, 0},
		{"login after a refusal", func(w *world) {
			w.devices.RecordRefusal(presence.Holder{Role: pki.RoleIdentity, ID: scannerID}, "the certificate expired")
			w.reportDevice(scannerID, siteRouter, true, 10*time.Minute)
			w.nowMs += time.Hour.Milliseconds()
		}, "", "logs in at its next connect", working, 0},
		{"logins stopped, with a session", func(w *world) { w.state.Status.Age = 11 * time.Minute }, "", "logins have stopped", working, 0},
		{"logins stopped, with no session", func(w *world) {
			endSession(w)
			w.state.Status.Age = 11 * time.Minute
		}, "lease_expired", "too old", working, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := newWorld(t)
			testCase.change(w)
			view := NewView("c1", w.state, w, w.devices, w.nowMs)
			actual := view.Explain("scanner", "wms")
			hasDetail := slices.ContainsFunc(actual.Steps, func(step *apiv1.ExplainStep) bool {
				return step.Cause == testCase.cause && strings.Contains(step.Detail, testCase.detail)
			})
			if actual.Cause != testCase.cause || !hasDetail || actual.Connectable != (testCase.cause == "") || actual.Connectable != (actual.NextStep == "") {
				t.Errorf("explanation = %v, expected cause %q with %q", actual, testCase.cause, testCase.detail)
			}
			if summary := view.SummarizeConnectivity(); summary.State != testCase.state || summary.AffectedDeviceCount != testCase.affectedCount {
				t.Errorf("connectivity = %v, expected %s with %d affected devices", summary, testCase.state, testCase.affectedCount)
			}
		})
	}
}

func TestExplainNamesTheMissingCondition(t *testing.T) {
	w := newWorld(t)
	w.put(&apiv1.Identity{Name: "unenrolled", Attributes: []string{"handheld"}}, &apiv1.Service{Name: "payroll"},
		&apiv1.Identity{Name: "scanner", Attributes: []string{"handheld"}}, &apiv1.Identity{Name: "stolen", Blocked: new(true)},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{AnyOf: []string{"handheld"}}, Services: &apiv1.Selector{Names: []string{"wms"}}},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{All: true}, Routers: &apiv1.Selector{Names: []string{"site", "center"}}})
	for _, testCase := range []struct{ identity, service, cause, detail string }{
		{"scanner", "wms", "", "granted by dial policy dial"},
		{"scanner", "wms", "", "policies allow 2 routers"},
		{"nobody", "wms", "unknown_identity", `identity "nobody" does not exist`},
		{"scanner", "nothing", "unknown_service", `service "nothing" does not exist`},
		{"scanner", "10.0.0.9:80", "unknown_service", `covers the destination "10.0.0.9:80"`},
		{"scanner", "payroll", "no_policy", `(attributes [handheld], selected by [dial]) and service "payroll" (attributes [], selected by no policy)`},
		{"scanner", "payroll", "", "policies allow 2 routers"},
		{"stolen", "wms", "blocked", `identity "stolen" is blocked`},
		{"unenrolled", "wms", "not_enrolled", "is not enrolled"},
		{"unenrolled", "wms", "", "policies allow 2 routers"},
	} {
		actual := NewView("c1", w.state, w, w.devices, w.nowMs).Explain(testCase.identity, testCase.service)
		if !slices.ContainsFunc(actual.Steps, func(step *apiv1.ExplainStep) bool {
			return step.Cause == testCase.cause && strings.Contains(step.Detail, testCase.detail)
		}) {
			t.Errorf("steps = %v, expected %+v", actual.Steps, testCase)
		}
		if testCase.identity == "scanner" && testCase.service == "wms" && slices.ContainsFunc(actual.Steps, func(step *apiv1.ExplainStep) bool { return !step.Passed }) {
			t.Errorf("steps = %v, expected no failed step for an allowed dial", actual.Steps)
		}
	}
}

func (*world) ListHostTerminators(ids.Service, ids.Identity) []routing.TerminatorStatus { return nil }

func (w *world) ScanHostTerminators(ids.Service) iter.Seq[[]routing.TerminatorStatus] {
	return slices.Chunk(w.listAnnounced(), 1)
}
