package intercept

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

const (
	// redirectPriority, plus any rank, precedes other programs' destination NAT, such as Docker's for its name server.
	redirectPriority = -110 - rankCount
	// leaseDuration is below the 5 s after which a C library asks its next server.
	leaseDuration        = 4 * time.Second
	leaseRenewalInterval = time.Second
)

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
	if err := replaceTable(r.conn, r.table, sets, chains); err != nil {
		return false, fmt.Errorf("redirect DNS queries with nftables: %w", err)
	}
	r.redirects = redirects
	deleteDNSFlows(redirects)
	return true, nil
}

// renewLease sends an empty datagram, because a transaction would wake every program that watches nftables.
func (r *redirectTable) renewLease(ctx context.Context) {
	sender := nameServers{prepareSocket: func(_ netip.AddrPort, descriptor uintptr) { r.rank.markSocket(descriptor) }}
	if socket, err := sender.dial(ctx, address.UDP, netip.AddrPortFrom(r.options.getDNSAddress(), dnsPort)); err == nil {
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
	for _, entry := range redirects {
		family := getIPVersion(entry.server.Addr())
		addTranslation := func(chain *ruleChain, protocol byte, loadAddress statement, port uint16) {
			chain.addRule(matchDestination(entry.server.Addr()), matchPort(protocol, entry.server.Port()), setConnectionMark(redirectedMark), loadAddress, statement{
				&expr.Immediate{Register: portRegister, Data: encodeBigEndian(port)},
				&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(family.protocol), RegAddrMin: register, RegProtoMin: portRegister},
			})
		}
		for protocol, port := range map[byte]uint16{unix.IPPROTO_UDP: entry.localUDPPort, unix.IPPROTO_TCP: entry.localTCPPort} {
			if port != 0 {
				addTranslation(output, protocol, family.loadAddress(family.sourceOffset), port)
				input.addRule(matchPort(protocol, port), loadKey.isIn(lease), applyVerdict(expr.VerdictDrop))
			}
		}
		if target := entry.forwardedTarget; target.IsValid() {
			addTranslation(prerouting, unix.IPPROTO_UDP, statement{&expr.Immediate{Register: register, Data: target.Addr().AsSlice()}}, target.Port())
		}
	}
	return []filledSet{lease}, []*ruleChain{renewal, output, prerouting, input}
}

func (r *redirectTable) Close() error {
	if r.conn == nil {
		return nil
	}
	r.stopRenewal()
	_, err := r.Set(nil)
	return errors.Join(err, r.conn.CloseLasting())
}
