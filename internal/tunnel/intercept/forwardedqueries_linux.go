package intercept

import (
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	// deviceAttemptTimeout spans two retransmissions of a C library. devicePassTimeout must exceed it.
	deviceAttemptTimeout, devicePassTimeout = 12 * time.Second, 15 * time.Second
	// permitTimeout runs from the last query that reached the socket.
	permitTimeout = 24 * time.Hour
	// Once in each socketAttemptTimeout, a query cuts permitTimeout to revokedPermitTimeout until it reaches the socket.
	socketAttemptTimeout, revokedPermitTimeout = 2 * time.Second, time.Second
	// afterFirewallPriority follows the machine's firewall.
	afterFirewallPriority = retranslatePriority
)

// forwardedQueryPaths chooses the path of other machines' queries in one IP version. On each path a query is inspected
// or dropped, and none gives a client a name server that the machine's firewall denies it unless it may use the device.
//
// A query goes to the device. If the firewall drops it, the client's next one is a probe: it keeps its destination,
// and is dropped after the firewall. If the firewall accepts the probe, that client's queries to that server
// go to a socket, for as long as the firewall lets them arrive there. See journal/tunnel-resolver.md.
type forwardedQueryPaths struct {
	family ipVersion
	// deviceAttempts and devicePasses hold the clients with a recent query that was sent to the device, and that reached it.
	deviceAttempts, devicePasses filledSet
	// permits and socketAttempts hold pairs of a client and its name server.
	permits, socketAttempts filledSet
	// choices holds the chain that translates the queries of each of dnsProtocols.
	choices map[byte]*ruleChain
}

func newForwardedQueryPaths(family ipVersion) *forwardedQueryPaths {
	newSet := func(name string, keyType nftables.SetDatatype, timeout time.Duration) filledSet {
		name += "_" + family.addressType.Name
		return filledSet{Set: &nftables.Set{Name: name, KeyType: keyType, Dynamic: true, HasTimeout: true, Timeout: timeout}}
	}
	pairType := nftables.MustConcatSetType(family.addressType, family.addressType)
	return &forwardedQueryPaths{
		family:         family,
		deviceAttempts: newSet("device_attempts", family.addressType, deviceAttemptTimeout),
		devicePasses:   newSet("device_passes", family.addressType, devicePassTimeout),
		permits:        newSet("permits", pairType, permitTimeout),
		socketAttempts: newSet("socket_attempts", pairType, socketAttemptTimeout),
		choices: map[byte]*ruleChain{
			unix.IPPROTO_UDP: newChain("udp_" + family.addressType.Name), unix.IPPROTO_TCP: newChain("tcp_" + family.addressType.Name),
		},
	}
}

func (p *forwardedQueryPaths) loadClient() statement {
	return p.family.loadAddress(p.family.sourceOffset)
}

// loadPair loads the client and the name server that it has chosen.
func (p *forwardedQueryPaths) loadPair() statement {
	const wordSize = 4
	serverRegister := unix.NFT_REG32_00 + p.family.addressType.Bytes/wordSize
	return append(p.loadClient(), &expr.Ct{Key: p.family.destinationKey, Register: serverRegister, Direction: originalDirection})
}

// build takes the address of the DNS server inside the device.
func (p *forwardedQueryPaths) build(deviceServer netip.Addr, ports redirectPorts) (sets []filledSet, chains []*ruleChain) {
	client, pair := p.loadClient(), p.loadPair()
	toDevice := translateTo(p.family, loadConstant(deviceServer.AsSlice()), forwardedQueryPort)
	// A translation to the same address keeps a query from the later tables.
	toProbe := slices.Concat(setConnectionMark(redirectedMark), p.family.loadAddress(p.family.destinationOffset),
		statement{&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(p.family.protocol), RegAddrMin: register}})
	name := p.family.addressType.Name
	forward := newBaseChain("forward_"+name, nftables.ChainTypeFilter, nftables.ChainHookForward, afterFirewallPriority)
	input := newBaseChain("input_"+name, nftables.ChainTypeFilter, nftables.ChainHookInput, afterFirewallPriority)
	isRedirected := slices.Concat(matchConnectionMark(redirectedMark), isOriginalDirection)
	for _, protocol := range dnsProtocols {
		choice, port := p.choices[protocol], ports.getPort(protocol)
		// nft can load its own listing of a translation to a port only after a match of the protocol.
		isProtocol := matchProtocol(protocol)
		choice.addRule(isProtocol, client.isIn(p.devicePasses), toDevice)
		choice.addRule(pair.isIn(p.permits), pair.isNotIn(p.socketAttempts),
			pair.addTo(p.socketAttempts, 0), pair.addTo(p.permits, revokedPermitTimeout))
		choice.addRule(isProtocol, pair.isIn(p.permits), redirectTo(port))
		// A probe for an address of this machine would not pass the forward hook.
		choice.addRule(client.isIn(p.deviceAttempts), loadDestinationType().equals(encodeNative(unix.RTN_UNICAST)...), toProbe)
		choice.addRule(client.addTo(p.deviceAttempts, 0))
		choice.addRule(isProtocol, toDevice)
		input.addRule(matchPort(protocol, port), isRedirected, pair.isIn(p.permits), pair.addTo(p.permits, 0))
		chains = append(chains, choice)
	}
	isToDevice := matchDevice(expr.MetaKeyOIFGROUP)
	forward.addRule(isRedirected, isToDevice, client.addTo(p.devicePasses, 0))
	forward.addRule(isToDevice, applyVerdict(expr.VerdictAccept))
	forward.addRule(isRedirected, pair.addTo(p.permits, 0))
	forward.addRule(isRedirected, loadMeta(expr.MetaKeyNFPROTO).equals(p.family.protocol), applyVerdict(expr.VerdictDrop))
	return []filledSet{p.deviceAttempts, p.devicePasses, p.permits, p.socketAttempts}, append(chains, forward, input)
}
