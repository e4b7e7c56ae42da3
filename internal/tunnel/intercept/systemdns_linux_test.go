package intercept

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestResolvConfChangeIsReversible(t *testing.T) {
	own, other := newMarker("holdfast0"), newMarker("holdfast1")
	server := netip.MustParseAddr("198.18.0.2")
	for original, expectedServers := range map[string]string{
		"": "[198.18.0.2:53]",
		"# comment\nsearch example\nnameserver 192.0.2.1":      "[198.18.0.2:53 192.0.2.1:53]",
		"nameserver 192.0.2.1\r\noptions ndots:2 rotate\n\n":   "[198.18.0.2:53 192.0.2.1:53]",
		other.apply("", netip.MustParseAddr("10.0.0.2"), true): "[198.18.0.2:53 10.0.0.2:53]",
	} {
		changed := own.apply(original, server, true)
		if servers := fmt.Sprint(parseNameServers(changed)); servers != expectedServers {
			t.Errorf("%q: servers = %s, expected %s", original, servers, expectedServers)
		}
		if again := own.apply(changed, server, true); again != changed {
			t.Errorf("a second apply gave %q, expected %q", again, changed)
		}
		exclusive := own.apply(original, server, false)
		if servers := fmt.Sprint(parseNameServers(exclusive)); servers != "[198.18.0.2:53]" {
			t.Errorf("%q: servers without redirection = %s, expected only the tunnel", original, servers)
		}
		for _, content := range []string{changed, exclusive} {
			if restored := own.undo(content); restored != original {
				t.Errorf("undo = %q, expected %q", restored, original)
			}
		}
	}
}

func TestTwoTunnelsDoNotForwardToEachOther(t *testing.T) {
	first, second := newMarker("holdfast0"), newMarker("holdfast1")
	firstServer, secondServer := netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("10.0.0.2")
	content := second.apply(first.apply("nameserver 192.0.2.1\n", firstServer, true), secondServer, true)
	if again := first.apply(content, firstServer, true); again != content {
		t.Errorf("the first tunnel changed %q to %q", content, again)
	}
	for own, expected := range map[marker]string{first: "[192.0.2.1:53]", second: "[198.18.0.2:53 192.0.2.1:53]"} {
		if actual := fmt.Sprint(own.listNextServers(content)); actual != expected {
			t.Errorf("servers after %q = %s, expected %s", own.added, actual, expected)
		}
	}
}

func TestWidenDomainsMeetsLimit(t *testing.T) {
	domains := []string{"a.site1.example", "b.site1.example", "holdfast.internal", "site2.example"}
	for limit, expected := range map[int][]string{4: domains, 3: {"holdfast.internal", "site1.example", "site2.example"}, 2: {"example", "internal"}, 1: {"."}} {
		if actual := widenDomains(domains, limit); !slices.Equal(actual, expected) {
			t.Errorf("widenDomains(limit=%d) = %v, expected %v", limit, actual, expected)
		}
	}
}

func TestUndoRemovesOnlyOwnNameServer(t *testing.T) {
	const ownLine, otherLine = "nameserver 198.18.0.2\n", "nameserver 192.0.2.53\n"
	own := newMarker("holdfast0")
	comment := strings.TrimSuffix(own.apply("", netip.MustParseAddr("198.18.0.2"), true), ownLine)
	for _, content := range []string{
		comment + otherLine, comment + otherLine + ownLine, ownLine + comment + otherLine,
		// Version 0.4.0 left this after a power loss.
		"# holdfast tunnel holdfast0 added the next line, and removes it when it ends\n" + ownLine + otherLine,
	} {
		if restored := own.undo(content); restored != otherLine {
			t.Errorf("undo(%q) = %q, expected %q", content, restored, otherLine)
		}
	}
}

func TestEditLeavesFileThatAnotherProgramIsWriting(t *testing.T) {
	t.Parallel()
	const expected = "nameserver 192.0.2.53\n"
	file := &resolvConf{path: filepath.Join(t.TempDir(), "resolv.conf"), options: Options{Interface: DefaultInterface, Range: DefaultRange}}
	writer := mustSucceed(os.Create(file.path))
	_ = file.Apply(true)
	mustSucceed(writer.WriteString(expected))
	writer.Close()
	if err := file.Restore(); err != nil {
		t.Fatal(err)
	}
	if actual := string(mustSucceed(os.ReadFile(file.path))); actual != expected {
		t.Errorf("content = %q, expected %q", actual, expected)
	}
}

func TestTargetOfDanglingLinkIsWatched(t *testing.T) {
	link, directory := filepath.Join(t.TempDir(), "resolv.conf"), filepath.Join(t.TempDir(), "NetworkManager")
	if err := os.Symlink(directory+"/resolv.conf", link); err != nil {
		t.Fatal(err)
	}
	w := &watcher{inotify: mustSucceed(unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK))}
	defer unix.Close(w.inotify)
	for _, created := range []string{directory, directory + "/resolv.conf"} {
		w.watchFile(link)
		if err := os.Mkdir(created, 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := unix.Read(w.inotify, make([]byte, 4096)); err != nil {
			t.Errorf("no notification for path=%s: %v", created, err)
		}
	}
}
