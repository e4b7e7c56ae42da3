package controllers

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// FormerStateSuffix ends the names of the files that ArchiveForeignState has renamed.
const FormerStateSuffix = ".former"

func isForeignState(saved *wirev1.RouterState, credentials *pki.Credentials) bool {
	return saved.ClusterId != credentials.ClusterID || saved.RouterId != credentials.ID
}

// ArchiveForeignState renames the files in directory if they belong to another router than credentials, which LoadStateStore would refuse.
func ArchiveForeignState(directory string, credentials *pki.Credentials) (isArchived bool, _ error) {
	saved := &wirev1.RouterState{}
	if err := readMessageFile(filepath.Join(directory, stateFileName), saved); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || !isForeignState(saved, credentials) {
		return false, err
	}
	// The state is last, so that a repeat after a crash finds the others.
	for _, name := range []string{feedFileName + lossFileSuffix, feedFileName, stateFileName} {
		path := filepath.Join(directory, name)
		if err := os.Rename(path, path+FormerStateSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return true, nil
}
