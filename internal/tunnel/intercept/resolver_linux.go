package intercept

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxNameServers is how many servers of resolv.conf the C libraries use.
const maxNameServers = 3

// resolver sends the system's queries to the tunnel. It chooses the means anew in each call,
// because systemd-resolved may start or stop, and resolv.conf may be replaced.
type resolver struct {
	options    Options
	file       *resolvConf
	resolved   *resolvedLink
	redirects  *redirectTable
	nameFilter *managedTable
	rank       rank
	// upstreams is from the last ListNameServers.
	upstreams upstreams
}

func newResolver(options Options, linkIndex int, watcher *watcher) *resolver {
	rank := chooseRank(options.Interface)
	return &resolver{
		options: options, rank: rank, file: &resolvConf{path: resolvConfPath, options: options},
		redirects:  newRedirectTable(options, rank),
		nameFilter: watcher.manageTable(newNameFilterTable(options.Interface)),
		resolved:   &resolvedLink{systemBus: systemBus{lateReplies: watcher.changes}, linkIndex: int32(linkIndex), server: options.getDNSAddress()},
	}
}

// ListNameServers forwards around the stub of systemd-resolved where that would send a covered domain's query back to the tunnel.
func (r *resolver) ListNameServers() nameServers {
	upstreams := r.resolved.ReadUpstreams()
	r.upstreams = upstreams
	listed := r.listFileServers()
	servers := nameServers{forwarders: []scope{listed}, tunnels: upstreams.tunnels, others: upstreams.all, prepareSocket: func(server nameServer, descriptor uintptr) {
		r.rank.markSocket(descriptor)
		if server.linkIndex != 0 {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, server.linkIndex)
		}
	}}
	// In place of the fallback servers, the list of systemd-resolved has only the tunnel.
	usesResolved := slices.ContainsFunc(listed, isResolvedStub) || upstreams.isFallback && r.isResolvedFile()
	if _, err := os.Stat(resolvedUpstreamPath); err == nil && usesResolved && !r.options.DNSListen.IsValid() {
		servers.others = slices.Concat(servers.others, listed)
		servers.forwarders, servers.byDomain = upstreams.defaults, upstreams.byDomain
	}
	return servers
}

func (r *resolver) isResolvedFile() bool {
	target, _ := filepath.EvalSymlinks(r.file.path)
	return filepath.Dir(target) == resolvedDirectory
}

func (r *resolver) listFileServers() (servers []nameServer) {
	for _, server := range r.file.ListNameServers() {
		servers = append(servers, newNameServer(server, 0))
	}
	return servers
}

func (r *resolver) ReadSearchList() searchList {
	content, _ := os.ReadFile(r.file.path)
	domains := slices.Concat(listValues(string(content), "search"), listValues(string(content), "domain"))
	hostName, _ := os.Hostname()
	if _, domain, found := strings.Cut(hostName, "."); found && len(domains) == 0 {
		domains = []string{domain}
	}
	// systemd-resolved completes names itself, whatever the file lists.
	list := searchList{domains: slices.Concat(domains, r.upstreams.searchDomains)}
	for index, domain := range list.domains {
		list.domains[index] = foldName(domain)
	}
	for _, option := range listValues(string(content), "options") {
		if value, found := strings.CutPrefix(option, "ndots:"); found {
			list.ndots, _ = strconv.Atoi(value)
		}
	}
	return list
}

func (r *resolver) FilterNames(names coveredNames) error {
	if r.options.DNSListen.IsValid() {
		return nil
	}
	reconcileDiversion(r.rank, int(r.resolved.linkIndex))
	filter := nameFilter{names, r.file.ListNameServers(), r.rank}
	for _, server := range r.upstreams.all {
		filter.servers = appendMissing(filter.servers, server.AddrPort)
	}
	isRebuilt, err := r.nameFilter.Reconcile(filter.String(), filter.build)
	if err != nil {
		return fmt.Errorf("covered names get public answers while the tunnel is stopped: nftables: %w", err)
	}
	if isRebuilt {
		// The cache may hold a public address of a name that is covered now.
		r.resolved.FlushCaches()
	}
	return nil
}

func (r *resolver) redirectQueries(settings resolverSettings, servers []nameServer) error {
	redirects, err := settings.listenFor(servers)
	if err != nil {
		return err
	}
	// Without forwarding, another machine's query is for a name server on this one, and could not reach the device.
	if !isForwarding() {
		for index := range redirects {
			redirects[index].forwardedTarget = netip.AddrPort{}
		}
	}
	isChanged, err := r.redirects.Set(redirects)
	if isChanged {
		r.resolved.FlushCaches()
	}
	return err
}

func (r *resolver) SetResolver(settings resolverSettings) error {
	if r.options.DNSListen.IsValid() {
		return nil
	}
	servers := r.listFileServers()
	usesStub, isResolvedFile := slices.ContainsFunc(servers, isResolvedStub), r.isResolvedFile()
	var resolvedError error
	if usesStub || isResolvedFile {
		resolvedError = r.resolved.Reconcile(settings.domains, settings.hasSingleLabelName, r.upstreams.isFallback)
	}
	isStubConfigured := usesStub && resolvedError == nil
	// The stub refuses a single-label name, and the file may list further servers.
	if isStubConfigured && !settings.hasSingleLabelName {
		servers = slices.DeleteFunc(servers, isResolvedStub)
	}
	// Routing domains do not suffice: another link's longer domain wins, and any name may be an alias of a covered one.
	servers = appendMissing(servers[:min(len(servers), maxNameServers)], r.upstreams.all...)
	if len(servers) > 0 {
		servers = append(servers, unlistedLocalServer)
	}
	redirectError := r.redirectQueries(settings, servers)
	if redirectError != nil {
		// Only the table keeps other machines from those sockets.
		_, _ = settings.listenFor(nil)
	} else if len(servers) > 0 {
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
