package names

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
)

const (
	// maxNames bounds the addresses that all gateways of a range allocate, because a wildcard matches any number of names.
	maxNames = 1 << 17
	// reservedAddressCount covers the start of the range, which the tunnel itself uses.
	reservedAddressCount = 4
	// choiceCount is how many addresses a name's hash yields.
	choiceCount = sha256.Size / 4
)

// block is the part of a range from which one table allocates.
type block struct {
	addressRange netip.Prefix
	// The block has size addresses, and begins at the address first.
	first, size uint32
	// capacity is at most the number of usable addresses.
	capacity int
}

// newBlock returns part index of count equal parts.
func newBlock(addressRange netip.Prefix, index, count int) block {
	size := uint32(1<<(32-addressRange.Bits())) / uint32(count)
	b := block{addressRange: addressRange, first: encodeAddress(addressRange.Addr()) + uint32(index)*size, size: size}
	for offset := uint32(0); offset < size && b.capacity < maxNames/count; offset++ {
		if isUsable(addressRange, decodeAddress(b.first+offset)) {
			b.capacity++
		}
	}
	return b
}

func encodeAddress(ip netip.Addr) uint32 { return binary.BigEndian.Uint32(ip.AsSlice()) }

func decodeAddress(value uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, value)))
}

// isUsable reports whether a name may have ip. Some old devices take x.x.x.0 and x.x.x.255 for broadcast addresses.
func isUsable(addressRange netip.Prefix, ip netip.Addr) bool {
	if !addressRange.Contains(ip) {
		return false
	}
	lastOctet := ip.As4()[3]
	return encodeAddress(ip)-encodeAddress(addressRange.Addr()) >= reservedAddressCount && lastOctet != 0 && lastOctet != 255
}

func (b block) contains(ip netip.Addr) bool {
	return isUsable(b.addressRange, ip) && encodeAddress(ip)-b.first < b.size
}

// probe returns the first usable address from one of a name's choices on that isAcceptable. There must be one.
func (b block) probe(name string, choice int, isAcceptable func(netip.Addr) bool) netip.Addr {
	digest := sha256.Sum256([]byte(name))
	for offset := binary.BigEndian.Uint32(digest[4*choice:]) % b.size; ; offset++ {
		if ip := decodeAddress(b.first + offset%b.size); b.contains(ip) && isAcceptable(ip) {
			return ip
		}
	}
}

// planAddresses depends only on the set of names. An address that two of them choose in one round goes to neither.
// A name that is left after choiceCount rounds is missing.
func (b block) planAddresses(names []string) map[string]netip.Addr {
	planned, isChosen := map[string]netip.Addr{}, map[netip.Addr]bool{}
	for round := range choiceCount {
		choosers := map[netip.Addr][]string{}
		for _, name := range names {
			if _, isPlanned := planned[name]; !isPlanned {
				ip := b.probe(name, round, b.contains)
				choosers[ip] = append(choosers[ip], name)
			}
		}
		for ip, rivals := range choosers {
			if len(rivals) == 1 && !isChosen[ip] {
				planned[rivals[0]] = ip
			}
			isChosen[ip] = true
		}
	}
	return planned
}
