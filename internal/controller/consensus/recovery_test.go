package consensus

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// rejoinAfterFence starts member on its old disk, requires that it is fenced, and starts it again on an empty one.
func rejoinAfterFence(t *testing.T, member *testMember) {
	member.start()
	waitUntil(t, member.object.Name+" is fenced", func() bool { return errors.Is(member.node().Err(), ErrFenced) })
	member.crash()
	requireError(t, member.tryStart(), ErrFenced)
	member.disk = vfs.NewCrashableMem()
	member.start()
}

func TestForcedRecoveryAndReturnToFiveMembers(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, fiveRegions...)
	ahead, coordinator, survivors := cluster.members[3], cluster.members[4], []string{"c4", "c5"}
	_, err := coordinator.node().Recover(t.Context(), RecoveryOptions{Survivors: survivors})
	requireError(t, err, apierror.Conflict)
	_, err = coordinator.node().Recover(t.Context(), RecoveryOptions{Survivors: []string{"c5", "c9"}})
	requireError(t, err, apierror.InvalidArgument)

	coordinator.crash()
	last := cluster.writeIdentities(ahead, 5)
	for _, member := range cluster.members[:3] {
		member.crash()
	}
	coordinator.start()
	for _, dryRun := range []bool{true, false} {
		if epoch := coordinator.node().Status().Epoch; epoch != 0 {
			t.Fatalf("epoch = %d before the recovery", epoch)
		}
		report, err := coordinator.node().Recover(t.Context(), RecoveryOptions{Survivors: survivors, DryRun: dryRun})
		requireNoError(t, err)
		if report.Index != 1<<40 || report.LastWrite.Index != last.Index || report.LastWrite.RequestID != "device-4" ||
			!slices.Equal(report.Excluded, []string{"c1", "c2", "c3"}) {
			t.Errorf("dryRun=%t: report = %+v, expected device-4 at index=%d", dryRun, report, last.Index)
		}
	}
	requireNoError(t, coordinator.checkLogin())
	if result := cluster.writeIdentities(coordinator, 1); result.Index <= 1<<40 {
		t.Errorf("index = %d, expected more than 1<<40", result.Index)
	}
	cluster.waitForVoters(ahead, coordinator)

	for _, member := range cluster.members[:3] {
		rejoinAfterFence(t, member)
	}
	cluster.waitForVoters(cluster.members...)
	coordinator.crash()
	cluster.writeIdentities(cluster.members[0], 1)
	coordinator.start()
	cluster.checkAcknowledged(cluster.members...)
}

func TestBackupWithoutQuorumAndRestore(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "west")
	source, restored := cluster.members[0], cluster.members[1]
	last := cluster.writeIdentities(source, 5)
	restored.crash()
	var backup bytes.Buffer
	info, err := source.node().Backup(t.Context(), &backup)
	requireNoError(t, err)
	source.crash()
	if verified, err := VerifyBackup(bytes.NewReader(backup.Bytes()), store.New()); err != nil || verified != info || info.Index < last.Index {
		t.Fatalf("VerifyBackup = %+v, %v, expected %+v at index=%d or later", verified, err, info, last.Index)
	}

	restore := func(content []byte) error {
		_, err := Restore(RestoreOptions{
			DataDirectory: testDirectory, Credentials: restored.credentials, StateMachine: store.New(),
			Backup: bytes.NewReader(content), FS: restored.disk,
		})
		return err
	}
	requireError(t, restore(backup.Bytes()), apierror.Conflict)
	restored.disk = vfs.NewCrashableMem()
	requireError(t, restore(backup.Bytes()[:backup.Len()-1]), replica.ErrCorruptSnapshot)
	requireNoError(t, restore(backup.Bytes()))
	restored.disk = restored.copyDisk()
	restored.start()
	if result := cluster.writeIdentities(restored, 1); result.Index <= 1<<40 {
		t.Errorf("index = %d, expected more than 1<<40", result.Index)
	}
	rejoinAfterFence(t, source)
	cluster.waitForVoters(cluster.members...)
	cluster.checkAcknowledged(cluster.members...)
}

func TestStartRefusesCorruptFiles(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, func(member *testMember) { member.checkpointSize = 1 << 20 }, "east")
	member := cluster.members[0]
	cluster.writeIdentities(member, 10)
	member.crash()
	intact := member.disk
	names, err := intact.List(testDirectory)
	requireNoError(t, err)
	for prefix, expected := range map[string]error{"raft.log": storage.ErrCorruptLog, "snapshot-": replica.ErrCorruptSnapshot} {
		member.disk = intact
		member.disk = member.copyDisk()
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })]
		file, err := member.disk.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		requireNoError(t, err)
		_, err = file.WriteAt([]byte{^content[len(content)/2]}, int64(len(content)/2))
		requireNoError(t, errors.Join(err, file.Close()))
		requireError(t, member.tryStart(), expected)
	}
}
