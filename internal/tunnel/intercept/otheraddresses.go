package intercept

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// A server in a covered subnet can have an address of the other IP version: its own, or one that DNS64 has made up.
// A client that got both might choose the one that leaves in clear, so it gets only addresses that lead to the tunnel.

// addressCoverage describes the covered addresses outside Options.Range.
type addressCoverage struct {
	Subnets []netip.Prefix `json:"subnets,omitempty"`
	// NAT64Prefixes holds the prefixes under which each IPv4 subnet is routed to the tunnel too.
	NAT64Prefixes nat64Prefixes `json:"nat64_prefixes,omitempty"`
}

func (c addressCoverage) isRouted(ip netip.Addr) bool {
	return containsAddress(c.Subnets, ip) || containsAddress(c.Subnets, c.NAT64Prefixes.extractAddress(ip))
}

// hasSubnets reports whether a record of type A or AAAA can hold an address of Subnets.
func (c addressCoverage) hasSubnets(recordType uint16) bool {
	return slices.ContainsFunc(c.Subnets, func(subnet netip.Prefix) bool { return subnet.Addr().Is4() == (recordType == dns.TypeA) })
}

func getOtherAddressType(recordType uint16) uint16 {
	if recordType == dns.TypeA {
		return dns.TypeAAAA
	}
	return dns.TypeA
}

// removeOtherAddresses takes a name server's reply to query, and reports whether it has changed it.
func (r *responder) removeOtherAddresses(ctx context.Context, query dnsQuery, reply *dns.Msg) (isChanged bool) {
	check := addressCheck{responder: r, query: query, coverage: r.source.getAddressCoverage(), results: map[dns.Question]bool{}}
	for _, section := range []*[]dns.RR{&reply.Answer, &reply.Extra} {
		*section = slices.DeleteFunc(*section, func(record dns.RR) bool {
			isRemoved := check.isBypass(ctx, record)
			isChanged = check.removeHints(ctx, record) || isRemoved || isChanged
			return isRemoved
		})
	}
	if check.hasFailed && reply.Question[0].Qtype == dns.TypeAAAA {
		failReply(reply)
	}
	return isChanged
}

// maxAddressLookups bounds the queries that one reply causes. An address that would need another is removed.
const maxAddressLookups = 16

// addressCheck finds the covered servers among the names of one reply.
type addressCheck struct {
	*responder
	query    dnsQuery
	coverage addressCoverage
	results  map[dns.Question]bool
	// hasFailed is set once a lookup has had no result.
	hasFailed bool
}

// isBypass reports whether record is an address outside the tunnel, of a name that has a covered one of the other IP version.
func (c *addressCheck) isBypass(ctx context.Context, record dns.RR) bool {
	addresses, header := listAddresses([]dns.RR{record}), record.Header()
	if len(addresses) == 0 || c.coverage.isRouted(addresses[0]) || c.options.Range.Contains(addresses[0]) {
		return false
	}
	return c.hasCoveredAddress(ctx, header.Name, getOtherAddressType(header.Rrtype))
}

// hasCoveredAddress looks up the records of name with type A or AAAA.
func (c *addressCheck) hasCoveredAddress(ctx context.Context, name string, recordType uint16) bool {
	if !c.coverage.hasSubnets(recordType) || c.source.findExcludedName(foldName(name)) != "" {
		return false
	}
	question := dns.Question{Name: dns.CanonicalName(name), Qtype: recordType}
	if isCovered, found := c.results[question]; found || len(c.results) == maxAddressLookups {
		return isCovered || !found
	}
	addresses, isKnown := c.lookUpAddresses(ctx, name, recordType)
	// Some name servers fail every query for AAAA, and their names must still resolve.
	isUnknown := !isKnown && recordType == dns.TypeA
	c.hasFailed = c.hasFailed || isUnknown
	c.results[question] = isUnknown || containsAnyAddress(c.coverage.Subnets, addresses)
	return c.results[question]
}

func (c *addressCheck) lookUpAddresses(ctx context.Context, name string, recordType uint16) (addresses []netip.Addr, isKnown bool) {
	if recordType == dns.TypeAAAA {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, nextServerDelay)
		defer cancel()
	}
	query := c.query.deriveQuery(name, recordType)
	for _, query.network = range []string{c.query.network, address.TCP} {
		reply := new(dns.Msg)
		if reply.Unpack(c.resolveQuery(ctx, query)) != nil {
			break
		}
		if !reply.Truncated {
			return listAddresses(reply.Answer), reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError
		}
	}
	return nil, false
}

// removeHints removes the address hints of an HTTPS or SVCB record whose target is covered, and reports whether it had any.
// The client then looks up the target's addresses.
func (c *addressCheck) removeHints(ctx context.Context, record dns.RR) bool {
	binding, isBinding := record.(*dns.SVCB)
	if https, isHTTPS := record.(*dns.HTTPS); isHTTPS {
		binding, isBinding = &https.SVCB, true
	}
	isHint := func(key dns.SVCBKey) bool { return key == dns.SVCB_IPV4HINT || key == dns.SVCB_IPV6HINT }
	isHintParameter := func(parameter dns.SVCBKeyValue) bool { return isHint(parameter.Key()) }
	if !isBinding || !slices.ContainsFunc(binding.Value, isHintParameter) || !c.isCoveredTarget(ctx, binding) {
		return false
	}
	binding.Value = slices.DeleteFunc(binding.Value, func(parameter dns.SVCBKeyValue) bool {
		if mandatory, isMandatory := parameter.(*dns.SVCBMandatory); isMandatory {
			mandatory.Code = slices.DeleteFunc(mandatory.Code, isHint)
			return len(mandatory.Code) == 0
		}
		return isHintParameter(parameter)
	})
	return true
}

func (c *addressCheck) isCoveredTarget(ctx context.Context, binding *dns.SVCB) bool {
	target := binding.Target
	if target == "." {
		target = binding.Hdr.Name
	}
	for _, parameter := range binding.Value {
		for text := range strings.SplitSeq(parameter.String(), ",") {
			if ip, err := netip.ParseAddr(text); err == nil && c.coverage.isRouted(ip) {
				return true
			}
		}
	}
	return c.isCoveredName(foldName(target)) || c.hasCoveredAddress(ctx, target, dns.TypeA) || c.hasCoveredAddress(ctx, target, dns.TypeAAAA)
}
