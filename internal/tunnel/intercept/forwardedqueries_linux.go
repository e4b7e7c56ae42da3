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
// Each UDP query to another server is one, and serveQueryLog answers it. An accepted TCP probe approves the next attempts.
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
	// choices holds the chain that chooses the path for each of dnsProtocols. gates holds the one that precedes it for other servers than the machine's.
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

func (p *forwardedQueryPaths) getServerRegister() uint32 {
	const wordSize = 4
	return unix.NFT_REG32_00 + p.family.addressType.Bytes/wordSize
}

// loadPair loads the client and the name server of a query that has not been translated.
func (p *forwardedQueryPaths) loadPair() statement {
	return append(p.loadClient(), &expr.Payload{
		DestRegister: p.getServerRegister(), Base: expr.PayloadBaseNetworkHeader, Offset: p.family.destinationOffset, Len: p.family.addressType.Bytes,
	})
}

// loadTranslatedPair is loadPair for one that has.
func (p *forwardedQueryPaths) loadTranslatedPair() statement {
	return append(p.loadClient(), &expr.Ct{Key: p.family.destinationKey, Register: p.getServerRegister(), Direction: originalDirection})
}

var hasRemoteDestination = loadDestinationType().equals(encodeNative(unix.RTN_UNICAST)...)

// pathActions holds the end of a rule for each path.
type pathActions struct{ toDevice, toSocket, toProbe statement }

// buildTranslations leaves toDevice nil if deviceServer is invalid.
func (p *forwardedQueryPaths) buildTranslations(protocol byte, deviceServer netip.Addr, port uint16) pathActions {
	// nft can load its own listing of a translation to a port only after a match of the protocol.
	isProtocol := matchProtocol(protocol)
	actions := pathActions{
		toSocket: slices.Concat(isProtocol, redirectTo(port)),
		// A translation to the same address keeps a query from the later tables.
		toProbe: slices.Concat(setConnectionMark(redirectedMark), p.family.loadAddress(p.family.destinationOffset),
			statement{&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(p.family.protocol), RegAddrMin: register}}),
	}
	if deviceServer.IsValid() {
		actions.toDevice = slices.Concat(isProtocol, translateTo(p.family, loadConstant(deviceServer.AsSlice()), forwardedQueryPort))
	}
	return actions
}

// addChoiceRules fills the gate and the choice of protocol. toPermittedPath is for the clients that the firewall keeps from the device.
func (p *forwardedQueryPaths) addChoiceRules(protocol byte, actions pathActions, toPermittedPath statement) {
	client, pair, choice, gate := p.loadClient(), p.loadPair(), p.choices[protocol], p.gates[protocol]
	gate.addRule(pair.isIn(p.approvals[protocol]), jumpTo(choice))
	gate.addRule(actions.toProbe)
	if actions.toDevice == nil {
		choice.addRule(actions.toSocket)
		return
	}
	choice.addRule(client.isIn(p.devicePasses), actions.toDevice)
	choice.addRule(pair.isIn(p.permits), pair.isNotIn(p.socketAttempts), pair.addTo(p.socketAttempts, 0), pair.addTo(p.permits, revokedPermitTimeout))
	choice.addRule(pair.isIn(p.permits), toPermittedPath)
	// A probe for an address of this machine would not pass the forward hook.
	choice.addRule(client.isIn(p.deviceAttempts), hasRemoteDestination, actions.toProbe)
	choice.addRule(client.addTo(p.deviceAttempts, 0))
	choice.addRule(actions.toDevice)
}

// build adds the translation of each conntrackZone to prerouting. deviceServer is the address of the DNS server inside
// the device, and is invalid if the process does not read the device.
func (p *forwardedQueryPaths) build(prerouting *ruleChain, deviceServer netip.Addr, deviceZone conntrackZone, ports redirectPorts) (sets []filledSet, chains []*ruleChain) {
	client, pair, isFamily, socketZone := p.loadClient(), p.loadPair(), matchFamily(p.family), getSocketZone(ports.udp)
	isUDP := slices.Concat(isFamily, matchProtocol(unix.IPPROTO_UDP))
	translations := p.buildTranslations(unix.IPPROTO_UDP, deviceServer, ports.udp)
	zones := pathActions{toSocket: chooseZone(socketZone), toProbe: chooseZone(probeZone)}
	prerouting.addRule(isUDP, matchZone(socketZone), translations.toSocket)
	prerouting.addRule(isUDP, matchZone(probeZone), translations.toProbe)
	if deviceServer.IsValid() {
		zones.toDevice = chooseZone(deviceZone)
		prerouting.addRule(isUDP, matchZone(deviceZone), translations.toDevice)
	}
	onAcceptance := map[byte]statement{}
	for protocol, approvals := range p.approvals {
		onAcceptance[protocol] = pair.addTo(approvals, 0)
	}
	if ports.hasQueryLog {
		onAcceptance[unix.IPPROTO_UDP] = statement{&expr.Log{Key: 1 << unix.NFTA_LOG_GROUP, Group: ports.udp}}
		p.addChoiceRules(unix.IPPROTO_UDP, zones, zones.toProbe)
	} else {
		p.addChoiceRules(unix.IPPROTO_UDP, zones, zones.toSocket)
	}
	translations = p.buildTranslations(unix.IPPROTO_TCP, deviceServer, ports.tcp)
	p.addChoiceRules(unix.IPPROTO_TCP, translations, translations.toSocket)

	input := newBaseChain("input_"+p.family.addressType.Name, nftables.ChainTypeFilter, nftables.ChainHookInput, afterFirewallPriority)
	isRedirected, isToDevice := slices.Concat(matchConnectionMark(redirectedMark), isOriginalDirection), matchDevice(expr.MetaKeyOIFGROUP)
	accepted := map[byte]*ruleChain{}
	for _, protocol := range dnsProtocols {
		input.addRule(matchPort(protocol, ports.getPort(protocol)), isRedirected, p.loadTranslatedPair().isIn(p.permits), p.loadTranslatedPair().addTo(p.permits, 0))
		chain := newChain("accepted_" + p.choices[protocol].Name)
		chain.addRule(client.isIn(p.deviceAttempts), pair.addTo(p.permits, 0))
		chain.addRule(pair.isIn(p.permits), pair.addTo(p.permits, 0))
		chain.addRule(onAcceptance[protocol])
		chain.addRule(applyVerdict(expr.VerdictDrop))
		accepted[protocol] = chain
		sets, chains = append(sets, p.approvals[protocol]), append(chains, p.choices[protocol], p.gates[protocol], chain)
	}
	p.forward.addRule(isUDP, matchZone(probeZone), jumpTo(accepted[unix.IPPROTO_UDP]))
	p.forward.addRule(isRedirected, isToDevice, client.addTo(p.devicePasses, 0))
	p.forward.addRule(isToDevice, applyVerdict(expr.VerdictAccept))
	// The firewall may have overwritten the mark of a probe. A connection that another program has translated is none.
	isUntranslated := loadConntrack(expr.CtKeySTATUS).hasBits(destinationNATStatus, 0)
	p.forward.addRule(isFamily, matchPort(unix.IPPROTO_TCP, dnsPort), isOriginalDirection, isUntranslated, hasRemoteDestination, jumpTo(accepted[unix.IPPROTO_TCP]))
	return append(sets, p.deviceAttempts, p.devicePasses, p.permits, p.socketAttempts), append(chains, p.forward, input)
}
