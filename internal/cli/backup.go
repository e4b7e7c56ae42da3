package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

func (a *application) newBackupCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "backup --out FILE", Short: "Save and verify the committed configuration, with or without quorum", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			info, err := saveBackup(ctx, api, path)
			if err != nil {
				return err
			}
			return a.printBackupInfo("Saved and verified", path, info)
		}),
	}
	addRequiredString(command, &path, "out", "backup `FILE` to write")
	command.AddCommand(&cobra.Command{
		Use: "verify FILE", Short: "Check offline that a backup restores", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return a.processBackup("Verified", arguments[0], bootstrap.VerifyBackup)
		},
	})
	return command
}

// saveBackup replaces the file at path only with a backup that it has read back and verified.
func saveBackup(ctx context.Context, api *apiclient.Client, path string) (info consensus.BackupInfo, err error) {
	file, err := atomicfile.Create(path, atomicfile.Private)
	if err != nil {
		return info, asUsageError(err)
	}
	defer file.Discard()
	if err := api.Backup(ctx, file); err != nil {
		return info, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return info, err
	}
	if info, err = bootstrap.VerifyBackup(file); err != nil {
		return info, err
	}
	api.ObserveIndex(info.Index)
	return info, file.Commit()
}

func (a *application) newRestoreCommand() *cobra.Command {
	var (
		configFile, path string
		lastEpoch        uint64
		confirmed        bool
	)
	command := &cobra.Command{
		Use: "restore -f FILE --config FILE --confirm", Short: "Rebuild a stopped controller from a backup, as the only voter of a new epoch", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !confirmed {
				return newUsageError("a restore loses every write after the backup: pass --confirm to attest that all controllers are off")
			}
			config, err := nodeconfig.LoadController(configFile)
			if err != nil {
				return err
			}
			if _, err := os.Stat(config.CredentialsFile); err == nil && !command.Flags().Changed("last-epoch") {
				if err := atomicfile.CheckWritable(config.CredentialsFile); err != nil {
					return newUsageError("a read-only credentials file records no cluster epoch: pass --last-epoch, which is 0 before the first recovery or restore (%v)", err)
				}
			}
			return a.processBackup("Restored from", path, func(backup io.Reader) (consensus.BackupInfo, error) {
				return bootstrap.Restore(config, backup, lastEpoch)
			})
		},
	}
	command.Flags().StringVarP(&path, "file", "f", "", "backup `FILE`, or - for standard input")
	_ = command.MarkFlagRequired("file")
	addRequiredString(command, &configFile, "config", "config `FILE` of a controller whose data directory is empty")
	command.Flags().Uint64Var(&lastEpoch, "last-epoch", 0, "the greatest cluster `EPOCH` so far, if a recovery or restore followed the backup")
	command.Flags().BoolVar(&confirmed, "confirm", false, "attest that all controllers are off, and restore")
	return command
}

func (a *application) processBackup(action, path string, process func(io.Reader) (consensus.BackupInfo, error)) error {
	file, err := a.openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := process(file)
	if err != nil {
		return fmt.Errorf("%s: %w", describeInput(path), err)
	}
	return a.printBackupInfo(action, path, info)
}

func (a *application) printBackupInfo(action, path string, info consensus.BackupInfo) error {
	document := struct {
		File      string `json:"file"`
		ClusterID string `json:"cluster_id"`
		Index     uint64 `json:"index"`
		// TimeMs is the cluster time of the last write, or 0 if there was none.
		TimeMs int64 `json:"time_ms"`
	}{File: path, ClusterID: info.ClusterID, Index: info.Index}
	lastWrite := "no write since the cluster was created"
	if !info.Time.IsZero() {
		document.TimeMs = info.Time.UnixMilli()
		lastWrite = "last write at " + formatTime(document.TimeMs)
	}
	return a.writeSummary(document, "%s %s: cluster %s at index %d, %s.", action, describeInput(path), info.ClusterID, info.Index, lastWrite)
}
