package intercept

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// redirectPriority, plus any rank, precedes other programs' destination NAT, such as Docker's for its name server.
	redirectPriority = -110 - rankCount
	// A redirected query has its original destination between these two, which follow every name filter and enclose the machine's firewall.
	untranslatePriority, retranslatePriority = nameFilterPriority + rankCount, 10000
	// leaseDuration is below the 5 s after which a C library asks its next server.
	leaseDuration        = 4 * time.Second
	leaseRenewalInterval = time.Second
)

// unlistedLocalServer stands for the other name servers on this machine. Its redirect takes only the queries that the name filter refuses.
var unlistedLocalServer = nameServer{AddrPort: netip.AddrPortFrom(netip.IPv6Unspecified(), 0)}

// redirectTable brings the tunnel the queries that are addressed to the system's name servers.
//
// So those servers can stay in resolv.conf, where they serve after a power loss, although musl asks all of them
// at once. The kernel lets no other process change this table, and deletes it when the process ends.
// It acts only under a lease, so that other names resolve while the process is paused.
type redirectTable struct {
	options Options
	rank    rank
	table   *nftables.Table
	// conn owns the table. It and stopRenewal are nil before the first Set.
	conn        *nftables.Conn
	stopRenewal context.CancelFunc
	redirects   []redirect
}

func newRedirectTable(options Options, rank rank) *redirectTable {
	// nft refuses a whole saved ruleset that names an owned table. So no other run has this name,
	// and nft drops the final space when it loads this run's listing.
	table := newFirewallTable(fmt.Sprintf("%s/dns-%08x ", options.Interface, rand.Uint32()))
	table.Flags = nftables.TableFlagOwner
	return &redirectTable{options: options, rank: rank, table: table}
}

// Set replaces the table's content.
func (r *redirectTable) Set(redirects []redirect) (isChanged bool, err error) {
	if slices.Equal(redirects, r.redirects) {
		return false, nil
	}
	if r.conn == nil {
		if r.conn, err = nftables.New(nftables.AsLasting()); err != nil {
			return false, err
		}
		var ctx context.Context
		ctx, r.stopRenewal = context.WithCancel(context.Background())
		go repeatTask(ctx, nil, leaseRenewalInterval, func() { r.renewLease(ctx) })
	}
	sets, chains := r.build(redirects)
	if replaceTable(r.conn, r.table, sets, slices.Concat(chains, buildOriginalDestinationChains(redirects), r.buildLocalDiversionChains(redirects))) != nil {
		// Some kernels refuse payload writes in a user namespace.
		sets, chains = r.build(redirects)
		err = replaceTable(r.conn, r.table, sets, chains)
	}
	if err != nil {
		return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
	}
	r.redirects = redirects
	deleteDNSFlows(redirects)
	return true, nil
}

// renewLease sends an empty datagram, because a transaction would wake every program that watches nftables.
func (r *redirectTable) renewLease(ctx context.Context) {
	sender := nameServers{prepareSocket: func(_ nameServer, descriptor uintptr) { r.rank.markSocket(descriptor) }}
	if socket, err := sender.dial(ctx, address.UDP, nameServer{AddrPort: netip.AddrPortFrom(r.options.getDNSAddress(), dnsPort)}); err == nil {
		_, _ = socket.Write(nil)
		socket.Close()
	}
}

func (r *redirectTable) build(redirects []redirect) ([]filledSet, []*ruleChain) {
	const portRegister = unix.NFT_REG_2
	// A key cannot be a constant. This one has the same value for every packet that the rules concern.
	loadKey := loadConntrack(expr.CtKeyDIRECTION)
	lease := filledSet{
		&nftables.Set{Name: "lease", KeyType: nftables.TypeCTDir, Dynamic: true, HasTimeout: true, Timeout: leaseDuration},
		[]nftables.SetElement{{Key: []byte{originalDirection}}},
	}
	renewal := newBaseChain("renewal", nftables.ChainTypeFilter, nftables.ChainHookOutput, redirectPriority)
	renewal.addRule(r.rank.matchMark(), loadKey, statement{&expr.Dynset{SrcRegKey: register, SetName: lease.Name, Operation: unix.NFT_DYNSET_OP_UPDATE}})

	output := newBaseChain("output", nftables.ChainTypeNAT, nftables.ChainHookOutput, r.rank.addTo(redirectPriority))
	for sender := r.rank; sender < rankCount; sender++ {
		output.addRule(sender.matchMark(), applyVerdict(expr.VerdictAccept))
	}
	// A container has a copy of resolv.conf, and its queries are forwarded.
	prerouting := newBaseChain("prerouting", nftables.ChainTypeNAT, nftables.ChainHookPrerouting, r.rank.addTo(redirectPriority))
	for _, chain := range []*ruleChain{output, prerouting} {
		chain.addRule(loadKey.isNotIn(lease), applyVerdict(expr.VerdictAccept))
	}
	input := newBaseChain("input", nftables.ChainTypeFilter, nftables.ChainHookInput, redirectPriority)
	input.addRule(loadMeta(expr.MetaKeyIIF).equals(encodeNative(loopbackIndex)...), applyVerdict(expr.VerdictAccept))
	// A rule for one link precedes that for any link.
	for _, entry := range slices.SortedStableFunc(slices.Values(redirects), func(a, b redirect) int { return b.server.linkIndex - a.server.linkIndex }) {
		family, matchServer := getIPVersion(entry.server.Addr()), matchDestination(entry.server.Addr())
		if entry.server.linkIndex != 0 {
			matchServer = append(matchServer, loadMeta(expr.MetaKeyOIF).equals(encodeNative(uint32(entry.server.linkIndex))...)...)
		}
		addTranslation := func(chain *ruleChain, protocol byte, loadAddress statement, port uint16) {
			chain.addRule(matchServer, matchPort(protocol, entry.server.Port()), setConnectionMark(redirectedMark), loadAddress, statement{
				&expr.Immediate{Register: portRegister, Data: encodeBigEndian(port)},
				&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(family.protocol), RegAddrMin: register, RegProtoMin: portRegister},
			})
		}
		for protocol, port := range entry.getLocalPortsByProtocol() {
			if entry.server != unlistedLocalServer {
				addTranslation(output, protocol, family.loadAddress(family.sourceOffset), port)
			}
			input.addRule(matchPort(protocol, port), loadKey.isIn(lease), applyVerdict(expr.VerdictDrop))
		}
		if target := entry.forwardedTarget; target.IsValid() {
			addTranslation(prerouting, unix.IPPROTO_UDP, loadConstant(target.Addr().AsSlice()), target.Port())
		}
	}
	return []filledSet{lease}, []*ruleChain{renewal, output, prerouting, input}
}

// buildOriginalDestinationChains lets the machine's firewall judge a local query as its program sent it. The output hook
// reports the name server's interface even after translation, so the query would match neither a rule for DNS nor one for loopback.
// The later chains undo the first, which keeps the checksums valid.
func buildOriginalDestinationChains(redirects []redirect) []*ruleChain {
	untranslate := newBaseChain("untranslate", nftables.ChainTypeFilter, nftables.ChainHookOutput, untranslatePriority)
	// A chain in between that changes the mark or the DSCP reroutes the query to the name server, so this one reroutes it too.
	retranslate := newBaseChain("retranslate", nftables.ChainTypeRoute, nftables.ChainHookOutput, retranslatePriority)
	// The kernel finds no route to a link-local address for an unbound socket's packet that is already routed to loopback.
	retranslateLinkLocal := newBaseChain("retranslate_link_local", nftables.ChainTypeFilter, nftables.ChainHookOutput, retranslatePriority)
	translatedPort := statement{&expr.Ct{Key: expr.CtKeyPROTOSRC, Direction: replyDirection, Register: register}}
	for _, entry := range redirects {
		if entry.server == unlistedLocalServer {
			continue
		}
		family := getIPVersion(entry.server.Addr())
		retranslateChain := retranslate
		if server := entry.server.Addr(); server.Is6() && server.IsLinkLocalUnicast() {
			retranslateChain = retranslateLinkLocal
		}
		setDestination := func(loadAddress statement, port uint16) statement {
			return slices.Concat(loadConstant(encodeBigEndian(port)).writePayload(expr.PayloadBaseTransportHeader, destinationPortOffset, 2),
				loadAddress.writePayload(expr.PayloadBaseNetworkHeader, family.destinationOffset, family.addressType.Bytes))
		}
		for protocol, port := range entry.getLocalPortsByProtocol() {
			isRedirected := slices.Concat(loadConntrack(expr.CtKeyMARK).hasBits(redirectedMark, redirectedMark), loadConntrack(expr.CtKeyDIRECTION).equals(originalDirection),
				loadMeta(expr.MetaKeyNFPROTO).equals(family.protocol), translatedPort.equals(encodeBigEndian(port)...))
			// nft can load its own listing of translatedPort only after a match of a port.
			untranslate.addRule(matchPort(protocol, port), isRedirected, setDestination(loadConstant(entry.server.Addr().AsSlice()), entry.server.Port()))
			retranslateChain.addRule(matchPort(protocol, entry.server.Port()), isRedirected, setDestination(family.loadAddress(family.sourceOffset), port))
		}
	}
	return []*ruleChain{untranslate, retranslate, retranslateLinkLocal}
}

// buildLocalDiversionChains takes the refused queries to this machine's addresses, which no routing rule can divert to the device.
// It changes the ports of single packets, because NAT would take the socket's later queries too. Loopback verifies no checksum.
func (r *redirectTable) buildLocalDiversionChains(redirects []redirect) []*ruleChain {
	const beforeConntrackPriority = -310
	index := slices.IndexFunc(redirects, func(entry redirect) bool { return entry.server == unlistedLocalServer })
	if index < 0 {
		return nil
	}
	port := encodeBigEndian(redirects[index].localUDPPort)
	mark, mask := r.rank.getDiversionMark()
	queries := newBaseChain("local_query", nftables.ChainTypeFilter, nftables.ChainHookOutput, retranslatePriority)
	queries.addRule(matchPort(unix.IPPROTO_UDP, dnsPort), loadMeta(expr.MetaKeyOIF).equals(encodeNative(loopbackIndex)...), loadMeta(expr.MetaKeyMARK).hasBits(mask, mark),
		loadConstant(port).writePayload(expr.PayloadBaseTransportHeader, destinationPortOffset, 2), setPacketMark(mask, 0), setTrafficClass(0))
	replies := newBaseChain("local_reply", nftables.ChainTypeFilter, nftables.ChainHookOutput, beforeConntrackPriority)
	replies.addRule(matchProtocol(unix.IPPROTO_UDP), loadTransportBytes(sourcePortOffset, 2).equals(port...),
		loadConstant(encodeBigEndian(dnsPort)).writePayload(expr.PayloadBaseTransportHeader, sourcePortOffset, 2))
	return []*ruleChain{queries, replies}
}

func (r redirect) getLocalPortsByProtocol() map[byte]uint16 {
	ports := map[byte]uint16{unix.IPPROTO_UDP: r.localUDPPort, unix.IPPROTO_TCP: r.localTCPPort}
	maps.DeleteFunc(ports, func(_ byte, port uint16) bool { return port == 0 })
	return ports
}

func (r *redirectTable) Close() error {
	if r.conn == nil {
		return nil
	}
	r.stopRenewal()
	_, err := r.Set(nil)
	return errors.Join(err, r.conn.CloseLasting())
}
