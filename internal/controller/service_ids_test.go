package controller_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// appendDroppedWrite leaves the log as v0.4.0 would after it dropped service "payroll" at a restart, and then created "wms".
func appendDroppedWrite(t *testing.T, dataDirectory string) {
	directory := must(storage.Open(vfs.Default, dataDirectory))
	defer directory.Close()
	state := must(directory.ReadLog())
	state.Base.HasDeterministicOutcomes = false
	emptyIndex := state.Base.Index + uint64(len(state.Entries)) + 1
	conditional := store.Put(&apiv1.Service{Name: "payroll"})
	conditional.ExpectedIndex = emptyIndex
	state.Entries = append(state.Entries, &peerv1.Entry{Index: emptyIndex, Term: state.HardState.Term})
	for offset, transaction := range []*apiv1.Transaction{conditional, store.Put(&apiv1.Service{Name: "wms"})} {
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
		appendDroppedWrite(t, c.LoadConfig(index).DataDirectory)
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
