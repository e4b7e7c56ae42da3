package e2e

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// measureFiles returns the size of each file in the data directories of nodes.
func measureFiles(nodes []*node) map[string]int64 {
	sizes := map[string]int64{}
	for _, each := range nodes {
		_ = filepath.WalkDir(each.DataDirectory, func(path string, entry fs.DirEntry, _ error) error {
			// A temporary file's name starts with a dot.
			if entry != nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
				if info, err := entry.Info(); err == nil {
					sizes[path] = info.Size()
				}
			}
			return nil
		})
	}
	return sizes
}

// A file size limit of 0 fails every write of a process as a full disk does, and needs no privilege.
func TestFullDiskDamagesNoFileOfAnyNode(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	service := c.startEchoService()
	readEvents := func(eventType string) string {
		return c.runAsAdmin("audit", "--type", eventType, "--since", "1h", "--no-follow").Stdout
	}
	var stored []string
	waitUntil(t, convergenceTimeout, "a circuit is logged", func() error {
		stored = strings.Split(readEvents("circuit")+readEvents("write"), "\n")
		return checkCondition(strings.Contains(stored[0], "scanner"), "events = %q", stored)
	})
	nodes := slices.Concat(c.Routers, c.Controllers)
	for _, each := range nodes {
		requireNoError(t, unix.Prlimit(each.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	}
	before := measureFiles(nodes)

	// These change the Raft log, the blocks, the presence, the access log and the routers' state.
	if result := c.createService("unsaved"); result.checkExit(0) == nil {
		t.Error("a write was acknowledged on a full disk")
	}
	c.runAsAdmin("block", "visitor")
	waitForEcho(t, service.proxyAddress)
	for _, each := range nodes {
		each.Stop()
	}
	after := measureFiles(nodes)
	for path, size := range before {
		if after[path] == 0 && size > 0 {
			t.Errorf("%s had %d bytes, and is now empty or gone", path, size)
		}
	}

	c.startNodes(nodes...)
	waitForEcho(t, service.proxyAddress)
	events := readEvents("circuit") + readEvents("write")
	for _, event := range stored {
		if !strings.Contains(events, event) {
			t.Errorf("the access log has lost %s", event)
		}
	}
	if notices := readEvents("dropped"); !strings.Contains(notices, "full or failed disk") {
		t.Errorf("events of type dropped = %q, expected one for the full disk", notices)
	}
}
