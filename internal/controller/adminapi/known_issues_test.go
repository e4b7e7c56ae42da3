package adminapi

import (
	"bytes"
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const lateRequestID = "late"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// watchLateWrite returns the LateWrites of a controller that has answered lateRequestID with OUTCOME_UNKNOWN.
func watchLateWrite(t *testing.T, path string, configuration *store.Store) *LateWrites {
	writes, err := LoadLateWrites(path, configuration)
	requireNoError(t, err)
	writes.add(configuration.WatchRequest(store.ComputeRequestTag(lateRequestID), maxAuditedTargets), "admin", lateRequestID, &apiv1.Transaction{})
	return writes
}

func applyLateWrite(t *testing.T, configuration *store.Store) {
	transaction := store.Put(&apiv1.Service{Name: "wms"})
	transaction.RequestTag = store.ComputeRequestTag(lateRequestID)
	command, err := store.EncodeCommand(transaction)
	requireNoError(t, err)
	_, err = configuration.Apply(1, time.UnixMilli(1), command)
	requireNoError(t, err)
	configuration.Publish(1)
}

// hasListOfChanges reports whether recordLateWrite would receive the changes of a write.
func hasListOfChanges(writes *LateWrites) bool {
	pending := writes.listPending()
	return len(pending) == 1 && len(pending[0].watch.Applied()) == 1 && len((<-pending[0].watch.Applied()).Result.Changes) > 0
}

// See journal/bugs/write-event-named-request.md.
func TestKnownIssueLateWriteInSnapshotGetsNoListOfChanges(t *testing.T) {
	leader, follower := store.New(), store.New()
	leaderWrites := watchLateWrite(t, filepath.Join(t.TempDir(), "late-writes"), leader)
	followerWrites := watchLateWrite(t, filepath.Join(t.TempDir(), "late-writes"), follower)
	if applyLateWrite(t, leader); !hasListOfChanges(leaderWrites) {
		t.Fatal("a write that applies from the log has no list of changes")
	}
	var snapshot bytes.Buffer
	requireNoError(t, leader.Capture()(&snapshot))
	requireNoError(t, follower.Restore(&snapshot))
	follower.Publish(1)
	if follower.Current().ServiceByName("wms") == nil {
		t.Fatal("the snapshot lacks the write")
	}
	if hasListOfChanges(followerWrites) {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a write of unknown outcome that arrives in a snapshot has no list of changes")
}

// See journal/bugs/write-event-named-request.md.
func TestKnownIssueLateWriteAfterCrashWithFailedDiskGetsNoListOfChanges(t *testing.T) {
	hasListAfterRestart := func(path string) bool {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		watchLateWrite(t, path, store.New()).SaveChanges(ended, slog.New(slog.DiscardHandler))
		restarted := store.New()
		writes, err := LoadLateWrites(path, restarted)
		requireNoError(t, err)
		applyLateWrite(t, restarted)
		return hasListOfChanges(writes)
	}
	if !hasListAfterRestart(filepath.Join(t.TempDir(), "late-writes")) {
		t.Fatal("a saved write has no list of changes after a restart")
	}
	// The missing directory makes the save fail.
	if hasListAfterRestart(filepath.Join(t.TempDir(), "absent", "late-writes")) {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a write of unknown outcome that was not saved has no list of changes after a restart")
}
