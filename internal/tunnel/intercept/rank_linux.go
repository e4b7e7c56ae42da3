package intercept

import (
	"hash/crc32"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	rankCount = 16
	// rankShift is the position of a rank in a packet's mark.
	rankShift = 27
)

// rank orders the tunnels of a machine. A redirected query passes through them in that order, so each can answer for its names.
type rank uint32

// chooseRank avoids the ranks of other tunnels, running or stopped, which are in the priorities of their refusal chains.
// Its first choice depends on interfaceName, for tunnels that start together.
func chooseRank(interfaceName string) rank {
	isTaken := map[nftables.ChainPriority]bool{}
	chains, _ := new(nftables.Conn).ListChainsOfTableFamily(nftables.TableFamilyINet)
	for _, chain := range chains {
		if name := chain.Table.Name; chain.Priority != nil && strings.HasPrefix(name, tablePrefix) && name != newRefusalTable(interfaceName).Name {
			isTaken[*chain.Priority] = true
		}
	}
	chosen := rank(crc32.ChecksumIEEE([]byte(interfaceName))-crc32.ChecksumIEEE([]byte(DefaultInterface))) % rankCount
	for attempt := 0; attempt < rankCount && isTaken[chosen.getPriority(refusalStage)]; attempt++ {
		chosen = (chosen + 1) % rankCount
	}
	return chosen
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
