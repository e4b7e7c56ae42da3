//go:build unix

package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

const rootUserID = 0

func getOwner(info fs.FileInfo) (userID, groupID int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// copyAccess gives file the given mode, and the owner and group of the file at
// modelPath if that exists. A model that is shared with its group only stays so.
func copyAccess(file *os.File, modelPath string, mode fs.FileMode) error {
	model, err := os.Stat(modelPath)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Chmod(mode)
	} else if err != nil {
		return err
	}
	created, err := file.Stat()
	if err != nil {
		return err
	}
	userID, groupID := getOwner(model)
	createdUserID, createdGroupID := getOwner(created)
	if userID != createdUserID {
		// Root keeps its access under any owner.
		if err := file.Chown(userID, -1); err != nil && userID != rootUserID {
			return fmt.Errorf("keep owner uid=%d of %s: %w", userID, modelPath, err)
		}
	}
	hasSameGroup := groupID == createdGroupID || file.Chown(-1, groupID) == nil
	if hasSameGroup && model.Mode()&otherPermissions == 0 {
		mode |= model.Mode() & groupPermissions
	}
	return file.Chmod(mode)
}

// checkLinkOwners keeps a user's link from directing a write by root to another user's file or directory.
func checkLinkOwners(links []fs.FileInfo, targetPath string) error {
	if len(links) == 0 || os.Geteuid() != rootUserID {
		return nil
	}
	target, err := os.Stat(targetPath)
	if err != nil {
		return err
	}
	targetUserID, _ := getOwner(target)
	for _, link := range links {
		if userID, _ := getOwner(link); userID != rootUserID && userID != targetUserID {
			return fmt.Errorf("symbolic link %s has owner uid=%d, but its target %s has uid=%d", link.Name(), userID, targetPath, targetUserID)
		}
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil // A write-only directory cannot be opened.
	} else if err != nil {
		return err
	}
	defer directory.Close()
	// Some network and FUSE file systems cannot sync a directory.
	if err := directory.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
