package controller_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// appendDroppedWrite leaves the log as v0.4.0 would after it dropped service "payroll" at a restart, and then created laterServices.
func appendDroppedWrite(t *testing.T, dataDirectory string, laterServices ...proto.Message) {
	appendDroppedObject(t, dataDirectory, &apiv1.Service{Name: "payroll"}, laterServices...)
}

func appendDroppedObject(t *testing.T, dataDirectory string, dropped proto.Message, laterObjects ...proto.Message) {
	directory := must(storage.Open(vfs.Default, dataDirectory))
	defer directory.Close()
	state := must(directory.ReadLog())
	state.Base.HasDeterministicOutcomes = false
	emptyIndex := state.Base.Index + uint64(len(state.Entries)) + 1
	conditional := store.Put(dropped)
	conditional.ExpectedIndex = emptyIndex
	state.Entries = append(state.Entries, &peerv1.Entry{Index: emptyIndex, Term: state.HardState.Term})
	for offset, transaction := range []*apiv1.Transaction{conditional, store.Put(laterObjects...)} {
		proposal := &peerv1.Proposal{RequestId: store.ObjectName(transaction.Puts[0]), Command: store.EncodeValidCommand(transaction)}
		state.HardState.Commit = emptyIndex + 1 + uint64(offset)
		state.Entries = append(state.Entries, &peerv1.Entry{Index: state.HardState.Commit, Term: state.HardState.Term, Data: must(proposal.MarshalVT())})
	}
	if err := directory.WriteBatch(state); err != nil {
		t.Fatal(err)
	}
}

func TestUpgradeRecreatesServicesWhoseIDsChanged(t *testing.T) {
	t.Parallel()
	c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 2})}
	for index := range c.Controllers {
		appendDroppedWrite(t, c.LoadConfig(index).DataDirectory, &apiv1.Service{Name: "wms"})
	}
	// Each start rewrites the log, and has no quorum to commit anything.
	for index := range c.Controllers {
		c.StartController(index, controller.Options{})
		c.StopControllers(index)
	}
	c.StartControllers()
	c.WaitUntil("no service has an ID that v0.4.0 or the replay assigned", func() bool {
		listed, err := c.Admin.List(t.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, Linearizable: true})
		return err == nil && len(listed.Objects) == 2 && listed.Objects[0].GetService().Id > 2 && listed.Objects[1].GetService().Id > 2
	})
}

func TestClientWritesCannotStarveTheReassignmentOfServiceIDs(t *testing.T) {
	t.Parallel()
	c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 2})}
	var services []proto.Message
	for index := range 24 {
		services = append(services, &apiv1.Service{Name: fmt.Sprint("later-", index)})
	}
	for index := range c.Controllers {
		appendDroppedWrite(t, c.LoadConfig(index).DataDirectory, services...)
	}
	c.StartController(0, controller.Options{})
	if warning := c.Controllers[0].Status().DoubtWarning; !strings.Contains(warning, "serves no router") {
		t.Errorf("warning = %q, expected one about the reassignment", warning)
	}
	c.StartController(1, controller.Options{})

	var written *apiv1.ApplyResponse
	c.WaitUntil("a write is acknowledged", func() bool {
		var err error
		written, err = c.Admin.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Identity{Name: "concurrent"})})
		return err == nil
	})
	listed := testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, MinIndex: written.Index})
	})
	for _, object := range listed.Objects {
		if service := object.GetService(); int(service.Id) <= len(services)+1 {
			t.Fatalf("service %q still has id=%d after a client's write at index=%d", service.Name, service.Id, written.Index)
		}
	}
}
