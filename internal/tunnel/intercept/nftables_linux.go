package intercept

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// statement is a match or an action of an nftables rule. Each uses the register afresh.
type statement []expr.Any

const (
	register = unix.NFT_REG_1

	sourcePortOffset, destinationPortOffset, tcpFlagsOffset = 0, 2, 13
	tcpFlagSYN, tcpFlagACK                                  = 0x02, 0x10
	originalDirection, replyDirection                       = 0, 1
	// destinationNATStatus is IPS_DST_NAT of linux/netfilter/nf_conntrack_common.h.
	destinationNATStatus = 1 << 5
)

// ipVersion describes an address family to nftables.
type ipVersion struct {
	protocol                        byte
	addressType                     nftables.SetDatatype
	sourceOffset, destinationOffset uint32
	// destinationKey selects the destination address of a conntrack tuple.
	destinationKey expr.CtKey
}

var (
	ipVersion4 = ipVersion{unix.NFPROTO_IPV4, nftables.TypeIPAddr, 12, 16, expr.CtKeyDSTIP}
	ipVersion6 = ipVersion{unix.NFPROTO_IPV6, nftables.TypeIP6Addr, 8, 24, expr.CtKeyDSTIP6}
)

func getIPVersion(ip netip.Addr) ipVersion {
	if ip.Is4() {
		return ipVersion4
	}
	return ipVersion6
}

func (v ipVersion) loadAddress(offset uint32) statement {
	return append(matchFamily(v),
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: v.addressType.Bytes})
}

func matchFamily(version ipVersion) statement {
	return loadMeta(expr.MetaKeyNFPROTO).equals(version.protocol)
}

func matchSource(ip netip.Addr) statement {
	version := getIPVersion(ip)
	return version.loadAddress(version.sourceOffset).equals(ip.AsSlice()...)
}

func matchDestination(ip netip.Addr) statement {
	version := getIPVersion(ip)
	return version.loadAddress(version.destinationOffset).equals(ip.AsSlice()...)
}

func matchProtocol(protocol byte) statement { return loadMeta(expr.MetaKeyL4PROTO).equals(protocol) }

func matchPort(protocol byte, destination uint16) statement {
	return append(matchProtocol(protocol), loadTransportBytes(destinationPortOffset, 2).equals(encodeBigEndian(destination)...)...)
}

// matchTransportBits matches a byte for which value&mask == expected.
func matchTransportBits(offset uint32, mask, expected byte) statement {
	return loadTransportBytes(offset, 1).transform([]byte{mask}, []byte{0}).equals(expected)
}

// matchDevice matches any tunnel's device. key selects the input or the output interface's group.
func matchDevice(key expr.MetaKey) statement {
	return loadMeta(key).equals(encodeNative(deviceGroup)...)
}

func jumpTo(chain *ruleChain) statement {
	return statement{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain.Name}}
}

func loadMeta(key expr.MetaKey) statement { return statement{&expr.Meta{Key: key, Register: register}} }

func loadConntrack(key expr.CtKey) statement {
	return statement{&expr.Ct{Key: key, Register: register}}
}

// loadDestinationType loads the type of the route to the destination, such as unix.RTN_LOCAL.
func loadDestinationType() statement {
	return statement{&expr.Fib{Register: register, FlagDADDR: true, ResultADDRTYPE: true}}
}

func loadTransportBytes(offset, length uint32) statement {
	return statement{&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: length}}
}

func (s statement) compare(operator expr.CmpOp, value []byte) statement {
	return append(slices.Clip(s), &expr.Cmp{Op: operator, Register: register, Data: value})
}

func (s statement) equals(value ...byte) statement { return s.compare(expr.CmpOpEq, value) }

func (s statement) isIn(set filledSet) statement {
	return append(slices.Clip(s), &expr.Lookup{SourceRegister: register, SetName: set.Name})
}

func (s statement) isNotIn(set filledSet) statement {
	return append(slices.Clip(s), &expr.Lookup{SourceRegister: register, SetName: set.Name, Invert: true})
}

// addTo adds the loaded value to a dynamic set, or restarts its timeout. A timeout of 0 stands for the set's.
func (s statement) addTo(set filledSet, timeout time.Duration) statement {
	update := &expr.Dynset{SrcRegKey: register, SetName: set.Name, Operation: unix.NFT_DYNSET_OP_UPDATE, Timeout: timeout}
	return append(slices.Clip(s), update)
}

// transform replaces the loaded value by value&mask ^ xor.
func (s statement) transform(mask, xor []byte) statement {
	return append(slices.Clip(s), &expr.Bitwise{SourceRegister: register, DestRegister: register, Len: uint32(len(mask)), Mask: mask, Xor: xor})
}

// hasBits matches a loaded 32-bit value for which value&mask == expected.
func (s statement) hasBits(mask, expected uint32) statement {
	return s.transform(encodeNative(mask), encodeNative(0)).equals(encodeNative(expected)...)
}

// setPacketMark replaces the bits of mask by those of value.
func setPacketMark(mask, value uint32) statement {
	return append(loadMeta(expr.MetaKeyMARK).transform(encodeNative(^mask), encodeNative(value)),
		&expr.Meta{Key: expr.MetaKeyMARK, Register: register, SourceRegister: true})
}

func loadConstant(value []byte) statement {
	return statement{&expr.Immediate{Register: register, Data: value}}
}

// writePayload stores the loaded value in the packet. It updates no checksum.
func (s statement) writePayload(base expr.PayloadBase, offset, length uint32) statement {
	return append(slices.Clip(s), &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: register, Base: base, Offset: offset, Len: length})
}

func setConnectionMark(bit uint32) statement { return replaceConnectionMark(bit, bit) }

// replaceConnectionMark replaces the bits of mask by those of value.
func replaceConnectionMark(mask, value uint32) statement {
	return append(loadConntrack(expr.CtKeyMARK).transform(encodeNative(^mask), encodeNative(value)),
		&expr.Ct{Key: expr.CtKeyMARK, Register: register, SourceRegister: true})
}

// chooseZone ends a chain that precedes conntrack. A later choice of a zone, and notrack, do nothing.
func chooseZone(zone conntrackZone) statement {
	setZone := statement{&expr.Ct{Key: expr.CtKeyZONE, Register: register, SourceRegister: true}}
	return slices.Concat(loadConstant(binary.NativeEndian.AppendUint16(nil, uint16(zone))), setZone, applyVerdict(expr.VerdictAccept))
}

func matchZone(zone conntrackZone) statement {
	return loadConntrack(expr.CtKeyZONE).equals(binary.NativeEndian.AppendUint16(nil, uint16(zone))...)
}

func applyVerdict(kind expr.VerdictKind) statement { return statement{&expr.Verdict{Kind: kind}} }

func encodeNative(value uint32) []byte { return binary.NativeEndian.AppendUint32(nil, value) }

func encodeBigEndian(port uint16) []byte { return binary.BigEndian.AppendUint16(nil, port) }

func encodeInterfaceName(name string) []byte {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return padded
}

// ruleChain is a chain with its rules.
type ruleChain struct {
	nftables.Chain
	rules []statement
}

func newChain(name string) *ruleChain { return &ruleChain{Chain: nftables.Chain{Name: name}} }

func newBaseChain(name string, chainType nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority) *ruleChain {
	return &ruleChain{Chain: nftables.Chain{Name: name, Type: chainType, Hooknum: hook, Priority: &priority}}
}

func (c *ruleChain) addRule(statements ...statement) {
	c.rules = append(c.rules, slices.Concat(statements...))
}

// queueDeletion deletes table in the connection's next transaction, whether or not it exists.
func queueDeletion(conn *nftables.Conn, table *nftables.Table) {
	conn.AddTable(table)
	conn.DelTable(table)
}

// queueChains adds chains in the connection's next transaction. A chain must follow those that it jumps to.
func queueChains(conn *nftables.Conn, table *nftables.Table, chains []*ruleChain) {
	for _, chain := range chains {
		chain.Table = table
		conn.AddChain(&chain.Chain)
		for _, rule := range chain.rules {
			conn.AddRule(&nftables.Rule{Table: table, Chain: &chain.Chain, Exprs: rule})
		}
	}
}

type filledSet struct {
	*nftables.Set
	elements []nftables.SetElement
}

// replaceTable is one transaction.
func replaceTable(conn *nftables.Conn, table *nftables.Table, sets []filledSet, chains []*ruleChain) error {
	queueDeletion(conn, table)
	conn.AddTable(table)
	for _, set := range sets {
		set.Table = table
		if err := conn.AddSet(set.Set, set.elements); err != nil {
			return err
		}
	}
	queueChains(conn, table, chains)
	return conn.Flush()
}

func removeTable(table *nftables.Table) error {
	conn := &nftables.Conn{}
	queueDeletion(conn, table)
	// A kernel without nftables has no table either.
	if err := conn.Flush(); err != nil && !errors.Is(err, unix.EPROTONOSUPPORT) && !errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("delete nftables table=%q: %w", table.Name, err)
	}
	return nil
}
