// Package tunsocket is the tunnel's end of the socket to a parent process that owns the TUN device,
// such as an Android app's VpnService. docs/embedding.md defines the protocol.
package tunsocket

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
)

// Version is that of the protocol. Messages gain fields and types without a new one.
const Version = 1

// The tunnel sends these types.
const (
	typeHello     = "hello"
	typeConfigure = "configure"
	typeProtect   = "protect"
)

// The parent sends these. The last three answer a request.
const (
	typeNetwork   = "network"
	typeDevice    = "device"
	typeProtected = "protected"
	typeError     = "error"
)

// Settings are what the tunnel needs of its device.
type Settings struct {
	MTU           int            `json:"mtu"`
	Addresses     []netip.Prefix `json:"addresses"`
	Routes        []netip.Prefix `json:"routes"`
	DNSServers    []netip.Addr   `json:"dns_servers"`
	SearchDomains []string       `json:"search_domains"`
}

// Network describes the network beneath the tunnel.
type Network struct {
	NameServers []netip.Addr `json:"name_servers"`
	// LocalSubnets holds the addresses of the other interfaces, each with its prefix length.
	LocalSubnets  []netip.Prefix `json:"local_subnets"`
	SearchDomains []string       `json:"search_domains"`
}

// request is a message of the tunnel.
type request struct {
	Type    string `json:"type"`
	Version int    `json:"version,omitempty"`
	ID      uint64 `json:"id,omitempty"`
	*Settings
}

// response is a message of the parent.
type response struct {
	Type    string `json:"type"`
	Version int    `json:"version"`
	ID      uint64 `json:"id"`
	Error   string `json:"error"`
	Network
}

// decode reads only the type of an unknown message, whose fields may have other JSON types than those of the same name here.
func (r *response) decode(line []byte) error {
	var header struct {
		Type string `json:"type"`
	}
	if err := json.Unmarshal(line, &header); err != nil || !slices.Contains([]string{typeNetwork, typeDevice, typeProtected, typeError}, header.Type) {
		return err
	}
	return json.Unmarshal(line, r)
}

// check refuses an empty string or null, which JSON decodes as the zero value of an address.
func (n Network) check() error {
	if slices.Contains(n.NameServers, netip.Addr{}) || slices.Contains(n.LocalSubnets, netip.Prefix{}) {
		return fmt.Errorf("the parent sent an empty entry in name_servers=%v or local_subnets=%v", n.NameServers, n.LocalSubnets)
	}
	return nil
}
