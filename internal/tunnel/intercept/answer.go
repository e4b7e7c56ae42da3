package intercept

import (
	"context"
	"errors"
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

var errNoAddress = errors.New("the name has no address")

// foldName also removes the backslashes that the zone file syntax puts before @ and ', which a service's name may hold.
func foldName(name string) string { return address.FoldName(nameUnescaper.Replace(name)) }

var nameUnescaper = strings.NewReplacer(`\@`, "@", `\'`, "'")

func (r *responder) isCoveredName(name string) bool { return len(r.listCoveredNames(name)) > 0 }

// listCoveredNames returns the covered names for which a resolver may ask with a folded name, the longest first.
//
// A resolver tries its search domains after any answer without an address, whatever its ndots, and one of them may have a wildcard record.
// That answer may have come from the other process, or none may have come. So the result does not depend on this one's state.
func (r *responder) listCoveredNames(queried string) []string {
	if r.source.findExcludedName(queried) != "" {
		return nil
	}
	names, list := []string{trimToZone(queried)}, *r.searchList.Load()
	if !r.source.isListedName(queried) {
		list.ndots = unlimitedDots
	}
	if names[0] == queried {
		names = append(names, list.listShortNames(queried)...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !r.source.isListedName(name) || r.source.findExcludedName(name) != "" })
}

// listAddressRecords returns the records of a covered name for one of addressTypes. The error means SERVFAIL.
func (r *responder) listAddressRecords(client netip.Addr, owner string, recordType uint16) ([]dns.RR, error) {
	names := r.listCoveredNames(foldName(owner))
	switch {
	case r.isStopped || len(names) == 0:
		return nil, errNoAddress
	case recordType != dns.TypeA && recordType != dns.TypeANY:
		return nil, nil
	}
	ip, err := r.source.assignAddress(client, names)
	if err != nil {
		return nil, err
	}
	return []dns.RR{&dns.A{Hdr: newRecordHeader(owner, dns.TypeA), A: ip.AsSlice()}}, nil
}

func newRecordHeader(owner string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: owner, Rrtype: recordType, Class: dns.ClassINET, Ttl: answerTTLSeconds}
}

// answerLocally returns nil for a query that the system's name servers answer.
func (r *responder) answerLocally(client netip.Addr, query *dns.Msg) *dns.Msg {
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return nil
	}
	r.unanswered.recordQuery()
	question := query.Question[0]
	name := foldName(question.Name)
	isInZone := isInDomain(trimToZone(name), address.Zone)
	reply := new(dns.Msg).SetReply(query)
	reply.Authoritative = true
	reply.RecursionAvailable = true
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.DefaultMsgSize, false)
	}
	switch reversed := parseReverseName(name); {
	case r.isCoveredName(name) && (isInZone || slices.Contains(addressTypes, question.Qtype)):
		var err error
		if reply.Answer, err = r.listAddressRecords(client, question.Name, question.Qtype); err != nil {
			reply.Rcode = dns.RcodeServerFailure
		}
		r.recordUnanswered(client, reply)
	case isInZone && !r.source.hasServices(), r.isStopped && r.options.Range.Contains(reversed):
		reply.Rcode = dns.RcodeServerFailure
	case isInZone:
		reply.Rcode = dns.RcodeNameError
	case r.options.Range.Contains(reversed):
		if target := r.source.findAssignedName(reversed); target == "" {
			reply.Rcode = dns.RcodeNameError
		} else if question.Qtype == dns.TypePTR {
			reply.Answer = []dns.RR{&dns.PTR{Hdr: newRecordHeader(question.Name, dns.TypePTR), Ptr: dns.Fqdn(target)}}
		}
	default:
		rcode, isSearching := r.findUnanswered(lookupKey{client, name, question.Qtype})
		if !isSearching {
			return nil
		}
		reply.Rcode = rcode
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

// rewriteReply returns nil unless a name server's reply says something that would bypass the tunnel: a covered name's
// address as the target of a CNAME, SRV or MX record, an alias for it, that it does not exist, or another address of
// something covered. It uses only the client, the network and the server of query.
func (r *responder) rewriteReply(ctx context.Context, query dnsQuery, encoded []byte) *dns.Msg {
	reply := new(dns.Msg)
	if reply.Unpack(encoded) != nil || reply.Opcode != dns.OpcodeQuery || len(reply.Question) != 1 {
		return nil
	}
	if isZoneTransfer(reply) || r.isIterative(reply, query.server) {
		return nil
	}
	question := reply.Question[0]
	var isChanged bool
	// Another program, such as `holdfast login`, is about to connect to an excluded name.
	if name := r.source.findExcludedName(foldName(question.Name)); name != "" {
		r.source.excludeAnswer(name, listAddresses(reply.Answer))
		isChanged = r.flattenAnswer(question, reply)
	} else {
		isChanged = r.rewriteAnswer(query.client, question, reply)
		isChanged = r.removeOtherAddresses(ctx, query, reply) || isChanged
	}
	var extra []dns.RR
	for _, record := range reply.Extra {
		header := record.Header()
		if name := foldName(header.Name); slices.Contains(addressTypes, header.Rrtype) && r.isCoveredName(name) {
			records, _ := r.listAddressRecords(query.client, header.Name, header.Rrtype)
			extra, isChanged = append(extra, records...), true
		} else {
			extra = append(extra, record)
		}
	}
	if !isChanged {
		return nil
	}
	reply.Extra = dns.Dedup(extra, nil)
	reply.AuthenticatedData = false
	r.recordUnanswered(query.client, reply)
	return reply
}

// flattenAnswer gives an excluded name the records of its alias's target, and reports whether that changed reply.
// It does so only if a covered name is among the targets, because a cache would take the records for that name's too.
func (r *responder) flattenAnswer(question dns.Question, reply *dns.Msg) bool {
	hasCoveredTarget, ttl := false, uint32(math.MaxUint32)
	var records []dns.RR
	for _, record := range reply.Answer {
		ttl = min(ttl, record.Header().Ttl)
		if record.Header().Rrtype == question.Qtype {
			records = append(records, record)
		} else if alias, isAlias := record.(*dns.CNAME); isAlias && r.isCoveredName(foldName(alias.Target)) {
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
func (r *responder) rewriteAnswer(client netip.Addr, question dns.Question, reply *dns.Msg) bool {
	var chain []dns.RR
	owner := question.Name
	for !r.isCoveredName(foldName(owner)) {
		alias := findAlias(reply.Answer, owner)
		if alias == nil || len(chain) == len(reply.Answer) {
			return false
		}
		chain, owner = append(chain, alias), alias.Target
	}
	if question.Qtype == dns.TypeCNAME {
		return false
	}
	if slices.Contains(addressTypes, question.Qtype) {
		records, err := r.listAddressRecords(client, owner, question.Qtype)
		if err != nil {
			failReply(reply)
			return true
		}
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
	reply.Answer, reply.Ns, reply.Rcode = chain, nil, dns.RcodeSuccess
	return true
}

func failReply(reply *dns.Msg) {
	reply.Answer, reply.Ns, reply.Rcode = nil, nil, dns.RcodeServerFailure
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
				addresses = append(addresses, ip.Unmap())
			}
		}
	}
	return addresses
}
