package bootstrap

import (
	"io"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/pki"
)

// VerifyBackup reads a whole backup and checks that it restores.
func VerifyBackup(backup io.Reader) (consensus.BackupInfo, error) {
	return consensus.VerifyBackup(backup, store.New())
}

// Restore fills the empty data directory of a stopped controller from backup, and
// starts a cluster epoch above both the backup's and lastEpoch.
func Restore(config nodeconfig.Controller, backup io.Reader, lastEpoch uint64) (consensus.BackupInfo, error) {
	credentials, err := pki.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return consensus.BackupInfo{}, err
	}
	return consensus.Restore(consensus.RestoreOptions{
		DataDirectory: config.DataDirectory, Credentials: credentials, StateMachine: store.New(), Backup: backup, LastEpoch: lastEpoch,
	})
}
