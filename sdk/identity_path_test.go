package sdk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestClientKeepsItsDirectoryAfterChdir(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	identityDirectory, otherDirectory := t.TempDir(), t.TempDir()
	requireNoError(t, c.issueDeviceCredentials("host").Save(filepath.Join(identityDirectory, "host.pem")))
	// The parent of the working directory is not the parent of the link that names it.
	workingDirectory, link := filepath.Join(identityDirectory, "work"), filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Mkdir(workingDirectory, 0o700))
	requireNoError(t, os.Symlink(workingDirectory, link))
	t.Chdir(link)
	host, err := sdk.Open(t.Context(), "../host.pem", sdk.WithNetwork(c.newNetwork("host")))
	requireNoError(t, err)
	defer host.Close()

	requireNoError(t, os.Mkdir(filepath.Join(otherDirectory, "work"), 0o700))
	t.Chdir(filepath.Join(otherDirectory, "work"))
	_, err = host.Listen(c.newContext(), "echo")
	requireNoError(t, err)
	listWrittenFiles := func(directory string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, "host.pem.*"))
		requireNoError(t, err)
		return paths
	}
	c.WaitUntil("the client writes a file", func() bool { return len(listWrittenFiles(identityDirectory))+len(listWrittenFiles(otherDirectory)) > 0 })
	requireNoError(t, host.Close())
	if paths := listWrittenFiles(otherDirectory); len(paths) > 0 {
		t.Errorf("the client wrote %q, expected files only in %s", paths, identityDirectory)
	}
}
