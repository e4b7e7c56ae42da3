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

// chooseRank avoids the ranks of other tunnels, running or stopped, which are in the priorities of their name filters.
// Its first choice depends on interfaceName, for tunnels that start together.
func chooseRank(interfaceName string) rank {
	isTaken := map[nftables.ChainPriority]bool{}
	chains, _ := new(nftables.Conn).ListChainsOfTableFamily(nftables.TableFamilyINet)
	for _, chain := range chains {
		if name := chain.Table.Name; chain.Priority != nil && strings.HasPrefix(name, tablePrefix) && name != newNameFilterTable(interfaceName).Name {
			isTaken[*chain.Priority] = true
		}
	}
	chosen := rank(crc32.ChecksumIEEE([]byte(interfaceName))-crc32.ChecksumIEEE([]byte(DefaultInterface))) % rankCount
	for attempt := 0; attempt < rankCount && isTaken[chosen.addTo(nameFilterPriority)]; attempt++ {
		chosen = (chosen + 1) % rankCount
	}
	return chosen
}

func (r rank) addTo(priority nftables.ChainPriority) nftables.ChainPriority {
	return priority + nftables.ChainPriority(r)
}

func (r rank) getMark() uint32 { return forwardedQueryMark | uint32(r)<<rankShift }

// markSocket identifies a socket's packets as the tunnel's own queries. It needs CAP_NET_ADMIN, without which nothing is redirected.
func (r rank) markSocket(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, int(r.getMark()))
}

func (r rank) matchMark() statement {
	return loadMeta(expr.MetaKeyMARK).hasBits(rank(rankCount-1).getMark(), r.getMark())
}

// getDiversionMark returns the mark of a query that the name filter sends to the device. The tunnel's own queries are never replies.
func (r rank) getDiversionMark() (mark, mask uint32) {
	return r.getMark() | replyMark, rank(rankCount-1).getMark() | replyMark
}
