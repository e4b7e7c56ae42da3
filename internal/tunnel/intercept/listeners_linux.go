package intercept

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// listListeningPorts returns the sorted ports of the TCP sockets that listen outside loopback.
func listListeningPorts() (ports []uint16) {
	const localAddressField, stateField, listenState = 1, 3, "0A"
	for _, path := range []string{"/proc/self/net/tcp", "/proc/self/net/tcp6"} {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		lines := bufio.NewScanner(file)
		// The kernel lists the listening sockets before the others.
		for lines.Scan(); lines.Scan(); {
			fields := strings.Fields(lines.Text())
			if len(fields) <= stateField || fields[stateField] != listenState {
				break
			}
			if local := parseProcAddress(fields[localAddressField]); !local.Addr().IsLoopback() {
				ports = append(ports, local.Port())
			}
		}
		file.Close()
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

// parseProcAddress takes hexadecimal 32-bit words in the machine's byte order, a colon, and a hexadecimal port.
func parseProcAddress(text string) netip.AddrPort {
	addressText, portText, _ := strings.Cut(text, ":")
	octets, _ := hex.DecodeString(addressText)
	for word := range slices.Chunk(octets, 4) {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	ip, _ := netip.AddrFromSlice(octets)
	port, _ := strconv.ParseUint(portText, 16, 16)
	return netip.AddrPortFrom(ip, uint16(port))
}

// mergeTCPPorts returns the lowest maxServerPortRanges ranges of sorted ports. Only the firewall recognizes the other ports' replies.
func mergeTCPPorts(ports []uint16) (ranges []address.PortRange) {
	for _, port := range ports {
		switch last := len(ranges) - 1; {
		case port > maxRulePort:
		case last >= 0 && ranges[last].Last+1 == port:
			ranges[last].Last = port
		case len(ranges) < maxServerPortRanges:
			ranges = append(ranges, address.PortRange{Network: address.TCP, First: port, Last: port})
		}
	}
	return ranges
}

func (s *linuxSystem) HasOtherListeners() bool {
	return !slices.Equal(listListeningPorts(), s.listeningPorts)
}
