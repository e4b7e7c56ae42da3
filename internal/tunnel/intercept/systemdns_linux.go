package intercept

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// systemDNS sends the system's queries to the tunnel or its resolver process. It chooses the means anew in each call,
// because systemd-resolved may start or stop, and resolv.conf may be replaced.
type systemDNS struct {
	options   Options
	rank      rank
	stage     stage
	file      *resolvConf
	resolved  *resolvedLink
	redirects *redirectTable
	refusal   *managedTable
	// upstreams is from the last ListNameServers.
	upstreams upstreams
	// flushedCoverage is what was covered at the last flush of systemd-resolved's cache.
	flushedCoverage *dnsCoverage
}

func newSystemDNS(options Options, owner rank, current stage, watcher *watcher) *systemDNS {
	return &systemDNS{
		options: options, rank: owner, stage: current, file: &resolvConf{path: resolvConfPath, options: options},
		redirects: newRedirectTable(options, current), refusal: watcher.manageTable(newRefusalTable(options.Interface)),
		resolved: &resolvedLink{systemBus: systemBus{lateReplies: watcher.changes}, server: options.getDNSAddress()},
	}
}

// ListNameServers forwards around the stub of systemd-resolved where that would send a covered domain's query back to the tunnel.
func (r *systemDNS) ListNameServers() nameServers {
	upstreams := r.resolved.ReadUpstreams()
	r.upstreams = upstreams
	listed := r.listFileServers()
	servers := nameServers{
		forwarders: []scope{listed}, tunnels: upstreams.tunnels, others: upstreams.all,
		linkIndexes: listLinkIndexes(), isForwarding: len(listForwardedFamilies()) > 0, prepareSocket: r.prepareSocket,
	}
	servers.gatewayLink = findOutputLink(getLastAddress(r.options.Range).Next(), netlink.RouteGetOptions{Mark: bypassMark})
	if hasPolicyRouting() {
		servers.keepClientRoute = r.keepClientRoute
	}
	// In place of the fallback servers, the list of systemd-resolved has only the tunnel.
	usesResolved := slices.ContainsFunc(listed, isResolvedStub) || upstreams.isFallback && r.isResolvedFile()
	if _, err := os.Stat(resolvedUpstreamPath); err == nil && usesResolved && !r.options.DNSListen.IsValid() {
		servers.others = slices.Concat(servers.others, listed)
		servers.forwarders, servers.byDomain = upstreams.defaults, upstreams.byDomain
		servers.validator = &validator{r.resolved.isRoutedName, upstreams.trustAnchors, r.resolved.resolveOnLink}
	}
	return servers
}

// prepareSocket is nameServers.prepareSocket. It is safe for concurrent use.
func (r *systemDNS) prepareSocket(server nameServer, descriptor uintptr) {
	// A query to the tunnel's own address has passed no lower rank, so it starts at the first as a client's does.
	if server.isGateway {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, bypassMark)
	} else if server.isChosenByClient || r.rank == 0 || server.tls.port != 0 {
		r.rank.markSocket(descriptor)
	}
	if server.linkIndex != 0 {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, server.linkIndex)
	}
}

func listLinkIndexes() map[netip.Addr]int {
	linkIndexes := map[netip.Addr]int{}
	addresses, _ := netlink.AddrList(nil, netlink.FAMILY_ALL)
	for _, local := range addresses {
		ip, _ := netip.AddrFromSlice(local.IP)
		linkIndexes[ip.Unmap()] = local.LinkIndex
	}
	return linkIndexes
}

func (r *systemDNS) isResolvedFile() bool {
	target, _ := filepath.EvalSymlinks(r.file.path)
	return filepath.Dir(target) == resolvedDirectory
}

func (r *systemDNS) listFileServers() (servers []nameServer) {
	for _, server := range r.file.ListNameServers() {
		servers = append(servers, newNameServer(server, 0))
	}
	return servers
}

func (r *systemDNS) ReadSearchList() searchList {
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

func (r *systemDNS) describeQueries() queryMatcher {
	matcher := queryMatcher{rank: r.rank, interfaceName: r.options.Interface}
	for _, server := range slices.Concat(r.listFileServers(), r.upstreams.all) {
		matcher.servers = appendMissing(matcher.servers, removeZone(server.AddrPort))
	}
	matcher.exempt = slices.DeleteFunc(listExemptions(r.options.Interface), func(entry exemption) bool {
		return entry.network != "" && entry.port != dnsPort
	})
	if matcher.forwardedFamilies = listForwardedFamilies(); len(matcher.forwardedFamilies) > 0 {
		matcher.bridges = listBridges()
	}
	return matcher
}

// listForwardedFamilies returns the IP versions in which any link forwards packets.
func listForwardedFamilies() []ipVersion {
	return listEnabledFamilies([]string{"ipv4/conf/*/forwarding"}, []string{"ipv6/conf/all/forwarding", "ipv6/conf/*/force_forwarding"})
}

// listDeviceFamilies returns the IP versions in which all links forward packets, and so the device does.
func listDeviceFamilies() []ipVersion {
	return listEnabledFamilies([]string{"ipv4/ip_forward"}, []string{"ipv6/conf/all/forwarding"})
}

var networkSettings = os.DirFS("/proc/sys/net")

// readNetworkSetting returns the number in a file of networkSettings, or 0.
func readNetworkSetting(path string) int {
	content, _ := fs.ReadFile(networkSettings, path)
	value, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	return value
}

// listEnabledFamilies takes patterns of files in networkSettings for each of ipVersions, and returns the versions with a setting other than 0.
func listEnabledFamilies(patterns ...[]string) (families []ipVersion) {
	for index, family := range ipVersions {
		if slices.ContainsFunc(patterns[index], func(pattern string) bool {
			paths, _ := fs.Glob(networkSettings, pattern)
			return slices.ContainsFunc(paths, func(path string) bool { return readNetworkSetting(path) != 0 })
		}) {
			families = append(families, family)
		}
	}
	return families
}

// SetRedirects changes only what ends with this process. It must follow ListNameServers.
func (r *systemDNS) SetRedirects(settings resolverSettings, readsDevice bool) error {
	if r.options.DNSListen.IsValid() {
		return nil
	}
	r.resolved.PlanDomains(settings.coverage, r.ReadSearchList())
	expected := redirect{r.describeQueries(), settings.ports, readsDevice, listDeviceFamilies(), r.rank.findFirstSender(r.options.Interface)}
	isChanged, err := r.redirects.Set(expected, settings.onTakeover)
	if isChanged {
		r.flushedCoverage = nil
	}
	return err
}

// Reconcile is for the process that reads the device with linkIndex. It must follow ListNameServers.
func (r *systemDNS) Reconcile(settings resolverSettings, linkIndex int) error {
	matcher := r.describeQueries()
	routeError := addDNSRoutes(r.options, linkIndex, slices.Contains(matcher.forwardedFamilies, ipVersion6))
	if r.options.DNSListen.IsValid() {
		return nil
	}
	r.resolved.linkIndex = int32(linkIndex)
	redirectError := r.SetRedirects(settings, true)
	var refusalError error
	if redirectError == nil {
		refusalError = errors.Join(r.reconcileRefusal(refusalTable{matcher, selectMulticastNames(settings.coverage)}), reconcilePolicyRules(true))
	}
	err := r.reconcileClients(redirectError)
	if !reflect.DeepEqual(r.flushedCoverage, &settings.coverage) {
		// The cache may hold a public address of a name that is covered now.
		r.resolved.FlushCaches()
		r.flushedCoverage = &settings.coverage
	}
	if problem := errors.Join(routeError, refusalError); err == nil && problem != nil {
		return fmt.Errorf("%w: %w", errIncompleteResolver, problem)
	}
	return err
}

func (r *systemDNS) reconcileRefusal(expected refusalTable) error {
	if err := addRefusalRules(); err != nil {
		return err
	}
	isRebuilt, err := r.refusal.Reconcile(expected.String(), expected.build)
	if err != nil {
		return fmt.Errorf("covered names get public answers once the tunnel and its resolver process have ended: nftables: %w", err)
	}
	if isRebuilt {
		return removeTable(newNameFilterTable(r.options.Interface))
	}
	return nil
}

// reconcileClients tells systemd-resolved, or else resolv.conf, about the server inside the device.
// Redirection alone misses DNS over TLS, and needs nftables. Routing domains alone miss aliases, and another link's longer domains.
func (r *systemDNS) reconcileClients(redirectError error) error {
	usesStub, isResolvedFile := slices.ContainsFunc(r.listFileServers(), isResolvedStub), r.isResolvedFile()
	var resolvedError error
	if usesStub || isResolvedFile {
		resolvedError = r.resolved.Reconcile(r.upstreams)
	}
	// systemd-resolved owns its files, and would take the tunnel in any other for its own upstream server.
	// A stopped tunnel's line would outlast a reboot.
	isRedirected := redirectError == nil && (usesStub || isResolvedFile || r.stage == resolverStage)
	if isRedirected || usesStub && resolvedError == nil {
		return errors.Join(redirectError, r.file.Restore())
	}
	if err := r.file.Apply(redirectError == nil); err != nil && redirectError != nil {
		return errors.Join(err, redirectError, resolvedError)
	}
	return nil
}

// Revert undoes what an earlier run without options.DNSListen has left. SetRoutes reports a failure of nftables.
func (r *systemDNS) Revert(linkIndex int) {
	_ = removeRefusal(r.options.Interface)
	if _, err := os.Stat(resolvedUpstreamPath); err == nil && r.resolved.connect() == nil {
		r.resolved.call(resolvedManager, resolvedService+".Manager.RevertLink", int32(linkIndex))
	}
}

// Release stops sending new queries to this process. The link's settings in systemd-resolved stay with the device.
func (r *systemDNS) Release() error {
	var fileError error
	if !r.options.DNSListen.IsValid() && r.resolved.linkIndex != 0 {
		fileError = r.file.Restore()
	}
	r.resolved.linkIndex = 0
	return errors.Join(fileError, r.redirects.EndLease())
}

// Close follows Release, and the last reply.
func (r *systemDNS) Close() error {
	r.resolved.Close()
	return r.redirects.Close()
}
