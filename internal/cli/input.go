package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/manifest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var manifestExtensions = []string{".yaml", ".yml", ".json"}

// openInput opens the file at path, or standard input if path is "-".
func (a *application) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(a.stdin), nil
	}
	file, err := os.Open(path)
	return file, asUsageError(err)
}

// readInput reads all of openInput(path).
func (a *application) readInput(path string) ([]byte, error) {
	file, err := a.openInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, manifest.MaxFileSize+1))
	if len(content) > manifest.MaxFileSize {
		return nil, newUsageError("%s exceeds the limit of %d MiB", path, manifest.MaxFileSize>>20)
	}
	return content, asUsageError(err)
}

// readIDToken returns the OIDC ID token in the file at path, or "" for no path.
func (a *application) readIDToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := a.readInput(path)
	return strings.TrimSpace(string(content)), err
}

func addIDTokenFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "id-token-file", "", "`FILE` that holds a staff identity's OIDC ID token")
}

func addManifestFlag(command *cobra.Command, paths *[]string) {
	command.Flags().StringArrayVarP(paths, "file", "f", nil, "YAML or JSON `FILE`, a directory of them, or - for standard input (repeatable)")
	_ = command.MarkFlagRequired("file")
}

// readManifests merges the files at paths into one transaction.
func (a *application) readManifests(paths []string) (*apiv1.Transaction, error) {
	merged := &apiv1.Transaction{}
	for _, path := range paths {
		files, err := listManifestFiles(path)
		if err != nil {
			return nil, asUsageError(err)
		}
		for _, file := range files {
			content, err := a.readInput(file)
			if err != nil {
				return nil, err
			}
			transaction, err := manifest.Parse(file, content)
			if err != nil {
				return nil, asUsageError(err)
			}
			merged.Puts = append(merged.Puts, transaction.Puts...)
			merged.Assertions = append(merged.Assertions, transaction.Assertions...)
		}
	}
	return merged, nil
}

func listManifestFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, nil //nolint:nilerr // readInput reports the error.
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var files []string
	for _, entry := range entries {
		if !entry.IsDir() && slices.Contains(manifestExtensions, strings.ToLower(filepath.Ext(entry.Name()))) {
			files = append(files, filepath.Join(path, entry.Name()))
		}
	}
	if len(files) == 0 {
		return nil, newUsageError("directory %s holds no %s file", path, strings.Join(manifestExtensions, ", "))
	}
	return files, nil
}
