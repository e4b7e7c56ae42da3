package intercept

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// parseAdvertisedPrefixes returns the prefixes of the PREF64 options (RFC 8781) of router advertisements,
// which the kernel passes on in the route netlink messages of one read.
func parseAdvertisedPrefixes(encoded []byte) (prefixes nat64Prefixes) {
	const (
		// messageHeaderSize is the size of struct nduseroptmsg. Each message has one option.
		messageHeaderSize      = 16
		optionType, optionSize = 38, 16
		lengthCodeBits         = 3
	)
	messages, _ := syscall.ParseNetlinkMessage(encoded)
	for _, message := range messages {
		if message.Header.Type != unix.RTM_NEWNDUSEROPT || len(message.Data) < messageHeaderSize+optionSize {
			continue
		}
		option := message.Data[messageHeaderSize:][:optionSize]
		field := binary.BigEndian.Uint16(option[2:])
		lifetime, lengthCode := field>>lengthCodeBits, int(field&(1<<lengthCodeBits-1))
		if option[0] != optionType || lifetime == 0 || lengthCode >= len(nat64PrefixLengths) {
			continue
		}
		var octets [16]byte
		copy(octets[:], option[4:])
		if prefix := netip.PrefixFrom(netip.AddrFrom16(octets), nat64PrefixLengths[lengthCode]).Masked(); isUsableNAT64Prefix(prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// TakeAdvertisedNAT64Prefixes implements system.
func (w *watcher) TakeAdvertisedNAT64Prefixes() (prefixes nat64Prefixes) {
	for len(w.advertisedPrefixes) > 0 {
		prefixes = append(prefixes, <-w.advertisedPrefixes)
	}
	return prefixes
}
