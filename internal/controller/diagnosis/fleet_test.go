package diagnosis

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fleet is a Network whose objects a test adds by name. Every identity may use the routers that share an attribute with it.
type fleet struct {
	testing.TB
	snapshot    *store.Snapshot
	devices     *presence.Table
	routers     []routing.RouterStatus
	links       []routing.LinkStatus
	terminators []routing.TerminatorStatus
	keyCount    uint32
}

const fleetTimeMs = 1_800_000_000_000

// newFleet has two transit routers in each of east, central and west, such as east-1 and east-2.
func newFleet(t testing.TB) *fleet {
	f := &fleet{TB: t, snapshot: store.Empty(), devices: presence.NewTable(func() int64 { return fleetTimeMs })}
	var transits []string
	for _, region := range []string{"east", "central", "west"} {
		for _, name := range []string{region + "-1", region + "-2"} {
			f.addRouter(&apiv1.Router{Name: name, Region: region, Transit: true}, 10, transits...)
			transits = append(transits, name)
		}
	}
	return f
}

func (f *fleet) put(bodies ...proto.Message) {
	var err error
	if f.snapshot, _, err = f.snapshot.Apply(f.snapshot.Index()+1, store.Put(bodies...)); err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) findRouter(name string) ids.Router {
	return ids.Router(f.snapshot.RouterByName(name).Id)
}

func (f *fleet) findStatus(name string) *routing.RouterStatus {
	return &f.routers[slices.IndexFunc(f.routers, func(status routing.RouterStatus) bool { return status.ID == f.findRouter(name) })]
}

func (f *fleet) addRouter(router *apiv1.Router, cpuPercent uint32, peers ...string) {
	f.keyCount++
	router.PublicKey, router.ExchangeKey = newKey(f.keyCount), newKey(f.keyCount)
	f.put(router)
	for _, attribute := range router.Attributes {
		selector := &apiv1.Selector{AnyOf: []string{attribute}}
		f.put(&apiv1.Policy{Name: "use-" + attribute, Action: apiv1.Action_ACTION_USE_ROUTER, Identities: selector, Routers: selector})
	}
	id := f.findRouter(router.Name)
	f.routers = append(f.routers, routing.RouterStatus{ID: id, Alive: true, Connected: true, CPUPercent: cpuPercent})
	for _, peer := range peers {
		f.links = append(f.links, routing.LinkStatus{From: id, To: f.findRouter(peer), Up: true})
	}
}

// addDevices connects ROUTER-device-0 and on, which have the router's attributes.
func (f *fleet) addDevices(router string, count int) {
	var identities []proto.Message
	for index := range count {
		f.keyCount++
		identities = append(identities, &apiv1.Identity{
			Name: fmt.Sprintf("%s-device-%d", router, index), Attributes: f.snapshot.RouterByName(router).Attributes, PublicKey: newKey(f.keyCount),
		})
	}
	f.put(identities...)
	report := &wirev1.DeviceReport{}
	for _, added := range identities {
		identity, _ := f.snapshot.IdentityByName(added.(*apiv1.Identity).Name)
		report.Devices = append(report.Devices, &wirev1.DeviceState{IdentityId: uint32(identity.ID), KeyPrefix: identity.KeyPrefix(), Online: true})
	}
	f.devices.ApplyReport(f.snapshot, f.findRouter(router), report)
	f.findStatus(router).DeviceCount += uint32(count)
}

// addService has each of routers host service.
func (f *fleet) addService(service *apiv1.Service, routers ...string) {
	f.put(service)
	for _, router := range routers {
		name := service.Name + "-" + router
		f.put(&apiv1.Terminator{Name: name, Service: service.Name, Router: router, Target: "server:1"})
		f.terminators = append(f.terminators, routing.TerminatorStatus{
			Service: ids.Service(f.snapshot.ServiceByName(service.Name).Id), Router: f.findRouter(router), Instance: name, Online: true, Allowed: true,
		})
	}
}

func (f *fleet) cutLinks(router string) {
	for index, link := range f.links {
		f.links[index].Up = link.Up && link.From != f.findRouter(router) && link.To != f.findRouter(router)
	}
}

func (f *fleet) killRouter(router string) {
	f.cutLinks(router)
	id := f.findRouter(router)
	*f.findStatus(router) = routing.RouterStatus{ID: id}
	f.terminators = slices.DeleteFunc(f.terminators, func(hosted routing.TerminatorStatus) bool { return hosted.Router == id })
}

func (f *fleet) newView() *View {
	state := decision.State{Snapshot: f.snapshot, Blocks: decision.NewBlocks(nil), Status: lease.Status{Ready: true, AgeKnown: true, Quorum: true}}
	return NewView("c1", state, f, f.devices, fleetTimeMs)
}

func (f *fleet) ListRouters() []routing.RouterStatus         { return f.routers }
func (f *fleet) ListLinks() []routing.LinkStatus             { return slices.Clone(f.links) }
func (f *fleet) ListTerminators() []routing.TerminatorStatus { return f.terminators }

func (f *fleet) FindPath(ingress ids.Router, service ids.Service, _ string) ([]ids.Router, error) {
	hasUplink := func(router ids.Router) bool {
		return slices.ContainsFunc(f.links, func(link routing.LinkStatus) bool { return link.Up && link.From == router })
	}
	for _, hosted := range f.terminators {
		if hosted.Service == service && hosted.Online && (hosted.Router == ingress || hasUplink(ingress) && hasUplink(hosted.Router)) {
			return []ids.Router{ingress, hosted.Router}, nil
		}
	}
	return nil, apierror.NoPath
}

func (*fleet) ListHostTerminators(ids.Service, ids.Identity) []routing.TerminatorStatus { return nil }
func (*fleet) ScanHostTerminators(ids.Service) iter.Seq[[]routing.TerminatorStatus] {
	return slices.Values([][]routing.TerminatorStatus{})
}
