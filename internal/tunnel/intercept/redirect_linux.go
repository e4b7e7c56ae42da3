package intercept

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// A redirected query has its original destination between these two, which enclose the machine's firewall.
	untranslatePriority, retranslatePriority = -70, 10000
	// leaseDuration is below the 5 s after which a C library asks its next server.
	leaseDuration        = 4 * time.Second
	leaseRenewalInterval = time.Second
	// questionCountOffset is from the start of the UDP header.
	questionCountOffset = 8 + 4
)

// queryMatcher describes the packets that are DNS queries for one tunnel to inspect: all to port 53, and those to the
// system's name servers on other ports. Its redirectTables and its refusalTable share it.
type queryMatcher struct {
	rank          rank
	interfaceName string
	// servers are the system's name servers, without zones.
	servers []netip.AddrPort
	// exempt holds the covered addresses whose port 53 is outside the tunnel.
	exempt []exemption
	// forwardedFamilies holds the IP versions in which the machine forwards packets.
	forwardedFamilies []ipVersion
}

// redirect describes where a process takes queries.
type redirect struct {
	queryMatcher
	ports redirectPorts
	// readsDevice sends other machines' queries to the device, which the machine's firewall treats as forwarding.
	readsDevice bool
}

// actionFunc returns the end of a rule for the queries of an IP version and a transport protocol.
type actionFunc func(family ipVersion, protocol byte) statement

var ipVersions, dnsProtocols = []ipVersion{ipVersion4, ipVersion6}, []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP}

// addServerRules adds the rules for the queries to server. A server on another port than 53 may use TCP for TLS.
func addServerRules(chain *ruleChain, server netip.AddrPort, getAction actionFunc) {
	for _, protocol := range dnsProtocols {
		if protocol == unix.IPPROTO_UDP || server.Port() == dnsPort {
			chain.addRule(matchDestination(server.Addr()), matchPort(protocol, server.Port()), getAction(getIPVersion(server.Addr()), protocol))
		}
	}
}

// addPortRules adds the rules for the queries to port 53 that meet conditions. Other protocols on that UDP port pass.
func addPortRules(chain *ruleChain, families []ipVersion, getAction actionFunc, conditions ...statement) {
	hasOneQuestion := loadTransportBytes(questionCountOffset, 2).equals(0, 1)
	for _, family := range families {
		isFamily := append(loadMeta(expr.MetaKeyNFPROTO).equals(family.protocol), slices.Concat(conditions...)...)
		chain.addRule(isFamily, matchPort(unix.IPPROTO_UDP, dnsPort), hasOneQuestion, getAction(family, unix.IPPROTO_UDP))
		chain.addRule(isFamily, matchPort(unix.IPPROTO_TCP, dnsPort), getAction(family, unix.IPPROTO_TCP))
	}
}

// newOutputChain returns a chain for this machine's queries, which so far passes those that have been inspected.
func (m queryMatcher) newOutputChain(name string, current stage) *ruleChain {
	chain := newBaseChain(name, nftables.ChainTypeNAT, nftables.ChainHookOutput, m.rank.getPriority(current))
	for sender := m.rank; sender < rankCount; sender++ {
		chain.addRule(sender.matchMark(), applyVerdict(expr.VerdictAccept))
		chain.addRule(loadMeta(expr.MetaKeyPRIORITY).equals(encodeNative(sender.getTrafficClass())...), applyVerdict(expr.VerdictAccept))
	}
	for _, mark := range []uint32{bypassMark, uninspectedMark} {
		chain.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(mark)...), applyVerdict(expr.VerdictAccept))
	}
	return chain
}

// newPreroutingChain is newOutputChain for the queries of other machines and of containers.
func (m queryMatcher) newPreroutingChain(name string, current stage) *ruleChain {
	chain := newBaseChain(name, nftables.ChainTypeNAT, nftables.ChainHookPrerouting, m.rank.getPriority(current))
	chain.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(refusedMark)...), applyVerdict(expr.VerdictAccept))
	return chain
}

// addOutputRules ends a chain of newOutputChain. A name server behind a tunnel is a service like any other.
func (m queryMatcher) addOutputRules(chain *ruleChain, getAction actionFunc) {
	chain.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	for _, server := range m.servers {
		if server.Port() != dnsPort {
			addServerRules(chain, server, getAction)
		}
	}
	addPortRules(chain, ipVersions, getAction)
}

// addPreroutingRules ends a chain of newPreroutingChain. It leaves the queries to this machine's own servers alone.
// getExemptAction serves the addresses in m.exempt.
func (m queryMatcher) addPreroutingRules(chain *ruleChain, getExemptAction, getAction actionFunc) {
	outputName := statement{&expr.Fib{Register: register, FlagDADDR: true, FlagMARK: true, ResultOIFNAME: true}}
	paddedName := make([]byte, unix.IFNAMSIZ)
	copy(paddedName, m.interfaceName)
	isQuery := loadTransportBytes(destinationPortOffset, 2).equals(encodeBigEndian(dnsPort)...)
	chain.addRule(isQuery, loadDestinationType().compare(expr.CmpOpNeq, encodeNative(unix.RTN_UNICAST)), applyVerdict(expr.VerdictAccept))
	for _, entry := range m.exempt {
		if family := getIPVersion(entry.subnet.Addr()); slices.Contains(m.forwardedFamilies, family) {
			addPortRules(chain, []ipVersion{family}, getExemptAction, matchExemption(entry))
		}
	}
	// This lookup has no ports, so only outboundMark makes it reach routingTable.
	clearMark := setPacketMark(outboundMark, 0)
	chain.addRule(isQuery, setPacketMark(outboundMark, outboundMark), outputName.equals(paddedName...), clearMark, applyVerdict(expr.VerdictAccept))
	chain.addRule(isQuery, clearMark)
	addPortRules(chain, m.forwardedFamilies, getAction)
}

// redirectTable brings a process the queries that are addressed to any name server.
//
// So the system's servers can stay in resolv.conf, where they serve after a power loss, although musl asks all of them
// at once. The kernel lets no other process change this table, and deletes it when the process ends.
// The tunnel's acts only under a lease, so that the resolver process takes the queries while the tunnel is paused.
type redirectTable struct {
	options Options
	stage   stage
	table   *nftables.Table
	// conn owns the table. It and stopRenewal are nil before the first Set.
	conn        *nftables.Conn
	stopRenewal context.CancelFunc
	// current is nil while there is no table.
	current *redirect
}

func newRedirectTable(options Options, current stage) *redirectTable {
	// nft refuses a whole saved ruleset that names an owned table. So no other run has this name,
	// and nft drops the final space when it loads this run's listing.
	table := newFirewallTable(fmt.Sprintf("%s/dns-%08x ", options.Interface, rand.Uint32()))
	table.Flags = nftables.TableFlagOwner
	return &redirectTable{options: options, stage: current, table: table}
}

// Set replaces the table's content. The rank of expected must not change between calls.
func (r *redirectTable) Set(expected redirect) (isChanged bool, err error) {
	if reflect.DeepEqual(&expected, r.current) {
		return false, nil
	}
	if r.conn == nil {
		if r.conn, err = nftables.New(nftables.AsLasting()); err != nil {
			return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
		}
		var ctx context.Context
		if ctx, r.stopRenewal = context.WithCancel(context.Background()); r.stage == tunnelStage {
			go repeatTask(ctx, nil, leaseRenewalInterval, func() { r.renewLease(ctx, expected.rank) })
		}
	}
	// Some kernels refuse payload writes in a user namespace, and some lack conntrack zones or the log statement.
	original, zones := buildOriginalDestinationChains(expected), r.buildReplyZoneChains(expected.ports)
	err = r.replaceContent(expected, slices.Concat(original, zones), zones, original, nil)
	if unlogged := expected; err != nil && expected.ports.hasQueryLog {
		unlogged.ports.hasQueryLog = false
		err = r.replaceContent(unlogged, slices.Concat(original, zones), zones, original, nil)
	}
	if err != nil {
		return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
	}
	if previous := r.current; previous == nil || !reflect.DeepEqual(previous.queryMatcher, expected.queryMatcher) {
		deleteUnredirectedFlows(expected.servers)
	}
	r.current = &expected
	return true, nil
}

// replaceContent adds the first of optionalChains that the kernel accepts.
func (r *redirectTable) replaceContent(expected redirect, optionalChains ...[]*ruleChain) (err error) {
	for _, optional := range optionalChains {
		sets, chains := r.build(expected)
		if err = replaceTable(r.conn, r.table, sets, append(chains, optional...)); err == nil {
			break
		}
	}
	return err
}

// renewLease sends an empty datagram, because a transaction would wake every program that watches nftables.
func (r *redirectTable) renewLease(ctx context.Context, owner rank) {
	sender := nameServers{prepareSocket: func(_ nameServer, descriptor uintptr) { owner.markSocket(descriptor) }}
	if socket, err := sender.dial(ctx, address.UDP, nameServer{AddrPort: r.getOwnServer()}); err == nil {
		_, _ = socket.Write(nil)
		socket.Close()
	}
}

func (r *redirectTable) getOwnServer() netip.AddrPort {
	return netip.AddrPortFrom(r.options.getDNSAddress(), dnsPort)
}

// translateTo takes the statement that loads the new destination address.
func translateTo(family ipVersion, loadAddress statement, port uint16) statement {
	const portRegister = unix.NFT_REG_2
	return slices.Concat(setConnectionMark(redirectedMark), loadAddress, statement{
		&expr.Immediate{Register: portRegister, Data: encodeBigEndian(port)},
		&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(family.protocol), RegAddrMin: register, RegProtoMin: portRegister},
	})
}

// redirectTo sends another machine's query to a port of the interface on which it has arrived.
func redirectTo(port uint16) statement {
	redirection := statement{&expr.Redir{RegisterProtoMin: register}}
	return slices.Concat(setConnectionMark(redirectedMark), loadConstant(encodeBigEndian(port)), redirection)
}

func (p redirectPorts) getPort(protocol byte) uint16 {
	if protocol == unix.IPPROTO_TCP {
		return p.tcp
	}
	return p.udp
}

func (r *redirectTable) build(expected redirect) (sets []filledSet, chains []*ruleChain) {
	output, prerouting := expected.newOutputChain("output", r.stage), expected.newPreroutingChain("prerouting", r.stage)
	leased, paths := []*ruleChain{output, prerouting}, map[ipVersion]*forwardedQueryPaths{}
	for _, family := range expected.forwardedFamilies {
		paths[family] = newForwardedQueryPaths(family, expected.rank.getPriority(r.stage)-rank(0).getPriority(tunnelStage))
		leased = append(leased, paths[family].forward)
	}
	if r.stage == tunnelStage {
		lease, renewal := r.buildLease(expected.rank, leased...)
		sets, chains = append(sets, lease), append(chains, renewal)
	}
	takeLocal := func(family ipVersion, protocol byte) statement {
		return translateTo(family, family.loadAddress(family.sourceOffset), expected.ports.getPort(protocol))
	}
	takeForwarded := func(family ipVersion, protocol byte) statement { return jumpTo(paths[family].choices[protocol]) }
	takeOwnLocal, takeOwnForwarded := takeLocal, takeForwarded
	var targets map[ipVersion]netip.Addr
	if expected.readsDevice {
		targets = map[ipVersion]netip.Addr{ipVersion4: r.options.getDNSAddress(), ipVersion6: r.options.getDNSIPv6Address()}
		// A translation to the same address keeps a query from the later tables.
		takeOwnLocal = func(family ipVersion, _ byte) statement {
			return translateTo(family, loadConstant(targets[family].AsSlice()), dnsPort)
		}
		takeOwnForwarded = takeOwnLocal
	}
	for _, family := range expected.forwardedFamilies {
		pathSets, pathChains := paths[family].build(targets[family], expected.ports)
		sets, chains = append(sets, pathSets...), append(chains, pathChains...)
	}
	addServerRules(output, r.getOwnServer(), takeOwnLocal)
	expected.addOutputRules(output, takeLocal)
	if slices.Contains(expected.forwardedFamilies, ipVersion4) {
		addServerRules(prerouting, r.getOwnServer(), takeOwnForwarded)
	}
	// A container has a copy of resolv.conf, which may name an address of this machine.
	for _, server := range expected.servers {
		if slices.Contains(expected.forwardedFamilies, getIPVersion(server.Addr())) && server.Addr().IsGlobalUnicast() {
			addServerRules(prerouting, server, takeForwarded)
		}
	}
	expected.addPreroutingRules(prerouting, takeForwarded, func(family ipVersion, protocol byte) statement { return jumpTo(paths[family].gates[protocol]) })
	return sets, append(chains, output, prerouting)
}

// buildLease makes chains pass every query unless renewLease has run within leaseDuration.
func (r *redirectTable) buildLease(owner rank, chains ...*ruleChain) (lease filledSet, renewal *ruleChain) {
	// A key cannot be a constant. This one has the same value for every packet that the rules concern.
	loadKey := loadConntrack(expr.CtKeyDIRECTION)
	lease = filledSet{
		&nftables.Set{Name: "lease", KeyType: nftables.TypeCTDir, Dynamic: true, HasTimeout: true, Timeout: leaseDuration},
		[]nftables.SetElement{{Key: []byte{originalDirection}}},
	}
	renewal = newBaseChain("renewal", nftables.ChainTypeFilter, nftables.ChainHookOutput, owner.getPriority(tunnelStage))
	// The resolver process has the same mark, and never sends to this address.
	renewal.addRule(owner.matchMark(), matchDestination(r.options.getDNSAddress()), loadKey.addTo(lease, 0))
	for _, chain := range chains {
		chain.addRule(loadKey.isNotIn(lease), applyVerdict(expr.VerdictAccept))
	}
	return lease, renewal
}

// buildReplyZoneChains puts the replies to redirected queries in the conntrack zone that refusalTable gives those.
func (r *redirectTable) buildReplyZoneChains(ports redirectPorts) []*ruleChain {
	output := newBaseChain("track_output", nftables.ChainTypeFilter, nftables.ChainHookOutput, beforeRawPriority)
	prerouting := newBaseChain("track_prerouting", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, beforeRawPriority)
	matchSourcePort := func(protocol byte, port uint16) statement {
		return append(matchProtocol(protocol), loadTransportBytes(sourcePortOffset, 2).equals(encodeBigEndian(port)...)...)
	}
	for _, protocol := range dnsProtocols {
		output.addRule(matchSourcePort(protocol, ports.getPort(protocol)), setDefaultZone())
		for _, server := range []netip.Addr{r.options.getDNSAddress(), r.options.getDNSIPv6Address()} {
			prerouting.addRule(matchSource(server), matchSourcePort(protocol, forwardedQueryPort), setDefaultZone())
		}
	}
	return []*ruleChain{output, prerouting}
}

// buildOriginalDestinationChains lets the machine's firewall filter a local query as its program sent it. The output hook
// reports the name server's interface even after translation, so the query would match neither a rule for DNS nor one for loopback.
// The later chains undo the first, which keeps the checksums valid.
func buildOriginalDestinationChains(expected redirect) []*ruleChain {
	untranslate := newBaseChain("untranslate", nftables.ChainTypeFilter, nftables.ChainHookOutput, untranslatePriority)
	// A chain in between that changes the mark or the DSCP reroutes the query to the name server, so this one reroutes it too.
	retranslate := newBaseChain("retranslate", nftables.ChainTypeRoute, nftables.ChainHookOutput, retranslatePriority+1)
	// The kernel finds no route to a link-local address for an unbound socket's packet that is already routed to loopback.
	retranslateLinkLocal := newBaseChain("retranslate_link_local", nftables.ChainTypeFilter, nftables.ChainHookOutput, retranslatePriority)
	linkLocalMask, linkLocalPrefix := netip.MustParseAddr("ffc0::").AsSlice(), netip.MustParseAddr("fe80::").AsSlice()
	isLinkLocal := ipVersion6.loadAddress(ipVersion6.destinationOffset).
		transform(linkLocalMask, make([]byte, len(linkLocalMask))).equals(linkLocalPrefix...)
	loadTuple := func(key expr.CtKey, direction uint32) statement {
		return statement{&expr.Ct{Key: key, Register: register, Direction: direction}}
	}
	serverPorts := []uint16{dnsPort}
	for _, server := range expected.servers {
		serverPorts = appendMissing(serverPorts, server.Port())
	}
	for _, family := range ipVersions {
		setDestination := func(loadAddress statement, port uint16) statement {
			return slices.Concat(loadConstant(encodeBigEndian(port)).writePayload(expr.PayloadBaseTransportHeader, destinationPortOffset, 2),
				loadAddress.writePayload(expr.PayloadBaseNetworkHeader, family.destinationOffset, family.addressType.Bytes))
		}
		for _, protocol := range dnsProtocols {
			for _, serverPort := range serverPorts {
				port := expected.ports.getPort(protocol)
				// nft can load its own listing of a tuple's port only after a match of a port.
				isRedirected := slices.Concat(matchConnectionMark(redirectedMark), isOriginalDirection, loadMeta(expr.MetaKeyNFPROTO).equals(family.protocol),
					loadTuple(expr.CtKeyPROTOSRC, replyDirection).equals(encodeBigEndian(port)...),
					loadTuple(expr.CtKeyPROTODST, originalDirection).equals(encodeBigEndian(serverPort)...))
				untranslate.addRule(matchPort(protocol, port), isRedirected, setDestination(loadTuple(family.destinationKey, originalDirection), serverPort))
				restore := setDestination(family.loadAddress(family.sourceOffset), port)
				if retranslate.addRule(matchPort(protocol, serverPort), isRedirected, restore); family == ipVersion6 {
					retranslateLinkLocal.addRule(matchPort(protocol, serverPort), isRedirected, isLinkLocal, restore)
				}
			}
		}
	}
	return []*ruleChain{untranslate, retranslate, retranslateLinkLocal}
}

// Close deletes the table. The flows that it has redirected keep their destination.
func (r *redirectTable) Close() error {
	if r.conn == nil {
		return nil
	}
	r.stopRenewal()
	queueDeletion(r.conn, r.table)
	err := errors.Join(r.conn.Flush(), r.conn.CloseLasting())
	r.conn, r.current = nil, nil
	return err
}
