package intercept

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// answerTTLSeconds bounds how long a cache hides a policy change.
	answerTTLSeconds = 5
	// searchDomain follows a single-label name for systemd-resolved, which sends no such name to a name server.
	searchDomain = "single-label." + address.Zone
)

// addressTypes are the record types that lead a client to an address.
// For a covered name only the tunnel answers them, because any other address would bypass it.
var addressTypes = []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeCNAME, dns.TypeHTTPS, dns.TypeSVCB, dns.TypeANY}

// foldName also removes the backslashes that the zone file syntax puts before @ and ', which a service's name may hold.
func foldName(name string) string { return address.FoldName(nameUnescaper.Replace(name)) }

var nameUnescaper = strings.NewReplacer(`\@`, "@", `\'`, "'")

func (t *Tunnel) isCoveredName(name string) bool { return t.findCoveredName(name) != "" }

// findCoveredName returns the covered name for which a resolver asks with a folded name, or "".
// It falls back on the names of earlier runs while the services are unknown.
func (t *Tunnel) findCoveredName(queried string) string {
	if t.exclusions.FindName(queried) != "" {
		return ""
	}
	table := t.coverage.Load()
	for _, name := range append([]string{queried}, t.searchList.Load().listShortNames(queried)...) {
		isListed := table != nil && table.HasHost(address.Host{Name: name}) || table == nil && t.names.HasName(name)
		if isListed && t.exclusions.FindName(name) == "" {
			return name
		}
	}
	return ""
}

// listAddressRecords returns the records of a covered name for one of addressTypes, and the reply's code.
func (t *Tunnel) listAddressRecords(client netip.Addr, owner, name string, recordType uint16) (records []dns.RR, rcode int) {
	if recordType != dns.TypeA && recordType != dns.TypeANY {
		return nil, dns.RcodeSuccess
	}
	ip, err := t.names.AssignAddress(client, cmp.Or(t.findCoveredName(name), name))
	if err != nil {
		return nil, dns.RcodeServerFailure
	}
	return []dns.RR{&dns.A{Hdr: newRecordHeader(owner, dns.TypeA), A: ip.AsSlice()}}, dns.RcodeSuccess
}

func newRecordHeader(owner string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: owner, Rrtype: recordType, Class: dns.ClassINET, Ttl: answerTTLSeconds}
}

// answerLocally returns nil for a query that the system's name servers answer.
func (t *Tunnel) answerLocally(client netip.Addr, query *dns.Msg) *dns.Msg {
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return nil
	}
	question := query.Question[0]
	name := foldName(question.Name)
	isInZone := strings.HasSuffix("."+name, "."+address.Zone)
	reply := new(dns.Msg).SetReply(query)
	reply.Authoritative = true
	reply.RecursionAvailable = true
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.DefaultMsgSize, false)
	}
	switch reversed := parseReverseName(name); {
	case t.isCoveredName(name) && (isInZone || slices.Contains(addressTypes, question.Qtype)):
		reply.Answer, reply.Rcode = t.listAddressRecords(client, question.Name, name, question.Qtype)
	case isInZone && t.table.Load() == nil:
		reply.Rcode = dns.RcodeServerFailure
	case isInZone:
		reply.Rcode = dns.RcodeNameError
	case t.options.Range.Contains(reversed):
		if target := t.names.FindName(reversed); target == "" {
			reply.Rcode = dns.RcodeNameError
		} else if question.Qtype == dns.TypePTR {
			reply.Answer = []dns.RR{&dns.PTR{Hdr: newRecordHeader(question.Name, dns.TypePTR), Ptr: dns.Fqdn(target)}}
		}
	default:
		return nil
	}
	return reply
}

// parseReverseName returns an invalid address unless name is one in in-addr.arpa.
func parseReverseName(name string) netip.Addr {
	reversed, isReverse := strings.CutSuffix(name, ".in-addr.arpa")
	if !isReverse {
		return netip.Addr{}
	}
	octets := strings.Split(reversed, ".")
	slices.Reverse(octets)
	ip, _ := netip.ParseAddr(strings.Join(octets, "."))
	return ip
}

// rewriteReply returns nil unless a name server's reply says something about a covered name that would bypass the tunnel:
// its address as the target of a CNAME, SRV or MX record, an alias for it, or that it does not exist.
func (t *Tunnel) rewriteReply(client netip.Addr, encoded []byte) *dns.Msg {
	reply := new(dns.Msg)
	if reply.Unpack(encoded) != nil || reply.Opcode != dns.OpcodeQuery || len(reply.Question) != 1 || isZoneTransfer(reply) {
		return nil
	}
	question := reply.Question[0]
	var isChanged bool
	// Another program, such as `holdfast login`, is about to connect to an excluded name.
	if name := t.exclusions.FindName(foldName(question.Name)); name != "" {
		t.excludeAnswer(name, listAddresses(reply.Answer))
		isChanged = t.flattenAnswer(question, reply)
	} else {
		isChanged = t.rewriteAnswer(client, question, reply)
	}
	var extra []dns.RR
	for _, record := range reply.Extra {
		header := record.Header()
		if name := foldName(header.Name); slices.Contains(addressTypes, header.Rrtype) && t.isCoveredName(name) {
			records, _ := t.listAddressRecords(client, header.Name, name, header.Rrtype)
			extra = append(extra, records...)
			isChanged = true
		} else {
			extra = append(extra, record)
		}
	}
	if !isChanged {
		return nil
	}
	reply.Extra = dns.Dedup(extra, nil)
	reply.AuthenticatedData = false
	return reply
}

// flattenAnswer gives an excluded name the records of its alias's target, and reports whether that changed reply.
// It does so only if a covered name is among the targets, because a cache would take the records for that name's too.
func (t *Tunnel) flattenAnswer(question dns.Question, reply *dns.Msg) bool {
	hasCoveredTarget, ttl := false, uint32(math.MaxUint32)
	var records []dns.RR
	for _, record := range reply.Answer {
		ttl = min(ttl, record.Header().Ttl)
		if record.Header().Rrtype == question.Qtype {
			records = append(records, record)
		} else if alias, isAlias := record.(*dns.CNAME); isAlias && t.isCoveredName(foldName(alias.Target)) {
			hasCoveredTarget = true
		}
	}
	if !hasCoveredTarget {
		return false
	}
	for _, record := range records {
		record.Header().Name, record.Header().Ttl = question.Name, ttl
	}
	reply.Answer, reply.Ns = records, nil
	return true
}

// rewriteAnswer ends the chain of CNAME records at its first covered name, and reports whether that changed reply.
func (t *Tunnel) rewriteAnswer(client netip.Addr, question dns.Question, reply *dns.Msg) bool {
	var chain []dns.RR
	owner := question.Name
	for !t.isCoveredName(foldName(owner)) {
		alias := findAlias(reply.Answer, owner)
		if alias == nil || len(chain) == len(reply.Answer) {
			return false
		}
		chain, owner = append(chain, alias), alias.Target
	}
	if question.Qtype == dns.TypeCNAME {
		return false
	}
	rcode := dns.RcodeSuccess
	if slices.Contains(addressTypes, question.Qtype) {
		var records []dns.RR
		records, rcode = t.listAddressRecords(client, owner, foldName(owner), question.Qtype)
		chain = append(chain, records...)
	} else if findAlias(reply.Answer, owner) == nil && reply.Rcode != dns.RcodeNameError {
		return false
	} else {
		for _, record := range reply.Answer {
			if record.Header().Rrtype == question.Qtype {
				record.Header().Name = owner
				chain = append(chain, record)
			}
		}
	}
	reply.Answer, reply.Ns, reply.Rcode = chain, nil, rcode
	return true
}

func isZoneTransfer(message *dns.Msg) bool {
	return len(message.Question) == 1 && (message.Question[0].Qtype == dns.TypeAXFR || message.Question[0].Qtype == dns.TypeIXFR)
}

func findAlias(records []dns.RR, owner string) *dns.CNAME {
	for _, record := range records {
		if alias, ok := record.(*dns.CNAME); ok && strings.EqualFold(alias.Hdr.Name, owner) {
			return alias
		}
	}
	return nil
}

func listAddresses(records []dns.RR) (addresses []netip.Addr) {
	for _, record := range records {
		if recordType := record.Header().Rrtype; recordType == dns.TypeA || recordType == dns.TypeAAAA {
			if ip, err := netip.ParseAddr(dns.Field(record, 1)); err == nil {
				addresses = append(addresses, ip)
			}
		}
	}
	return addresses
}
