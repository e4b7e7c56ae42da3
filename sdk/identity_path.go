package sdk

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// resolveIdentityPath returns a path that names the same file after the process has changed its working directory.
func resolveIdentityPath(path string) (string, error) {
	if path == "" || filepath.IsAbs(path) {
		return path, nil
	}
	if runtime.GOOS == "windows" {
		return filepath.Abs(path)
	}
	// filepath.Abs would remove ".." lexically, which names another file after a symbolic link.
	directory, err := os.Getwd()
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return "", fmt.Errorf("resolve the relative path %q: %w", path, err)
	}
	return directory + "/" + path, nil
}
