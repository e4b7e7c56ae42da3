package controllers

import (
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (w *world) setVerdict(verdict *wirev1.BlockList) {
	for _, controller := range w.controllers {
		controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
			return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: verdict}}
		}
	}
}

func TestReopenedBlockCoversANamesakeOnlyAfterItsJudgment(t *testing.T) {
	const deletedID, replacementID = 7, 9
	w := newWorld(t)
	list := &wirev1.BlockList{Index: 10, Blocks: []*wirev1.RelayedBlock{{IdentityId: deletedID, Name: "dev", LastIdentityId: deletedID, SignedBlock: []byte{1}}}}
	survivor := w.controllers[2]
	survivor.status.Feed = newSourceAt(10).NewNotice(0, 1000)
	w.runFor(time.Second)
	w.setVerdict(&wirev1.BlockList{Index: 11, Denials: []*wirev1.Denial{{IdentityId: deletedID}}})
	survivor.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
	w.runFor(time.Second)
	w.pool.AddIdentity(0, replacementID, "dev")

	w.setVerdict(list)
	survivor.status.ClusterEpoch = &wirev1.ClusterEpoch{Number: 1, Id: make([]byte, 16)}
	if survivor.sendStatus(); !w.pool.IsBlocked(deletedID) || w.pool.IsBlocked(replacementID) {
		t.Error("expected that the reopened block covers only the deleted identity")
	}
	if w.runFor(2 * time.Second); !w.pool.IsBlocked(replacementID) {
		t.Error("the block does not cover the name after a controller has called it pending")
	}
}

func TestNewClusterEpochJudgesACommittedBlockAgain(t *testing.T) {
	const committedID, liftedID = 7, 8
	w := newWorld(t)
	list := &wirev1.BlockList{Index: 10, Blocks: []*wirev1.RelayedBlock{{IdentityId: committedID, SignedBlock: []byte{1}}, {IdentityId: liftedID, SignedBlock: []byte{2}}}}
	survivor := w.controllers[2]
	survivor.status.Feed = newSourceAt(10).NewNotice(0, 1000)
	w.runFor(time.Second)
	w.setVerdict(&wirev1.BlockList{Index: 11, Denials: []*wirev1.Denial{{IdentityId: committedID}}})
	survivor.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
	if w.runFor(time.Second); w.pool.IsBlocked(committedID) {
		t.Fatal("the block is pending after its commit")
	}

	w.setVerdict(list)
	survivor.status.ClusterEpoch = &wirev1.ClusterEpoch{Number: 1, Id: make([]byte, 16)}
	survivor.sendStatus()
	if isCommittedBlocked, isLiftedBlocked := w.pool.IsBlocked(committedID), w.pool.IsBlocked(liftedID); !isCommittedBlocked || isLiftedBlocked {
		t.Errorf("committed_is_blocked=%t lifted_is_blocked=%t, expected only the first", isCommittedBlocked, isLiftedBlocked)
	}
	w.setVerdict(&wirev1.BlockList{Index: 1 << 40})
	survivor.status.Index = 1 << 40
	if w.runFor(2 * time.Second); w.pool.IsBlocked(committedID) {
		t.Error("the block is pending after the new epoch has settled it")
	}
}
