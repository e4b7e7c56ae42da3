package bootstrap

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// VerifyBackup reads a whole backup and checks that it restores.
func VerifyBackup(backup io.Reader) (consensus.BackupInfo, error) {
	return loadBackup(backup, store.New())
}

func loadBackup(backup io.Reader, target *store.Store) (consensus.BackupInfo, error) {
	_, snapshot, err := block.ReadBackupSections(backup)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	return consensus.VerifyBackup(snapshot, target)
}

// Restore fills the empty data directory of a stopped controller from backup, and
// starts a cluster epoch above the backup's, the one that its credentials file records, and lastEpoch.
func Restore(config nodeconfig.Controller, backup io.Reader, lastEpoch uint64) (consensus.BackupInfo, error) {
	credentials, err := pki.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	blocks, snapshot, err := block.ReadBackupSections(backup)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	restored := store.New()
	return consensus.Restore(consensus.RestoreOptions{
		DataDirectory: config.DataDirectory, Credentials: credentials, StateMachine: restored, Backup: snapshot, LastEpoch: lastEpoch,
		// The blocks precede the log, whose write completes the restore.
		Prepare: func(draft *consensus.EpochDraft) error {
			epoch := draft.Epoch()
			if maxEpoch := restored.Current().ComputeMaxEpoch(); epoch == lastEpoch+1 && epoch > maxEpoch {
				return apierror.New(apierror.InvalidArgument, "last_epoch=%d must be less than %d, because each epoch uses up identity IDs: pass the epoch that `cluster status` last showed", lastEpoch, maxEpoch)
			}
			if err := block.Restore(vfs.Default, config.DataDirectory, blocks); err != nil {
				return fmt.Errorf("restore the pending blocks: %w", err)
			}
			if err := recordEpoch(config.CredentialsFile, credentials, draft); err != nil {
				return fmt.Errorf("record cluster_epoch=%d in the credentials file: %w", epoch, err)
			}
			if restored.Current().ActiveRevision() >= store.MinRevision {
				return nil
			}
			// A backup is a served state, so its conversion needs no replay.
			return draft.Append(store.EncodeValidCommand(store.BuildActivation()))
		},
	})
}

// recordEpoch keeps a later restore from starting the epoch of draft again, which routers can learn as soon as the controller starts.
func recordEpoch(path string, credentials *pki.Credentials, draft *consensus.EpochDraft) error {
	if atomicfile.CheckWritable(path) != nil {
		return nil //nolint:nilerr // With a read-only file, the operator names the last epoch.
	}
	recorded := *credentials
	recorded.RaftMembership = draft.DescribeMembership()
	return recorded.Save(path)
}
