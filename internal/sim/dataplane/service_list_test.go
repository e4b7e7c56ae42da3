package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// longListLength needs several pages, and exceeds what an ingress prefetches.
const longListLength = token.MaxGrantedServices + 500

// addListedServices lets the client dial count more services, whose numbers start at first.
func (s *script) addListedServices(first, count int) {
	transaction := store.Put(newPolicy("listed", apiv1.Action_ACTION_DIAL, &apiv1.Selector{Names: []string{s.client.name}}, selectAny("listed")))
	for number := first; number < first+count; number++ {
		address := fmt.Sprintf("%060d.%060d.example", number, number)
		transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Service{Name: fmt.Sprint("listed-", number), Attributes: []string{"listed"}, Addresses: []string{address}}))
	}
	s.commit(transaction)
}

// listWatch follows the client's list, and the lookups between routers and controllers.
type listWatch struct {
	*script
	lengths []int
	// byteCount has both directions. firstPageCount counts the pages that start from nothing.
	byteCount, firstPageCount int
}

func (s *script) watchList() *listWatch {
	w := &listWatch{script: s}
	for _, sender := range s.listProcesses(func(p *process) bool { return isRouter(p) || isController(p) }) {
		sender.filter = w.observeLookup
	}
	s.client.runStep(func(now clock.Instant) {
		s.client.machine.Watch(now, func(list *session.ServiceList) {
			if list.Statement != nil {
				w.lengths = append(w.lengths, len(list.Services))
			}
		})
	})
	return w
}

func (w *listWatch) observeLookup(conn *connection, sent frame) {
	request, reply, page := new(wirev1.RouterMessage), new(wirev1.ControllerMessage), new(wirev1.ViewPage)
	switch {
	case isController(conn.peer.owner) && request.UnmarshalVT(sent.payload) == nil && request.GetLookup().GetPosition() != nil:
		w.byteCount += len(sent.payload)
	case isController(conn.owner) && reply.UnmarshalVT(sent.payload) == nil && len(reply.GetLookup().GetPage()) > 0:
		w.byteCount += len(sent.payload)
		if check(page.UnmarshalVT(reply.GetLookup().Page)); page.Base == nil {
			w.firstPageCount++
		}
	}
	conn.queue(sent)
}

// expectList requires that the next list has addedCount services beside the usual ones.
func (w *listWatch) expectList(addedCount int) {
	w.t.Helper()
	w.waitUntil("the watcher has a list", 30*time.Second, func() bool { return len(w.lengths) > 0 })
	if expected := len(serviceNames) + addedCount; len(w.lengths) != 1 || w.lengths[0] != expected {
		w.t.Fatalf("lengths=%v, expected one list of %d", w.lengths, expected)
	}
	w.lengths = nil
}

func TestNewServiceCostsWatcherUnderOneKilobyte(t *testing.T) {
	s := newScript(t)
	s.addListedServices(0, longListLength)
	s.runFor(5 * time.Second)
	watch := s.watchList()
	watch.expectList(longListLength)
	watch.byteCount = 0
	s.addListedServices(longListLength, 1)
	if watch.expectList(longListLength + 1); watch.byteCount == 0 || watch.byteCount > 1000 {
		t.Errorf("byte_count=%d, expected 1 to 1000", watch.byteCount)
	}
}

// Each controller in turn is the only one that the routers reach, so two of them have not seen the client's token.
func TestAnyControllerContinuesList(t *testing.T) {
	s := newScript(t)
	s.addListedServices(0, longListLength)
	s.runFor(time.Second)
	watch := s.watchList()
	watch.expectList(longListLength)
	watch.firstPageCount = 0
	for index, reached := range s.controllers {
		heal := s.cut(s.listProcesses(isRouter), s.listProcesses(func(p *process) bool { return isController(p) && p != reached.process }), false)
		s.runFor(10 * time.Second)
		s.addListedServices(longListLength+index, 1)
		watch.expectList(longListLength + index + 1)
		heal()
		s.runFor(10 * time.Second)
	}
	if watch.firstPageCount > 0 {
		t.Errorf("first_page_count=%d, expected only deltas", watch.firstPageCount)
	}
}

func TestListStartsAgainAfterItsSignerIsRevoked(t *testing.T) {
	s := newScript(t)
	s.addListedServices(0, 1)
	s.runFor(time.Second)
	watch := s.watchList()
	watch.expectList(1)
	s.commitSigningKeys(2)
	s.runFor(time.Minute)
	watch.firstPageCount = 0
	s.addListedServices(1, 1)
	if watch.expectList(2); watch.firstPageCount != 1 {
		t.Errorf("first_page_count=%d, expected 1", watch.firstPageCount)
	}
}

func TestUsedServiceBeyondPrefetchWorksWithNoController(t *testing.T) {
	s := newScript(t)
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, s.getDialPermission().String()))
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}.String()))
	s.commit(newDeletion(apiv1.Kind_KIND_SERVICE, "alpha"))
	s.addListedServices(0, longListLength)
	s.createService("alpha")
	s.runFor(rebindBound)
	s.expectRequest(time.Second)
	// The restart loses the grant that came with that dial.
	s.client.crash(stateExited)
	s.client.restart()
	s.client.runStep(func(now clock.Instant) { s.client.machine.Connect(now, check) })
	s.runFor(3 * time.Second)
	s.crashControllers()
	s.runFor(5 * time.Second)
	s.expectRequest(3 * time.Second)
}
