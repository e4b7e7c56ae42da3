package bootstrap

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// VerifyBackup reads a whole backup and checks that it restores.
func VerifyBackup(backup io.Reader) (consensus.BackupInfo, error) {
	_, snapshot, err := block.ReadBackupSections(backup)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	return consensus.VerifyBackup(snapshot, store.New())
}

// Restore fills the empty data directory of a stopped controller from backup, and
// starts a cluster epoch above both the backup's and lastEpoch.
func Restore(config nodeconfig.Controller, backup io.Reader, lastEpoch uint64) (consensus.BackupInfo, error) {
	credentials, err := pki.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	blocks, snapshot, err := block.ReadBackupSections(backup)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	info, err := consensus.Restore(consensus.RestoreOptions{
		DataDirectory: config.DataDirectory, Credentials: credentials, StateMachine: store.New(), Backup: snapshot, LastEpoch: lastEpoch,
	})
	if err != nil {
		return info, err
	}
	if err := block.Restore(vfs.Default, config.DataDirectory, blocks); err != nil {
		return info, fmt.Errorf("restore the pending blocks: %w; empty %s and repeat the restore", err, config.DataDirectory)
	}
	return info, nil
}
