//go:build unix

package atomicfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const serviceUserID = 65534

func requireFile(t *testing.T, path, expectedContent string, expectedMode fs.FileMode, expectedUserID int) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	info, err := os.Lstat(path)
	requireNoError(t, err)
	if userID, _ := getOwner(info); string(content) != expectedContent || info.Mode() != expectedMode || userID != expectedUserID {
		t.Errorf("%s: content=%q mode=%s uid=%d, expected %q %s %d", path, content, info.Mode(), userID, expectedContent, expectedMode, expectedUserID)
	}
}

func TestWriteFollowsLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, os.MkdirAll("real/nested", 0o700))
	requireNoError(t, os.Symlink("real/nested", "shortcut"))
	requireNoError(t, os.Symlink("../target", "real/nested/link"))
	// The first write creates the link's target, and the second replaces it.
	for _, content := range []string{"first", "second"} {
		requireNoError(t, Write("shortcut/link", []byte(content), Private))
		requireFile(t, "real/target", content, Private, os.Geteuid())
	}
	requireNoError(t, os.Symlink("loop", "loop"))
	for _, path := range []string{"loop", "real", "", "absent/file"} {
		if Write(path, nil, Private) == nil {
			t.Errorf("Write(%q) succeeded, expected an error", path)
		}
	}
}

func TestWriteKeepsOnlyGroupSharing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	for previousMode, expectedMode := range map[fs.FileMode]fs.FileMode{0o640: 0o640, 0o644: Private} {
		requireNoError(t, os.WriteFile(path, nil, Private))
		requireNoError(t, os.Chmod(path, previousMode))
		requireNoError(t, Write(path, []byte("new"), Private))
		requireFile(t, path, "new", expectedMode, os.Geteuid())
	}
}

func TestDiscardKeepsOldContent(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, Write("file", []byte("old"), Public))
	file, err := Create("file", Public)
	requireNoError(t, err)
	_, err = file.WriteString("new")
	requireNoError(t, err)
	file.Discard()
	requireFile(t, "file", "old", Public, os.Geteuid())
	if entries, _ := os.ReadDir("."); len(entries) != 1 {
		t.Errorf("entries=%v, expected no temporary file", entries)
	}
}

func TestRootKeepsOwner(t *testing.T) {
	if os.Geteuid() != rootUserID {
		t.Skip("changing a file's owner requires root")
	}
	t.Chdir(t.TempDir())
	requireNoError(t, Write("identity", nil, Private))
	if err := os.Chown("identity", serviceUserID, serviceUserID); err != nil {
		t.Skip("this root cannot change a file's owner:", err)
	}
	requireNoError(t, Write("identity", []byte("renewed"), Private))
	requireNoError(t, WriteCompanion("state", "identity", []byte("index")))
	requireNoError(t, CreateCompanion("lock", "identity"))
	for path, content := range map[string]string{"identity": "renewed", "state": "index", "lock": ""} {
		requireFile(t, path, content, Private, serviceUserID)
	}

	requireNoError(t, Write("protected", []byte("intact"), Private))
	requireNoError(t, os.Symlink("protected", "link"))
	requireNoError(t, os.Lchown("link", serviceUserID, serviceUserID))
	if err := Write("link", nil, Private); err == nil || !strings.Contains(err.Error(), "has owner") {
		t.Errorf("error=%v, expected a refusal of the other user's link", err)
	}
	requireFile(t, "protected", "intact", Private, rootUserID)
}
