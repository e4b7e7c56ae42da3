package intercept

import (
	"errors"
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// redirectPriority precedes other programs' destination NAT, such as Docker's for its name server.
const redirectPriority = -110

// redirectTable brings the tunnel the UDP queries that are addressed to the system's name servers.
//
// So those servers can stay in resolv.conf, where they serve after a power loss, although musl asks all of them
// at once. The kernel lets no other process change this table, and deletes it when the process ends.
type redirectTable struct {
	options Options
	// conn owns the table. It is nil before the first Set.
	conn      *nftables.Conn
	redirects []redirect
}

// Set replaces the table's content.
func (r *redirectTable) Set(redirects []redirect) (err error) {
	if slices.Equal(redirects, r.redirects) {
		return nil
	}
	if r.conn == nil {
		if r.conn, err = nftables.New(nftables.AsLasting()); err != nil {
			return err
		}
	}
	table := newFirewallTable(r.options.Interface + "/dns")
	table.Flags = nftables.TableFlagOwner
	queueDeletion(r.conn, table)
	r.conn.AddTable(table)
	queueChains(r.conn, table, r.buildChains(redirects))
	if err := r.conn.Flush(); err != nil {
		return fmt.Errorf("redirect DNS queries with nftables: %w", err)
	}
	r.redirects = redirects
	deleteDNSFlows(redirects)
	return nil
}

func (r *redirectTable) buildChains(redirects []redirect) []*ruleChain {
	const portRegister = unix.NFT_REG_2
	output := newBaseChain("output", nftables.ChainTypeNAT, nftables.ChainHookOutput, redirectPriority)
	output.addRule(matchForwardedQuery(), applyVerdict(expr.VerdictAccept))
	// A container has a copy of resolv.conf, and its queries are forwarded.
	prerouting := newBaseChain("prerouting", nftables.ChainTypeNAT, nftables.ChainHookPrerouting, redirectPriority)
	input := newBaseChain("input", nftables.ChainTypeFilter, nftables.ChainHookInput, redirectPriority)
	for _, entry := range redirects {
		version := getIPVersion(entry.server.Addr())
		addTranslation := func(chain *ruleChain, loadAddress statement, port uint16) {
			chain.addRule(matchDestination(entry.server.Addr()), matchUDPPort(entry.server.Port()), setConnectionMark(redirectedMark), loadAddress, statement{
				&expr.Immediate{Register: portRegister, Data: encodeBigEndian(port)},
				&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(version.protocol), RegAddrMin: register, RegProtoMin: portRegister},
			})
		}
		addTranslation(output, version.loadAddress(version.sourceOffset), entry.localPort)
		if target := entry.forwardedTarget; target.IsValid() {
			addTranslation(prerouting, statement{&expr.Immediate{Register: register, Data: target.Addr().AsSlice()}}, target.Port())
		}
		input.addRule(matchUDPPort(entry.localPort), loadMeta(expr.MetaKeyIIF).compare(expr.CmpOpNeq, encodeNative(loopbackIndex)), applyVerdict(expr.VerdictDrop))
	}
	return []*ruleChain{output, prerouting, input}
}

func (r *redirectTable) Close() error {
	if r.conn == nil {
		return nil
	}
	return errors.Join(r.Set(nil), r.conn.CloseLasting())
}

// markForwardedQuery exempts a socket from redirection. It needs CAP_NET_ADMIN, without which nothing is redirected.
func markForwardedQuery(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, forwardedQueryMark)
}
