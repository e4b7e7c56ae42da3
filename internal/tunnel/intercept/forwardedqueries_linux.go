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
	// approvalTimeout runs from a probe. It bounds the delay of a new rule of the firewall.
	approvalTimeout = 5 * time.Minute
	// afterFirewallPriority follows the machine's firewall, also after the addition of a rank's priority.
	afterFirewallPriority = retranslatePriority
)

// forwardedQueryPaths chooses the path of other machines' queries in one IP version. On each path a query is inspected or
// dropped. A client reaches a name server that the machine's firewall denies it only if it may use the device, and the server is the machine's own.
//
// A probe is a query that keeps its destination, so that the firewall judges it, and is dropped behind the firewall.
// Each UDP flow to another server starts as one, and serveQueryLog answers it. An accepted TCP probe approves the next attempts.
//
// Approved queries, and those to the machine's servers, go to the device. If the firewall drops one, the client's next is a probe. If the firewall
// accepts that, the client's queries to that server stay probes, or over TCP go to a socket, for as long as they arrive. See journal/tunnel-resolver.md.
type forwardedQueryPaths struct {
	family ipVersion
	// deviceAttempts and devicePasses hold the clients with a recent query that was sent to the device, and that reached it.
	deviceAttempts, devicePasses filledSet
	// permits and socketAttempts hold pairs of a client and its name server.
	permits, socketAttempts filledSet
	// approvals holds such pairs for each of dnsProtocols.
	approvals map[byte]filledSet
	// choices holds the chain that translates the queries of each of dnsProtocols. gates holds the one that precedes it for other servers than the machine's.
	choices, gates map[byte]*ruleChain
	// forward takes the probes of every table that it precedes, as the prerouting chain takes their queries.
	forward *ruleChain
}

func newForwardedQueryPaths(family ipVersion, tablePriority nftables.ChainPriority) *forwardedQueryPaths {
	suffix := "_" + family.addressType.Name
	newSet := func(name string, keyType nftables.SetDatatype, timeout time.Duration) filledSet {
		return filledSet{Set: &nftables.Set{Name: name + suffix, KeyType: keyType, Dynamic: true, HasTimeout: true, Timeout: timeout}}
	}
	pairType := nftables.MustConcatSetType(family.addressType, family.addressType)
	paths := &forwardedQueryPaths{
		family:         family,
		deviceAttempts: newSet("device_attempts", family.addressType, deviceAttemptTimeout),
		devicePasses:   newSet("device_passes", family.addressType, devicePassTimeout),
		permits:        newSet("permits", pairType, permitTimeout),
		socketAttempts: newSet("socket_attempts", pairType, socketAttemptTimeout),
		approvals:      map[byte]filledSet{}, choices: map[byte]*ruleChain{}, gates: map[byte]*ruleChain{},
		forward: newBaseChain("forward"+suffix, nftables.ChainTypeFilter, nftables.ChainHookForward, afterFirewallPriority+tablePriority),
	}
	for protocol, name := range map[byte]string{unix.IPPROTO_UDP: "udp", unix.IPPROTO_TCP: "tcp"} {
		paths.approvals[protocol] = newSet(name+"_approvals", pairType, approvalTimeout)
		paths.choices[protocol], paths.gates[protocol] = newChain(name+suffix), newChain(name+"_gate"+suffix)
	}
	return paths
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

// matchProbes returns the alternative conditions of a probe. One needs no mark, because the firewall may overwrite that.
func (p *forwardedQueryPaths) matchProbes(protocol byte) []statement {
	isFirstPacket := isConnectSegment
	if protocol == unix.IPPROTO_UDP {
		// The third byte, which starts the count of answers, spares most later packets of another protocol's flow.
		isFirstPacket = loadTransportBytes(questionCountOffset, 3).equals(0, 1, 0)
	}
	isFamily := loadMeta(expr.MetaKeyNFPROTO).equals(p.family.protocol)
	return []statement{
		slices.Concat(isFamily, matchProtocol(protocol), matchConnectionMark(redirectedMark), isOriginalDirection),
		slices.Concat(isFamily, matchPort(protocol, dnsPort), isOriginalDirection, isFirstPacket, hasRemoteDestination),
	}
}

var hasRemoteDestination = loadDestinationType().equals(encodeNative(unix.RTN_UNICAST)...)

// build takes the address of the DNS server inside the device, which is invalid if the process does not read the device.
func (p *forwardedQueryPaths) build(deviceServer netip.Addr, ports redirectPorts) (sets []filledSet, chains []*ruleChain) {
	client, pair := p.loadClient(), p.loadPair()
	// A translation to the same address keeps a query from the later tables.
	toProbe := slices.Concat(setConnectionMark(redirectedMark), p.family.loadAddress(p.family.destinationOffset),
		statement{&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(p.family.protocol), RegAddrMin: register}})
	input := newBaseChain("input_"+p.family.addressType.Name, nftables.ChainTypeFilter, nftables.ChainHookInput, afterFirewallPriority)
	isRedirected := slices.Concat(matchConnectionMark(redirectedMark), isOriginalDirection)
	isToDevice := matchDevice(expr.MetaKeyOIFGROUP)
	p.forward.addRule(isRedirected, isToDevice, client.addTo(p.devicePasses, 0))
	p.forward.addRule(isToDevice, applyVerdict(expr.VerdictAccept))
	for _, protocol := range dnsProtocols {
		choice, gate, port := p.choices[protocol], p.gates[protocol], ports.getPort(protocol)
		// nft can load its own listing of a translation to a port only after a match of the protocol.
		isProtocol := matchProtocol(protocol)
		toPermittedPath, onAcceptance := redirectTo(port), pair.addTo(p.approvals[protocol], 0)
		if protocol == unix.IPPROTO_UDP && ports.hasQueryLog {
			toPermittedPath, onAcceptance = toProbe, statement{&expr.Log{Key: 1 << unix.NFTA_LOG_GROUP, Group: port}}
		}
		if deviceServer.IsValid() {
			toDevice := translateTo(p.family, loadConstant(deviceServer.AsSlice()), forwardedQueryPort)
			choice.addRule(isProtocol, client.isIn(p.devicePasses), toDevice)
			choice.addRule(pair.isIn(p.permits), pair.isNotIn(p.socketAttempts),
				pair.addTo(p.socketAttempts, 0), pair.addTo(p.permits, revokedPermitTimeout))
			choice.addRule(isProtocol, pair.isIn(p.permits), toPermittedPath)
			// A probe for an address of this machine would not pass the forward hook.
			choice.addRule(client.isIn(p.deviceAttempts), hasRemoteDestination, toProbe)
			choice.addRule(client.addTo(p.deviceAttempts, 0))
			choice.addRule(isProtocol, toDevice)
		} else {
			choice.addRule(isProtocol, redirectTo(port))
		}
		gate.addRule(pair.isIn(p.approvals[protocol]), jumpTo(choice))
		gate.addRule(toProbe)
		input.addRule(matchPort(protocol, port), isRedirected, pair.isIn(p.permits), pair.addTo(p.permits, 0))

		accepted := newChain("accepted_" + choice.Name)
		accepted.addRule(client.isIn(p.deviceAttempts), pair.addTo(p.permits, 0))
		accepted.addRule(pair.isIn(p.permits), pair.addTo(p.permits, 0))
		accepted.addRule(onAcceptance)
		accepted.addRule(applyVerdict(expr.VerdictDrop))
		for _, isProbe := range p.matchProbes(protocol) {
			p.forward.addRule(isProbe, jumpTo(accepted))
		}
		sets, chains = append(sets, p.approvals[protocol]), append(chains, choice, gate, accepted)
	}
	return append(sets, p.deviceAttempts, p.devicePasses, p.permits, p.socketAttempts), append(chains, p.forward, input)
}
