package controllers

import (
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestNewClusterEpochJudgesACommittedBlockAgain(t *testing.T) {
	const committedID, liftedID = 7, 8
	w := newWorld(t)
	list := &wirev1.BlockList{Index: 10, Blocks: []*wirev1.RelayedBlock{{IdentityId: committedID, SignedBlock: []byte{1}}, {IdentityId: liftedID, SignedBlock: []byte{2}}}}
	setVerdict := func(verdict *wirev1.BlockList) {
		for _, controller := range w.controllers {
			controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
				return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: verdict}}
			}
		}
	}
	survivor := w.controllers[2]
	survivor.status.Feed = newSourceAt(10).NewNotice(0, 1000)
	w.runFor(time.Second)
	setVerdict(&wirev1.BlockList{Index: 11, Denials: []*wirev1.Denial{{IdentityId: committedID}}})
	survivor.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
	if w.runFor(time.Second); w.pool.IsBlocked(committedID) {
		t.Fatal("the block is pending after its commit")
	}

	setVerdict(list)
	survivor.status.ClusterEpoch = &wirev1.ClusterEpoch{Number: 1, Id: make([]byte, 16)}
	survivor.sendStatus()
	if isCommittedBlocked, isLiftedBlocked := w.pool.IsBlocked(committedID), w.pool.IsBlocked(liftedID); !isCommittedBlocked || isLiftedBlocked {
		t.Errorf("committed_is_blocked=%t lifted_is_blocked=%t, expected only the first", isCommittedBlocked, isLiftedBlocked)
	}
	setVerdict(&wirev1.BlockList{Index: 1 << 40})
	survivor.status.Index = 1 << 40
	if w.runFor(2 * time.Second); w.pool.IsBlocked(committedID) {
		t.Error("the block is pending after the new epoch has settled it")
	}
}
