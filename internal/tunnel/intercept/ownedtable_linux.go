package intercept

import (
	"fmt"
	"math/rand/v2"

	"github.com/google/nftables"
)

// newOwnedTable returns a table that only its netlink socket can change. The kernel deletes it with that socket,
// and skips it in `nft flush ruleset`.
func newOwnedTable(interfaceName, purpose string) *nftables.Table {
	// nft refuses a whole saved ruleset that names an owned table. So no other run has this name,
	// and nft drops the final space when it loads this run's listing.
	table := newFirewallTable(fmt.Sprintf("%s/%s-%08x ", interfaceName, purpose, rand.Uint32()))
	table.Flags = nftables.TableFlagOwner
	return table
}

// firewallCopy repeats the firewall in an owned table, which filters between a flush and the repair of the persistent one.
// The zero value has no table.
type firewallCopy struct {
	// conn owns table, and is nil while there is none.
	conn  *nftables.Conn
	table *nftables.Table
	// inputs describes the firewall of the last Set.
	inputs string
}

// Set leaves no copy if the kernel refuses it, as Linux before 5.13 does. An outdated one would drop exempt packets.
func (c *firewallCopy) Set(interfaceName string, expected firewall) {
	inputs := expected.String()
	if inputs == c.inputs {
		return
	}
	var err error
	if c.conn == nil {
		c.table = newOwnedTable(interfaceName, "copy")
		c.conn, err = nftables.New(nftables.AsLasting())
	}
	if sets, chains := expected.build("copy"); err == nil && replaceTable(c.conn, c.table, sets, chains) != nil {
		c.Close()
	}
	c.inputs = inputs
}

// Close deletes the table. Set may follow it.
func (c *firewallCopy) Close() {
	if c.conn != nil {
		_ = c.conn.CloseLasting()
	}
	*c = firewallCopy{}
}
