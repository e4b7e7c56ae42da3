package bootstrap

import (
	"errors"
	"io"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/conversion"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
)

// Convert runs conversion.Convert on a stopped controller's data directory. backup may be nil.
func Convert(config nodeconfig.Controller, backup io.Reader, options conversion.Options) (report *conversion.Report, err error) {
	err = useHistory(config, func(history *consensus.History, clusterID string) error {
		if backup != nil {
			served := store.New()
			info, err := loadBackup(backup, served)
			if err != nil {
				return err
			}
			if info.ClusterID != clusterID {
				return apierror.New(apierror.InvalidArgument,
					"the backup is of cluster_id=%s, but the credentials of cluster_id=%s", info.ClusterID, clusterID)
			}
			options.Backup = &conversion.Backup{Index: info.Index, StateHash: served.StateHash()}
		}
		report, err = conversion.Convert(history, options)
		return err
	})
	return report, err
}

// JoinConversion runs conversion.Join on a stopped controller's data directory.
func JoinConversion(config nodeconfig.Controller, options conversion.JoinOptions) error {
	return useHistory(config, func(history *consensus.History, _ string) error { return conversion.Join(history, options) })
}

func useHistory(config nodeconfig.Controller, use func(history *consensus.History, clusterID string) error) error {
	credentials, err := pki.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return err
	}
	history, err := consensus.OpenHistory(nil, config.DataDirectory, credentials)
	if err != nil {
		return err
	}
	return errors.Join(use(history, credentials.ClusterID), history.Close())
}
