package intercept

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

const (
	resolvConfPath = "/etc/resolv.conf"
	addedSuffix    = " added the next line, and removes it when it ends\n"
)

// resolvConf makes the tunnel the first name server of a plain resolv.conf.
//
// Unlike a route, the file outlives the process. So every change is marked in the file
// itself, where any later process can undo it, and a guard process does so when this one ends.
type resolvConf struct {
	path    string
	options Options
	// guard and guardInput are nil until the first change. The guard acts if guardInput ends without a line.
	guard      *exec.Cmd
	guardInput io.Writer
}

// marker holds the comments with which one tunnel marks its changes.
type marker struct {
	// added is the line before the tunnel's nameserver line.
	added string
	// disabled is the prefix of an original line that is commented out.
	disabled string
}

func newMarker(interfaceName string) marker {
	prefix := "# holdfast tunnel " + interfaceName
	return marker{added: prefix + addedSuffix, disabled: prefix + " disabled: "}
}

// undo returns content without the marked changes.
func (m marker) undo(content string) string {
	var result strings.Builder
	followsMarker := false
	for line := range strings.Lines(content) {
		isAdded := line == m.added || followsMarker && strings.HasPrefix(line, "nameserver ")
		followsMarker = line == m.added
		if !isAdded {
			result.WriteString(strings.TrimPrefix(line, m.disabled))
		}
	}
	return result.String()
}

// apply returns content with server first. The other servers stay if their queries are redirected, so that
// names still resolve if the power fails before undo. Otherwise a C library might get their answer first.
func (m marker) apply(content string, server netip.Addr, areOthersRedirected bool) string {
	// Another tunnel that started later stays ahead, and forwards to this one.
	ahead := m.cutAhead(content)
	original := m.undo(content[len(ahead):])
	result := ahead + m.added + "nameserver " + server.String() + "\n"
	for line := range strings.Lines(original) {
		if !areOthersRedirected && len(listValues(line, "nameserver")) > 0 {
			result += m.disabled
		}
		result += line
	}
	return result
}

// cutAhead returns the start of content that holds the lines which other tunnels added before this one's.
func (m marker) cutAhead(content string) string {
	ahead, _, found := strings.Cut(content, m.added)
	if !found || strings.Count(ahead, "\n") != 2*strings.Count(ahead, addedSuffix) {
		return ""
	}
	return ahead
}

// listNextServers returns the name servers that the tunnel forwards to.
func (m marker) listNextServers(content string) []netip.AddrPort {
	return parseNameServers(m.undo(content[len(m.cutAhead(content)):]))
}

// listValues returns the words after keyword on every line that starts with it.
func listValues(content, keyword string) (values []string) {
	for line := range strings.Lines(content) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == keyword {
			values = append(values, fields[1:]...)
		}
	}
	return values
}

func parseNameServers(content string) (servers []netip.AddrPort) {
	for _, value := range listValues(content, "nameserver") {
		if ip, err := netip.ParseAddr(value); err == nil {
			servers = append(servers, netip.AddrPortFrom(ip.Unmap(), dnsPort))
		}
	}
	return servers
}

func (r *resolvConf) ListNameServers() []netip.AddrPort {
	content, _ := os.ReadFile(r.path)
	servers := newMarker(r.options.Interface).listNextServers(string(content))
	if len(servers) == 0 {
		// This is the C library's default.
		return parseNameServers("nameserver 127.0.0.1")
	}
	return servers
}

// Apply makes the tunnel the first name server.
func (r *resolvConf) Apply(areOthersRedirected bool) error {
	if err := r.startGuard(); err != nil {
		return err
	}
	return editFile(r.path, func(content string) string {
		return newMarker(r.options.Interface).apply(content, r.options.getDNSAddress(), areOthersRedirected)
	})
}

// Restore undoes Apply, also that of an earlier process.
func (r *resolvConf) Restore() error { return editFile(r.path, newMarker(r.options.Interface).undo) }

// startGuard starts a shell in its own session, which neither a signal to this process's group nor one to its name reaches.
func (r *resolvConf) startGuard() error {
	if r.guard != nil {
		return nil
	}
	const script = `trap '' HUP INT TERM; read -r line || exec "$@"`
	guard := exec.Command("/bin/sh", append([]string{"-c", script, "sh"}, r.options.RestoreCommand...)...)
	guard.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := guard.StdinPipe()
	if err == nil {
		err = guard.Start()
	}
	if err != nil {
		return fmt.Errorf("start the process that restores %s: %w", r.path, err)
	}
	r.guard, r.guardInput = guard, input
	return nil
}

func (r *resolvConf) Close() error {
	if r.guard == nil {
		return nil
	}
	err := r.Restore()
	// A line tells the guard that nothing is left to do.
	_, _ = io.WriteString(r.guardInput, "\n")
	_ = r.guard.Wait()
	return err
}

// RestoreResolver removes what the tunnel on an interface has added to resolv.conf, and the state of its redirected queries.
func RestoreResolver(interfaceName string) error {
	deleteDNSFlows(nil)
	return editFile(resolvConfPath, newMarker(interfaceName).undo)
}

// editFile overwrites the file instead of replacing it, because in a container or a network
// namespace it is a mount point. It never leaves the file empty, and keeps its owner and links.
func editFile(path string, edit func(string) string) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if edit(string(content)) == string(content) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	// The lock orders a guard, a restarted tunnel and the tunnels of other interfaces.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if content, err = io.ReadAll(file); err != nil {
		return err
	}
	edited := edit(string(content))
	// The file grows first, so that a full disk fails before any text is overwritten.
	if _, err := file.WriteAt([]byte(strings.Repeat("\n", max(0, len(edited)-len(content)))), int64(len(content))); err != nil {
		return err
	}
	// Until the truncation, readers see empty lines instead of the rest of the old text.
	padding := strings.Repeat("\n", max(0, len(content)-len(edited)))
	if _, err := file.WriteAt([]byte(edited+padding), 0); err != nil {
		return err
	}
	// A power loss must not leave the old length with the new text.
	return errors.Join(file.Truncate(int64(len(edited))), file.Sync())
}
