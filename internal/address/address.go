// Package address parses the addresses, ports and targets of services, and
// decides which service a destination belongs to.
package address

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
)

// The networks that a service can carry.
const (
	TCP = "tcp"
	UDP = "udp"
)

// Zone is the DNS zone in which every service has a name.
const Zone = "holdfast.internal"

const (
	maxNameLength  = 253
	maxLabelLength = 63
	// maxQuotedLength bounds the input that an error repeats.
	maxQuotedLength = 128
)

// nameProfile maps names as browsers do, but allows underscores and any position of hyphens.
var nameProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// FoldName returns name as DNS compares it: in lower case and punycode, with no final dot.
// It accepts any text, including service names that are not host names.
func FoldName(name string) string {
	name = strings.TrimSuffix(name, ".")
	if folded, err := nameProfile.ToASCII(name); err == nil {
		return folded
	}
	return strings.ToLower(name)
}

// parseName returns the folded form of a host name.
func parseName(text string) (string, error) {
	name := FoldName(text)
	if len(name) > maxNameLength {
		return "", fmt.Errorf("the name has %d bytes, the limit is %d", len(name), maxNameLength)
	}
	labels := strings.Split(name, ".")
	for _, label := range labels {
		if label == "" || len(label) > maxLabelLength {
			return "", fmt.Errorf("a label has %d bytes, expected 1 to %d", len(label), maxLabelLength)
		}
		for _, character := range label {
			isAlphanumeric := 'a' <= character && character <= 'z' || '0' <= character && character <= '9'
			if !isAlphanumeric && character != '-' && character != '_' {
				return "", fmt.Errorf("%q is not allowed in a host name", character)
			}
		}
	}
	// A last label that starts with a digit and has no letter is a mistyped address or range.
	if strings.Trim(labels[len(labels)-1], "0123456789-") == "" {
		return "", fmt.Errorf("it is neither an IP address nor a host name")
	}
	return name, nil
}

// CheckCharacters refuses the typographic quotes, dashes and symbols that a document puts into an address. ParseHost
// accepts them as an international name, because earlier releases stored such addresses beside valid ones.
func CheckCharacters(text string) error {
	// These are the dots that IDNA maps, and the punctuation that it allows within words.
	const namePunctuation = "。．｡·・͵׳״"
	for _, character := range text {
		if character > unicode.MaxASCII && unicode.In(character, unicode.P, unicode.S, unicode.Z) && !strings.ContainsRune(namePunctuation, character) {
			return fmt.Errorf("%.*q has %q (%U), which is not allowed in an address", maxQuotedLength, text, character, character)
		}
	}
	return nil
}

// Host is a host name or an IP address. At most one field is set.
type Host struct {
	// Name is folded. See FoldName.
	Name string
	// IP is never an IPv4-mapped IPv6 address.
	IP netip.Addr
}

// ParseHost parses a host name or an IP address.
func ParseHost(text string) (Host, error) {
	if ip, err := netip.ParseAddr(text); err == nil {
		return Host{IP: ip.Unmap()}, nil
	}
	name, err := parseName(text)
	return Host{Name: name}, err
}

// IsZero reports whether neither field is set.
func (h Host) IsZero() bool { return h == Host{} }

// String returns "" for the zero Host.
func (h Host) String() string {
	if h.IP.IsValid() {
		return h.IP.String()
	}
	return h.Name
}

// Destination is what a client dialed. A zero Host or Port means that the client named none.
type Destination struct {
	Host Host
	Port uint16
}

// ParseDestination parses HOST:PORT, :PORT or "".
func ParseDestination(text string) (Destination, error) {
	if text == "" {
		return Destination{}, nil
	}
	hostText, portText, err := net.SplitHostPort(text)
	if err != nil {
		return Destination{}, fmt.Errorf("%.*q is not HOST:PORT", maxQuotedLength, text)
	}
	var destination Destination
	destination.Port, err = parsePort(portText)
	if err == nil && hostText != "" {
		destination.Host, err = ParseHost(hostText)
	}
	if err != nil {
		return Destination{}, fmt.Errorf("%.*q is not HOST:PORT: %w", maxQuotedLength, text, err)
	}
	return destination, nil
}

// String is the inverse of ParseDestination.
func (d Destination) String() string {
	if d.Port == 0 {
		return ""
	}
	return net.JoinHostPort(d.Host.String(), strconv.Itoa(int(d.Port)))
}

func parsePort(text string) (uint16, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("port=%.*q is not a number from 1 to 65535", maxQuotedLength, text)
	}
	return uint16(port), nil
}

// Target is a server that a host connects to.
type Target struct {
	// Network is TCP or UDP.
	Network string
	// Address is HOST:PORT, as written.
	Address string
}

// SplitScheme separates an optional tcp:// or udp:// from text. The default network is TCP.
func SplitScheme(text string) (network, rest string, err error) {
	scheme, rest, hasScheme := strings.Cut(text, "://")
	if !hasScheme {
		return TCP, text, nil
	}
	network = strings.ToLower(scheme)
	if network != TCP && network != UDP {
		return "", "", fmt.Errorf("%.*q has an unknown scheme, expected HOST:PORT or udp://HOST:PORT", maxQuotedLength, text)
	}
	return network, rest, nil
}

// ParseTarget parses HOST:PORT, tcp://HOST:PORT or udp://HOST:PORT.
func ParseTarget(text string) (Target, error) {
	network, rest, err := SplitScheme(text)
	if err != nil {
		return Target{}, err
	}
	destination, err := ParseDestination(rest)
	if err != nil {
		return Target{}, err
	}
	if destination.Host.IsZero() {
		return Target{}, fmt.Errorf("%.*q is not HOST:PORT: it has no host", maxQuotedLength, text)
	}
	// A resolver accepts only the punycode form. Other names keep their final dot, which disables search domains.
	if strings.ContainsFunc(rest, func(character rune) bool { return character > '~' }) {
		rest = destination.String()
	}
	return Target{Network: network, Address: rest}, nil
}

// String is the inverse of ParseTarget.
func (t Target) String() string {
	if t.Network == UDP {
		return UDP + "://" + t.Address
	}
	return t.Address
}
