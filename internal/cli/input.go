package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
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

// describeInput names the source of openInput(path) in messages.
func describeInput(path string) string {
	if path == "-" {
		return "standard input"
	}
	return path
}

// readInput reads all of openInput(path).
func (a *application) readInput(path string) ([]byte, error) {
	return a.readLimitedInput(path, manifest.MaxFileSize)
}

func (a *application) readLimitedInput(path string, maxSize int64) ([]byte, error) {
	tooLarge := newUsageError("%s exceeds the limit of %d MiB", describeInput(path), maxSize>>20)
	if info, err := os.Stat(path); path != "-" && err == nil && info.Size() > maxSize {
		return nil, tooLarge
	}
	file, err := a.openInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSize+1))
	if int64(len(content)) > maxSize {
		return nil, tooLarge
	}
	return content, asUsageError(err)
}

// readIDToken returns the OIDC ID token in the file at path, or "" for no path.
func (a *application) readIDToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := a.readText(path)
	return strings.TrimSpace(text), err
}

// readText is readInput for text, which may have a byte order mark, as a Windows shell writes.
func (a *application) readText(path string) (string, error) {
	content, err := a.readInput(path)
	if err != nil {
		return "", err
	}
	file, err := textfile.Decode(describeInput(path), content)
	if err != nil {
		return "", asUsageError(err)
	}
	return string(file.Text), nil
}

func addManifestFlag(command *cobra.Command, paths *[]string) {
	command.Flags().StringArrayVarP(paths, "file", "f", nil, "YAML or JSON `FILE`, a directory of them, or - for standard input (repeatable)")
	_ = command.MarkFlagRequired("file")
}

// readManifests merges the files at paths into one transaction, which has the field prune.
func (a *application) readManifests(paths []string, prune bool) (*apiv1.Transaction, error) {
	merged := &apiv1.Transaction{Prune: prune}
	for _, path := range paths {
		addManifests := a.addManifestFile
		if isDirectory(path) {
			addManifests = a.addManifestDirectory
		}
		if err := addManifests(merged, path); err != nil {
			return nil, asUsageError(err)
		}
	}
	return merged, nil
}

func countOperations(transaction *apiv1.Transaction) int {
	return len(transaction.Puts) + len(transaction.Assertions)
}

func (a *application) addManifestFile(merged *apiv1.Transaction, path string) error {
	content, err := a.readLimitedInput(path, manifest.MaxManifestSize)
	if err != nil {
		return err
	}
	transaction, err := manifest.Parse(describeInput(path), content)
	if err == nil && merged.Prune {
		err = manifest.CheckPrunable(describeInput(path), content)
	}
	if err != nil {
		return err
	}
	a.warnDecomposedName(transaction.Puts)
	merged.Puts = append(merged.Puts, transaction.Puts...)
	merged.Assertions = append(merged.Assertions, transaction.Assertions...)
	if count := countOperations(merged); count > manifest.MaxObjectCount {
		return newUsageError("%s: the files have object_count=%d, above limit=%d", describeInput(path), count, manifest.MaxObjectCount)
	}
	return nil
}

// addManifestDirectory warns of what it skips that the user may have expected to apply.
func (a *application) addManifestDirectory(merged *apiv1.Transaction, directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	initialCount := countOperations(merged)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		switch {
		case isToolFile(entry):
		case isDirectory(path):
			if children, _ := os.ReadDir(path); slices.ContainsFunc(children, hasManifestName) {
				fmt.Fprintf(a.stderr, "holdfast: warning: subdirectory %s is not read unless it has its own -f\n", path)
			}
		case hasManifestName(entry):
			if err := a.addManifestFile(merged, path); merged.Prune && errors.Is(err, manifest.ErrEmptyFile) {
				return fmt.Errorf("%w; before --prune, delete the file or write a comment into it", err)
			} else if errors.Is(err, manifest.ErrNoObject) {
				fmt.Fprintf(a.stderr, "holdfast: warning: %s defines no object\n", path)
			} else if err != nil {
				return err
			}
		}
	}
	if countOperations(merged) == initialCount {
		return newUsageError("directory %s holds no %s file that defines an object", directory, strings.Join(manifestExtensions, ", "))
	}
	return nil
}

// warnDecomposedName reports the first name with a separate combining accent, as
// macOS file names have. It looks like the typed name, but is another object.
func (a *application) warnDecomposedName(objects []*apiv1.Object) {
	for _, object := range objects {
		if name := store.ObjectName(object); !norm.NFC.IsNormalString(name) {
			fmt.Fprintf(a.stderr, "holdfast: warning: %s: name %+q is not in Unicode form NFC, and differs from %+q\n", object.Source, name, norm.NFC.String(name))
			return
		}
	}
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return path != "-" && err == nil && info.IsDir()
}

// isToolFile matches hidden files, which include macOS's ._NAME and Emacs's .#NAME, and Office's lock files.
func isToolFile(entry fs.DirEntry) bool {
	return strings.HasPrefix(entry.Name(), ".") || strings.HasPrefix(entry.Name(), "~$") || entry.Name() == "__MACOSX"
}

func hasManifestName(entry fs.DirEntry) bool {
	return !isToolFile(entry) && slices.Contains(manifestExtensions, strings.ToLower(filepath.Ext(entry.Name())))
}
