package intercept

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxNameServers is how many servers of resolv.conf the C libraries use.
const maxNameServers = 3

// resolver sends the system's queries to the tunnel. It chooses the means anew in each call,
// because systemd-resolved may start or stop, and resolv.conf may be replaced.
type resolver struct {
	options   Options
	file      *resolvConf
	resolved  *resolvedLink
	redirects *redirectTable
}

func newResolver(options Options, linkIndex int) *resolver {
	return &resolver{
		options: options, file: &resolvConf{path: resolvConfPath, options: options}, redirects: &redirectTable{options: options},
		resolved: &resolvedLink{linkIndex: int32(linkIndex), server: options.getDNSAddress()},
	}
}

// ListNameServers omits the stub of systemd-resolved where that would send a covered domain's query back to the tunnel.
func (r *resolver) ListNameServers() (forwarders, others []netip.AddrPort) {
	servers := r.file.ListNameServers()
	if _, err := os.Stat(resolvedUpstreamPath); err != nil || !slices.Contains(servers, resolvedStub) {
		return servers, nil
	}
	if r.options.DNSListen.IsValid() {
		return servers, r.resolved.ListNameServers()
	}
	return r.resolved.ListNameServers(), servers
}

func (r *resolver) ListSearchDomains() []string {
	content, _ := os.ReadFile(r.file.path)
	domains := slices.Concat(listValues(string(content), "search"), listValues(string(content), "domain"))
	hostName, _ := os.Hostname()
	if _, domain, found := strings.Cut(hostName, "."); found && len(domains) == 0 {
		domains = []string{domain}
	}
	for index, domain := range domains {
		domains[index] = foldName(domain)
	}
	return domains
}

func (r *resolver) FilterNames(names coveredNames) error {
	if r.options.DNSListen.IsValid() {
		return nil
	}
	servers, _ := r.ListNameServers()
	// While systemd-resolved starts, its stub is the only known server.
	servers = slices.DeleteFunc(servers, func(server netip.AddrPort) bool { return server == resolvedStub })
	if err := reconcileNameFilter(r.options.Interface, names, servers); err != nil {
		return fmt.Errorf("covered names get public answers while the tunnel is stopped: nftables: %w", err)
	}
	return nil
}

func (r *resolver) SetResolver(settings resolverSettings) error {
	if r.options.DNSListen.IsValid() {
		return nil
	}
	servers := r.file.ListNameServers()
	target, _ := filepath.EvalSymlinks(r.file.path)
	usesStub, isResolvedFile := slices.Contains(servers, resolvedStub), filepath.Dir(target) == resolvedDirectory
	var resolvedError error
	if usesStub || isResolvedFile {
		resolvedError = r.resolved.Reconcile(settings.domains, settings.hasSingleLabelName)
	}
	isStubConfigured := usesStub && resolvedError == nil
	// The stub refuses a single-label name, and the file may list further servers.
	if isStubConfigured && !settings.hasSingleLabelName {
		servers = slices.DeleteFunc(servers, func(server netip.AddrPort) bool { return server == resolvedStub })
	}
	redirects, redirectError := settings.listenFor(servers[:min(len(servers), maxNameServers)])
	if redirectError == nil {
		redirectError = r.redirects.Set(redirects)
	}
	if redirectError != nil {
		// Only the table keeps other machines from those sockets.
		_, _ = settings.listenFor(nil)
	} else if len(redirects) > 0 {
		// It ends the redirected flows after a crash. Without it they expire in 30 s.
		_ = r.file.startGuard()
	}
	// systemd-resolved owns its files, and would take the tunnel in any other for its own upstream server.
	if isStubConfigured || (usesStub || isResolvedFile) && redirectError == nil {
		return errors.Join(redirectError, r.file.Restore())
	}
	if err := r.file.Apply(redirectError == nil); err != nil && redirectError != nil {
		return errors.Join(err, redirectError, resolvedError)
	}
	return nil
}

func (r *resolver) Close() error {
	r.resolved.Close()
	return errors.Join(r.redirects.Close(), r.file.Close())
}
