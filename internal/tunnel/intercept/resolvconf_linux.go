package intercept

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
)

const (
	resolvConfPath = "/etc/resolv.conf"
	addedSuffix    = ", and removes it when it ends\n"
	// unnamedServer stands for the address in the comment of version 0.4.0 and earlier.
	unnamedServer = "the next line"
)

// resolvConf makes the tunnel the first name server of a plain resolv.conf.
//
// Unlike a route, the file outlives a reboot. So every change is marked in the file
// itself, where any later process can undo it, and the resolver process does so when the tunnel ends.
type resolvConf struct {
	path    string
	options Options
}

// marker holds the comments with which one tunnel marks its changes.
type marker struct {
	// added starts the comment before the tunnel's nameserver line. That line's address and addedSuffix follow.
	added string
	// disabled is the prefix of an original line that is commented out.
	disabled string
}

func newMarker(interfaceName string) marker {
	prefix := "# holdfast tunnel " + interfaceName
	return marker{added: prefix + " added ", disabled: prefix + " disabled: "}
}

// undo returns content without the marked changes. Another program may have moved or deleted the tunnel's nameserver line.
func (m marker) undo(content string) string {
	lines := slices.Collect(strings.Lines(content))
	for index, line := range lines {
		server, isComment := strings.CutPrefix(strings.TrimSuffix(line, addedSuffix), m.added)
		if !isComment {
			lines[index] = strings.TrimPrefix(line, m.disabled)
			continue
		}
		lines[index] = ""
		if ownIndex := slices.Index(lines, "nameserver "+server+"\n"); ownIndex >= 0 {
			lines[ownIndex] = ""
		} else if server == unnamedServer && index+1 < len(lines) && strings.HasPrefix(lines[index+1], "nameserver ") {
			lines[index+1] = ""
		}
	}
	return strings.Join(lines, "")
}

// apply returns content with server first. The other servers stay if their queries are redirected, so that
// names still resolve if the power fails before undo. Otherwise a C library might get their answer first.
func (m marker) apply(content string, server netip.Addr, areOthersRedirected bool) string {
	// Another tunnel that started later stays ahead, and forwards to this one.
	ahead := m.cutAhead(content)
	original := m.undo(content[len(ahead):])
	result := ahead + m.added + server.String() + addedSuffix + "nameserver " + server.String() + "\n"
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
	return editFile(r.path, func(content string) string {
		return newMarker(r.options.Interface).apply(content, r.options.getDNSAddress(), areOthersRedirected)
	})
}

// Restore undoes Apply, also that of an earlier process.
func (r *resolvConf) Restore() error { return newMarker(r.options.Interface).restoreFile(r.path) }

// RestoreResolvConf removes what the tunnel on an interface has added to resolv.conf.
func RestoreResolvConf(interfaceName string) error {
	return newMarker(interfaceName).restoreFile(resolvConfPath)
}

// restoreFile undoes the marked changes even if another process keeps the file open, because nothing would try again.
func (m marker) restoreFile(path string) error {
	err := editFile(path, m.undo)
	if errors.Is(err, errFileBusy) {
		return overwriteFile(path, m.undo, false)
	}
	return err
}
