package intercept

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"sync"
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
	leaseSetName         = "lease"
)

// redirect describes where a process takes queries.
type redirect struct {
	queryMatcher
	ports redirectPorts
	// readsDevice sends other machines' queries to the device, which the machine's firewall treats as forwarding.
	readsDevice bool
	// deviceFamilies holds the IP versions in which the device forwards. In the others, only probes show what the machine would forward.
	deviceFamilies []ipVersion
	// firstSender is the result of rank.findFirstSender, or nil.
	firstSender *rank
}

// redirectTable brings a process the queries that are addressed to any name server.
//
// So the system's servers can stay in resolv.conf, where they serve after a power loss, although musl asks all of them
// at once. The kernel lets no other process change this table, and deletes it when the process ends.
// It takes queries only under a lease. The tunnel's expires, so that the resolver process takes them while the tunnel is paused.
type redirectTable struct {
	options Options
	stage   stage
	table   *nftables.Table
	// conn owns the table. It and stopRenewal are nil before the first Set.
	conn        *nftables.Conn
	stopRenewal func()
	// current is nil while there is no table.
	current *redirect
}

func newRedirectTable(options Options, current stage) *redirectTable {
	return &redirectTable{options: options, stage: current, table: newOwnedTable(options.Interface, "dns")}
}

// Set replaces the table's content. The rank of expected and onTakeover must not change between calls.
func (r *redirectTable) Set(expected redirect, onTakeover func()) (isChanged bool, err error) {
	if reflect.DeepEqual(&expected, r.current) {
		return false, nil
	}
	if r.conn == nil {
		if r.conn, err = nftables.New(nftables.AsLasting()); err != nil {
			return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
		}
		r.stopRenewal = r.startRenewal(expected.rank, onTakeover)
	}
	// Some kernels refuse payload writes in a user namespace, and some lack the log statement, or a reject before routing.
	original, resets := buildOriginalDestinationChains(expected), buildResetChains(expected.queryMatcher)
	optionalChains := [][]*ruleChain{slices.Concat(original, resets), original, resets, nil}
	err = r.replaceContent(expected, optionalChains)
	if unlogged := expected; err != nil && expected.ports.hasQueryLog {
		unlogged.ports.hasQueryLog = false
		err = r.replaceContent(unlogged, optionalChains)
	}
	if err != nil {
		return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
	}
	r.current = &expected
	return true, nil
}

// replaceContent adds the first of optionalChains that the kernel accepts.
func (r *redirectTable) replaceContent(expected redirect, optionalChains [][]*ruleChain) (err error) {
	for _, optional := range optionalChains {
		sets, chains := r.build(expected)
		if err = replaceTable(r.conn, r.table, sets, append(chains, optional...)); err == nil {
			break
		}
	}
	return err
}

// startRenewal returns a function after which no renewal is sent.
func (r *redirectTable) startRenewal(owner rank, onTakeover func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	if r.stage == tunnelStage {
		var renewalTime time.Time
		task.Go(func() {
			repeatTask(ctx, nil, leaseRenewalInterval, func() {
				if time.Since(renewalTime) > minLeaseGap {
					onTakeover()
				}
				renewalTime = time.Now()
				r.renewLease(ctx, owner)
			})
		})
	}
	return func() {
		cancel()
		task.Wait()
	}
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

// build returns two pairs of chains. The first chooses the conntrackZone of each UDP query. The second translates a flow's
// first packet: by that zone alone, or over TCP by the rules with which the first pair chooses.
func (r *redirectTable) build(expected redirect) (sets []filledSet, chains []*ruleChain) {
	lease, isLeaseExpired, renewal := r.buildLease(expected.rank)
	zoning := expected.newChains("zone_%s", nftables.ChainTypeFilter, expected.rank.getZonePriority(r.stage))
	translation := expected.newChains("%s", nftables.ChainTypeNAT, expected.rank.getPriority(r.stage))
	// Another ruleset may use the number of a conntrackZone for its own flows.
	passOtherPorts := append(expected.matchOtherUDPPorts(), applyVerdict(expr.VerdictAccept)...)
	translation.addRule(passOtherPorts)
	var deviceServers map[ipVersion]netip.Addr
	if expected.readsDevice {
		deviceServers = map[ipVersion]netip.Addr{ipVersion4: r.options.getDNSAddress(), ipVersion6: r.options.getDNSIPv6Address()}
		maps.DeleteFunc(deviceServers, func(family ipVersion, _ netip.Addr) bool { return !slices.Contains(expected.deviceFamilies, family) })
	}
	paths := map[ipVersion]*forwardedQueryPaths{}
	for _, family := range expected.forwardedFamilies {
		paths[family] = newForwardedQueryPaths(family, expected.rank.getPriority(r.stage)-rank(0).getPriority(tunnelStage))
		paths[family].forward.addRule(isLeaseExpired, applyVerdict(expr.VerdictAccept))
		paths[family].forward.addRule(matchZone(probeZone), passOtherPorts)
		passBridgedFrames(paths[family].forward, expected.bridges)
		pathSets, pathChains := paths[family].build(translation.prerouting, deviceServers[family], r.options.getDeviceZone(), expected.ports)
		sets, chains = append(sets, pathSets...), append(chains, pathChains...)
	}
	socketZone := getSocketZone(expected.ports.udp)
	translateLocal := actionFunc(func(family ipVersion, protocol byte) statement {
		return translateTo(family, family.loadAddress(family.sourceOffset), expected.ports.getPort(protocol))
	})
	for _, family := range ipVersions {
		translation.output.addRule(matchFamily(family), matchProtocol(unix.IPPROTO_UDP), matchZone(socketZone), translateLocal(family, unix.IPPROTO_UDP))
	}
	r.addReplyRules(zoning, expected.ports)
	for _, pair := range []chainPair{zoning, translation} {
		pair.addRule(isLeaseExpired, applyVerdict(expr.VerdictAccept))
	}
	if expected.readsDevice {
		// The default zone, and a translation to the same address, keep a query from the later tables.
		keepDestination := translateTo(ipVersion4, loadConstant(r.options.getDNSAddress().AsSlice()), dnsPort)
		for _, chain := range zoning.list() {
			addServerRules(chain, r.getOwnServer(), repeatAction(chooseZone(defaultZone)))
		}
		for _, chain := range translation.list() {
			addServerRules(chain, r.getOwnServer(), repeatAction(matchZone(defaultZone), keepDestination))
		}
	}
	r.addQueryRules(zoning, expected, unix.IPPROTO_UDP, repeatAction(chooseZone(socketZone)), paths)
	r.addQueryRules(translation, expected, unix.IPPROTO_TCP, translateLocal, paths)
	return append(sets, lease), slices.Concat(chains, renewal, zoning.list(), translation.list())
}

// addQueryRules ends chains with the rules for the queries of protocol.
func (r *redirectTable) addQueryRules(chains chainPair, expected redirect, protocol byte, takeLocal actionFunc, paths map[ipVersion]*forwardedQueryPaths) {
	takeLocal = takeLocal.restrictTo(protocol)
	takeForwarded := actionFunc(func(family ipVersion, _ byte) statement { return jumpTo(paths[family].choices[protocol]) }).restrictTo(protocol)
	probeForwarded := actionFunc(func(family ipVersion, _ byte) statement { return jumpTo(paths[family].gates[protocol]) }).restrictTo(protocol)
	// A container has a copy of resolv.conf, which may name an address of this machine.
	servers := slices.DeleteFunc(slices.Clone(expected.servers), func(server netip.AddrPort) bool {
		return !slices.Contains(expected.deviceFamilies, getIPVersion(server.Addr()))
	})
	if !expected.readsDevice {
		addServerRules(chains.output, r.getOwnServer(), takeLocal)
		servers = append(servers, r.getOwnServer())
	}
	if expected.firstSender != nil && protocol == unix.IPPROTO_UDP {
		expected.firstSender.passEarlierQueries(chains)
	}
	expected.addOutputRules(chains.output, takeLocal)
	for _, server := range servers {
		if paths[getIPVersion(server.Addr())] != nil && server.Addr().IsGlobalUnicast() {
			addServerRules(chains.prerouting, server, takeForwarded)
		}
	}
	expected.addPreroutingRules(chains.prerouting, takeForwarded, probeForwarded)
}

// buildLease returns a set with one element, and a match for its absence. The tunnel's element expires unless renewLease has run within leaseDuration.
func (r *redirectTable) buildLease(owner rank) (lease filledSet, isExpired statement, renewal []*ruleChain) {
	// A key cannot be a constant. This one has the same value for every packet.
	loadKey := loadMeta(expr.MetaKeyMARK).transform(encodeNative(0), encodeNative(0))
	lease = filledSet{&nftables.Set{Name: leaseSetName, KeyType: nftables.TypeMark}, []nftables.SetElement{{Key: encodeNative(0)}}}
	if r.stage == tunnelStage {
		lease.Dynamic, lease.HasTimeout, lease.Timeout = true, true, leaseDuration
		chain := newBaseChain("renewal", nftables.ChainTypeFilter, nftables.ChainHookOutput, owner.getPriority(tunnelStage))
		// The resolver process has the same mark, and never sends to this address.
		chain.addRule(owner.matchMark(), matchDestination(r.options.getDNSAddress()), loadKey.addTo(lease, 0))
		renewal = append(renewal, chain)
	}
	return lease, loadKey.isNotIn(lease), renewal
}

// addReplyRules puts the replies to redirected queries in the zones of those.
func (r *redirectTable) addReplyRules(zoning chainPair, ports redirectPorts) {
	matchSourcePort := func(protocol byte, port uint16) statement {
		return append(matchProtocol(protocol), loadTransportBytes(sourcePortOffset, 2).equals(encodeBigEndian(port)...)...)
	}
	for network, protocol := range protocolNumbers {
		chooseZoneOf := func(port uint16) statement { return chooseZone(r.options.selectZone(network, port)) }
		port := ports.getPort(byte(protocol))
		zoning.output.addRule(matchSourcePort(byte(protocol), port), chooseZoneOf(port))
		for _, server := range []netip.Addr{r.options.getDNSAddress(), r.options.getDNSIPv6Address()} {
			zoning.prerouting.addRule(matchSource(server), matchSourcePort(byte(protocol), forwardedQueryPort), chooseZoneOf(forwardedQueryPort))
		}
		zoning.prerouting.addRule(matchSource(r.options.getDNSAddress()), matchSourcePort(byte(protocol), dnsPort), chooseZone(defaultZone))
	}
}

// buildResetChains ends the TCP connections to name servers that are older than the table. refusalTable would leave them hanging.
func buildResetChains(matcher queryMatcher) []*ruleChain {
	reset := repeatAction(statement{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}}).restrictTo(unix.IPPROTO_TCP)
	chains := matcher.newUntranslatedChains("reset_%s", resetPriority)
	matcher.addOutputRules(chains.output, reset)
	matcher.addPreroutingRules(chains.prerouting, reset, reset)
	return chains.list()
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
	serverPorts := expected.listServerPorts()
	for _, family := range ipVersions {
		setDestination := func(loadAddress statement, port uint16) statement {
			return slices.Concat(loadConstant(encodeBigEndian(port)).writePayload(expr.PayloadBaseTransportHeader, destinationPortOffset, 2),
				loadAddress.writePayload(expr.PayloadBaseNetworkHeader, family.destinationOffset, family.addressType.Bytes))
		}
		for _, protocol := range dnsProtocols {
			for _, serverPort := range serverPorts {
				port := expected.ports.getPort(protocol)
				// nft can load its own listing of a tuple's port only after a match of a port.
				isRedirected := slices.Concat(matchConnectionMark(redirectedMark), isOriginalDirection, matchFamily(family),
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

// EndLease leaves new queries to the later tables. The replies to earlier ones pass until Close. Set must not follow it.
func (r *redirectTable) EndLease() error {
	if r.current == nil {
		return nil
	}
	r.stopRenewal()
	r.conn.FlushSet(&nftables.Set{Table: r.table, Name: leaseSetName})
	return r.conn.Flush()
}

// Close deletes the table.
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
