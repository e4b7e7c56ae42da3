// Package atomicfile replaces files so that a crash leaves the old or the new
// content. A replacement keeps the file's owner and any symbolic link to it.
//
// It renames a temporary file over the old one. Where that is impossible, as at a mount point, it overwrites
// the file behind a redo record, so whatever Write saves must be loaded with Read.
package atomicfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// Private is the mode of a file that holds keys or configuration.
	Private fs.FileMode = 0o600
	// Public is the mode of a file that any user may read.
	Public fs.FileMode = 0o644

	groupPermissions fs.FileMode = 0o070
	otherPermissions fs.FileMode = 0o007
	maxLinkCount                 = 40
	maxReadCount                 = 100

	// pendingSuffix names the newer content of a companion that could not be replaced.
	pendingSuffix = ".new"
	// inUseTimeout outlasts another reader or a virus scanner.
	inUseTimeout       = 2 * time.Second
	maxInUseRetryDelay = 10 * time.Millisecond
)

// File is a temporary file that replaces its destination on Commit.
type File struct {
	*os.File
	// destination is not a symbolic link.
	destination string
}

// Write replaces the file at path with content.
func Write(path string, content []byte, mode fs.FileMode) error {
	return writeLike(path, path, content, mode)
}

// Read returns the content of a file that another process may be replacing, or whose replacement was interrupted.
func Read(path string) ([]byte, error) {
	stored, err := readFile(path)
	if info, statError := os.Stat(path); statError != nil || !info.Mode().IsRegular() {
		// A pipe cannot be read twice.
		return stored, err
	}
	// One read may mix the steps of an overwrite. Two equal ones show a state that the file had.
	for attemptCount := 1; err == nil && attemptCount < maxReadCount; attemptCount++ {
		previous := stored
		if stored, err = readFile(path); bytes.Equal(stored, previous) {
			break
		}
	}
	return recoverContent(stored), err
}

func readFile(path string) (content []byte, err error) {
	err = retryWhileInUse(func() (err error) {
		content, err = os.ReadFile(path)
		return err
	})
	return content, err
}

// CheckWritable returns an error if Write cannot replace the file at path, whatever the free space. It leaves the file unchanged.
func CheckWritable(path string) error {
	if destination, err := resolveLinks(path); err == nil {
		if err := checkOverwritable(destination); err == nil {
			return nil
		} else if isMountPoint(destination) {
			return fmt.Errorf("write %s: %w", path, err)
		}
	}
	probe, err := createLike(path, path, Private)
	if err == nil {
		probe.Discard()
	}
	return err
}

// WriteCompanion is Write for a private file that takes the owner of the file at primaryPath.
// The caller must exclude other writers, and use ReadCompanion and RemoveCompanion.
//
// Windows replaces no file that a program has open, and a companion may hold the only valid refresh
// token. The content then stays beside the file, until a later call succeeds in replacing it.
func WriteCompanion(path, primaryPath string, content []byte) error {
	_, pendingError := os.Lstat(path + pendingSuffix)
	if pendingError != nil {
		if err := writeLike(path, primaryPath, content, Private); !isInUse(err) {
			return err
		}
	}
	if err := writeLike(path+pendingSuffix, primaryPath, content, Private); err != nil {
		return err
	}
	if destination, err := resolveLinks(path); err == nil {
		_ = os.Rename(path+pendingSuffix, destination)
	}
	return nil
}

// ReadCompanion returns the content of the last WriteCompanion.
func ReadCompanion(path string) ([]byte, error) {
	if content, err := Read(path + pendingSuffix); !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	return Read(path)
}

// RemoveCompanion succeeds if the file does not exist. It empties a file that cannot be removed, such as a mount point.
func RemoveCompanion(path string) error {
	for _, name := range []string{path, path + pendingSuffix} {
		err := retryWhileInUse(func() error { return os.Remove(name) })
		if isRenameImpossible(err) {
			err = overwrite(name, nil, Private)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func retryWhileInUse(operation func() error) error {
	for deadline := time.Now().Add(inUseTimeout); ; time.Sleep(rand.N(maxInUseRetryDelay)) {
		if err := operation(); !isInUse(err) || time.Now().After(deadline) {
			return err
		}
	}
}

// CreateCompanion creates an empty file with the owner of the file at
// primaryPath, unless path exists. It suits a lock file, which must never be replaced.
func CreateCompanion(path, primaryPath string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, Private)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(copyAccess(file, primaryPath, Private), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// Create starts a replacement of the file at path. The caller must call Discard. It refuses
// a mount point, because a file that is written as a stream is not loaded with Read.
func Create(path string, mode fs.FileMode) (*File, error) {
	if isMountPoint(path) {
		return nil, fmt.Errorf("write %s: a mount point cannot be replaced safely; mount its directory instead", path)
	}
	return createLike(path, path, mode)
}

// Commit syncs the content, renames it over the destination and syncs the directory.
func (f *File) Commit() error {
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := retryWhileInUse(func() error { return os.Rename(f.Name(), f.destination) }); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(f.destination))
}

// Discard removes the temporary file. It has no effect after Commit.
func (f *File) Discard() {
	_ = f.Close()
	_ = os.Remove(f.Name())
}

// IsTemporary reports whether path has the name of an unfinished replacement of destination.
func IsTemporary(path, destination string) bool {
	return strings.HasPrefix(filepath.Base(path), formatTemporaryPrefix(destination))
}

func formatTemporaryPrefix(destination string) string { return "." + filepath.Base(destination) + "." }

func writeLike(path, modelPath string, content []byte, mode fs.FileMode) error {
	err := replaceByRename(path, modelPath, content, mode)
	if !isRenameImpossible(err) {
		return err
	}
	if overwriteError := overwrite(path, content, mode); errors.Is(overwriteError, fs.ErrNotExist) {
		return err
	} else if overwriteError != nil {
		return fmt.Errorf("write %s: %w", path, overwriteError)
	}
	return nil
}

func replaceByRename(path, modelPath string, content []byte, mode fs.FileMode) error {
	file, err := createLike(path, modelPath, mode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err = file.Write(content); err == nil {
		err = file.Commit()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func createLike(path, modelPath string, mode fs.FileMode) (*File, error) {
	destination, err := resolveLinks(path)
	if err != nil {
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	temporary, err := os.CreateTemp(filepath.Dir(destination), formatTemporaryPrefix(destination)+"*")
	if err != nil {
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	file := &File{File: temporary, destination: destination}
	if err := copyAccess(temporary, modelPath, mode); err != nil {
		file.Discard()
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	return file, nil
}

// resolveLinks returns the regular file, existing or not, that path leads to.
func resolveLinks(path string) (string, error) {
	var links []fs.FileInfo
	for len(links) <= maxLinkCount {
		// Split does not clean the path, in which ".." may follow a link.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		info, err := os.Lstat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return path, checkLinkOwners(links, directory)
		case err != nil:
			return "", err
		case info.Mode().IsRegular():
			return path, checkLinkOwners(links, path)
		case info.Mode()&fs.ModeSymlink == 0:
			return "", fmt.Errorf("%s is not a regular file", path)
		}
		links = append(links, info)
		if path, err = os.Readlink(path); err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path
		}
	}
	return "", fmt.Errorf("more than %d symbolic links", maxLinkCount)
}
