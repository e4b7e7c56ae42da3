package intercept

import (
	"hash/crc32"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	rankCount = 16
	// rankShift is the position of a rank in a packet's mark.
	rankShift = 27
	// v0.4.1 adds its rank to these for the chains that filter names, and that redirect queries.
	nameFilterPriority, nameFilterRedirectPriority = -89, -126
)

// rank orders the tunnels of a machine. A redirected query passes through them in that order, so each can answer for its names.
type rank uint32

// chooseRank avoids the ranks of other tunnels, running or stopped, which are in the priorities of their refusal chains.
// Its first choice depends on interfaceName, for tunnels that start together.
func chooseRank(interfaceName string) rank {
	isTaken := map[nftables.ChainPriority]bool{}
	for _, chain := range listOtherBaseChains(interfaceName) {
		isTaken[*chain.Priority] = true
		if strings.HasSuffix(chain.Table.Name, "/names") && *chain.Hooknum == *nftables.ChainHookOutput {
			// A tunnel of v0.4.1 must get no query in another tunnel's zone, and passes those with its own rank.
			isTaken[rank(*chain.Priority-nameFilterPriority).getPriority(refusalStage)] = true
			for priority := nftables.ChainPriority(nameFilterRedirectPriority); priority < untranslatedPriority; priority++ {
				isTaken[priority] = true
			}
		}
	}
	chosen := rank(crc32.ChecksumIEEE([]byte(interfaceName))-crc32.ChecksumIEEE([]byte(DefaultInterface))) % rankCount
	for attempt := 0; attempt < rankCount && isTaken[chosen.getPriority(refusalStage)]; attempt++ {
		chosen = (chosen + 1) % rankCount
	}
	return chosen
}

// listOtherBaseChains omits the tables of interfaceName that outlive their process.
func listOtherBaseChains(interfaceName string) []*nftables.Chain {
	own := []string{newRefusalTable(interfaceName).Name, newNameFilterTable(interfaceName).Name}
	chains, _ := new(nftables.Conn).ListChainsOfTableFamily(nftables.TableFamilyINet)
	return slices.DeleteFunc(chains, func(chain *nftables.Chain) bool {
		return chain.Priority == nil || !strings.HasPrefix(chain.Table.Name, tablePrefix) || slices.Contains(own, chain.Table.Name)
	})
}

// findFirstSender returns the highest rank below r whose tunnel chooses no conntrackZone, as in v0.5.0, or nil.
// That tunnel's NAT takes every query that has not passed it, and loses any that is in a zone.
func (r rank) findFirstSender(interfaceName string) (sender *rank) {
	hasPriority := map[nftables.ChainPriority]bool{}
	for _, chain := range listOtherBaseChains(interfaceName) {
		if strings.HasSuffix(chain.Table.Name, "/dns") {
			hasPriority[*chain.Priority] = true
		}
	}
	for lower := range r {
		if hasPriority[lower.getPriority(refusalStage)] && !hasPriority[lower.getZonePriority(refusalStage)] {
			sender = &lower
		}
	}
	return sender
}

// passEarlierQueries makes chains accept the queries that the tunnel with rank r has yet to inspect.
func (r rank) passEarlierQueries(chains chainPair) {
	accept := applyVerdict(expr.VerdictAccept)
	chains.prerouting.addRule(accept)
	chains.output.addRule(loadMeta(expr.MetaKeyMARK).hasBits(forwardedQueryMark, 0), accept)
	for lower := range r {
		chains.output.addRule(lower.matchMark(), accept)
	}
}

// stage orders the tables of one rank. The first that takes a query ends its way through all of them.
type stage int32

const (
	tunnelStage stage = iota
	resolverStage
	refusalStage
	stageCount
)

// getPriority returns a priority that precedes other programs' destination NAT, such as Docker's for its name server.
func (r rank) getPriority(current stage) nftables.ChainPriority {
	const firstPriority = -110 - rankCount*int32(stageCount)
	return nftables.ChainPriority(firstPriority + int32(r)*int32(stageCount) + int32(current))
}

// getZonePriority is getPriority for the chains that choose a conntrackZone. They follow the reassembly of fragments at -400,
// and precede the raw chains of other rulesets.
func (r rank) getZonePriority(current stage) nftables.ChainPriority {
	const distance = 240
	return r.getPriority(current) - distance
}

func (r rank) getMark() uint32 { return forwardedQueryMark | uint32(r)<<rankShift }

// getTrafficClass identifies the tunnel's own queries after another ruleset has overwritten their mark.
// Its low 4 bits, by which a queue selects a band, are 0.
func (r rank) getTrafficClass() uint32 { return deviceGroup<<16 | uint32(r)<<4 }

// markSocket identifies a socket's packets as the tunnel's own queries. It needs CAP_NET_ADMIN, without which nothing is redirected.
func (r rank) markSocket(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, int(r.getMark()))
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, int(r.getTrafficClass()))
}

func (r rank) matchMark() statement {
	return loadMeta(expr.MetaKeyMARK).hasBits(rank(rankCount-1).getMark(), r.getMark())
}
