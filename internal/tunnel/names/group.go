package names

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

const (
	// DefaultPort is the TCP port on which a gateway serves its table.
	DefaultPort = 18502
	maxGateways = 8
)

// Gateway is a member of a Group.
type Gateway struct {
	// Identity is the name in the gateway's certificate.
	Identity string
	Address  netip.AddrPort
}

// Group lists the gateways of one LAN, which divide a range among them.
type Group struct {
	// Gateways includes Self. Only the first may begin a new table without the others.
	Gateways []Gateway
	// Self is the identity of this gateway.
	Self string
}

// ParseGroup takes entries of the form IDENTITY=IP or IDENTITY=IP:PORT. Without entries it returns the zero value.
func ParseGroup(entries []string, self string) (Group, error) {
	if len(entries) == 0 {
		return Group{}, nil
	}
	if len(entries) < 2 || len(entries) > maxGateways {
		return Group{}, fmt.Errorf("gateway_count=%d, expected 2 to %d, including this gateway", len(entries), maxGateways)
	}
	group := Group{Self: self}
	for _, text := range entries {
		added, err := parseGateway(text)
		if err != nil {
			return Group{}, err
		}
		isRepeated := func(other Gateway) bool { return other.Identity == added.Identity || other.Address == added.Address }
		if slices.ContainsFunc(group.Gateways, isRepeated) {
			return Group{}, fmt.Errorf("gateway=%q repeats an identity or an address, expected each gateway to have its own", text)
		}
		group.Gateways = append(group.Gateways, added)
	}
	if !slices.Contains(group.listIdentities(), self) {
		return Group{}, fmt.Errorf("identities=%q lack this gateway's identity=%q", group.listIdentities(), self)
	}
	return group, nil
}

func parseGateway(text string) (Gateway, error) {
	separator := strings.LastIndexByte(text, '=')
	location, _ := netip.ParseAddrPort(text[separator+1:])
	if ip, err := netip.ParseAddr(text[separator+1:]); err == nil {
		location = netip.AddrPortFrom(ip, DefaultPort)
	}
	if separator <= 0 || location.Port() == 0 || location.Addr().IsUnspecified() {
		return Gateway{}, fmt.Errorf("gateway=%q, expected IDENTITY=IP or IDENTITY=IP:PORT", text)
	}
	return Gateway{text[:separator], netip.AddrPortFrom(location.Addr().Unmap(), location.Port())}, nil
}

// IsEmpty reports whether the tunnel has its range to itself.
func (g Group) IsEmpty() bool { return len(g.Gateways) == 0 }

// Port returns the port on which this gateway must listen.
func (g Group) Port() uint16 {
	return g.Gateways[slices.IndexFunc(g.Gateways, g.isSelf)].Address.Port()
}

func (g Group) isSelf(gateway Gateway) bool { return gateway.Identity == g.Self }

func (g Group) listPeers() []Gateway { return slices.DeleteFunc(slices.Clone(g.Gateways), g.isSelf) }

// listIdentities sorts its result, so that gateways which list each other in different orders still get disjoint blocks.
func (g Group) listIdentities() (identities []string) {
	for _, gateway := range g.Gateways {
		identities = append(identities, gateway.Identity)
	}
	slices.Sort(identities)
	return identities
}

func (g Group) selectBlock(addressRange netip.Prefix) block {
	if g.IsEmpty() {
		return newBlock(addressRange, 0, 1)
	}
	return newBlock(addressRange, slices.Index(g.listIdentities(), g.Self), len(g.Gateways))
}

// describeLayout is equal at gateways that divide the range in the same way.
func (g Group) describeLayout(addressRange netip.Prefix) string {
	return fmt.Sprintf("range=%s gateways=%q", addressRange, g.listIdentities())
}

// membership decides whether a table may allocate. Another gateway may hold entries in this one's block: from before
// the group had its present layout, or because this one has lost its files. So a table first joins the group, which
// means that it copies the table of every other gateway once, while that has the same layout.
//
// At each later start it only tries to, in case its files were restored from a backup. If a gateway then has another
// layout, the others may have divided the range anew meanwhile, so the table waits for that one.
type membership struct {
	hasJoined bool
	// isFounder is set at the first listed gateway in its first run. It joins without the gateways that are absent.
	isFounder bool
	// untried holds the identities whose first attempt of this run has not ended, and uncopied those that the join awaits.
	untried, uncopied map[string]bool
	// disagreeing holds those whose first attempt had outcomeRejected, until they are copied.
	disagreeing map[string]bool
}

// outcome is the result of an attempt to copy a gateway's table.
type outcome int

const (
	outcomeCopied outcome = iota
	// outcomeAbsent means that nothing accepted the connection.
	outcomeAbsent
	// outcomeRejected means that the gateway has another layout, or does not list this one.
	outcomeRejected
	outcomeFailed
)

func newMembership(group Group, hasJoined, isFirstRun bool) membership {
	if group.IsEmpty() {
		return membership{hasJoined: true}
	}
	peers := map[string]bool{}
	for _, peer := range group.listPeers() {
		peers[peer.Identity] = true
	}
	return membership{hasJoined, isFirstRun && group.isSelf(group.Gateways[0]), peers, maps.Clone(peers), map[string]bool{}}
}

func (m *membership) recordOutcome(identity string, result outcome) {
	if result == outcomeCopied || result == outcomeAbsent && m.isFounder && m.untried[identity] {
		delete(m.uncopied, identity)
	}
	if result == outcomeRejected && m.untried[identity] {
		m.disagreeing[identity] = true
	} else if result == outcomeCopied {
		delete(m.disagreeing, identity)
	}
	delete(m.untried, identity)
	m.hasJoined = m.hasJoined || len(m.uncopied) == 0
}

func (m *membership) hasTriedAll() bool { return len(m.untried) == 0 }

func (m *membership) checkJoined() error {
	switch {
	case !m.hasJoined:
		return fmt.Errorf("this gateway has never copied the names of gateways=%q: start them with the same --gateways and --range, "+
			"or remove them from --gateways", slices.Sorted(maps.Keys(m.uncopied)))
	case len(m.disagreeing) > 0:
		return fmt.Errorf("gateways=%q have rejected this gateway: give all the same --gateways and --range", slices.Sorted(maps.Keys(m.disagreeing)))
	case !m.hasTriedAll():
		return fmt.Errorf("this gateway is still copying the names of gateways=%q", slices.Sorted(maps.Keys(m.untried)))
	}
	return nil
}
