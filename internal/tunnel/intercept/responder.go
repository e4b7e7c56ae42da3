package intercept

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// coverageSource is what a responder knows about the services. Its methods take folded names, and are safe for
// concurrent use. A Tunnel is one, and so is the resolverState that a stopped tunnel has left.
type coverageSource interface {
	// hasServices returns false while a name in address.Zone cannot be said not to exist.
	hasServices() bool
	// isListedName reports whether a service lists name, or a wildcard that matches it.
	isListedName(name string) bool
	// findExcludedName returns the name that is never intercepted for which a resolver asks with queried, or "".
	findExcludedName(queried string) string
	// excludeAnswer takes the addresses of a result of findExcludedName, before a client gets them.
	excludeAnswer(name string, addresses []netip.Addr)
	// getAddressCoverage returns the covered addresses.
	getAddressCoverage() addressCoverage
	// assignAddress returns the address for a query that may mean any of names, of which there is at least one.
	assignAddress(client netip.Addr, names []string) (netip.Addr, error)
	// findAssignedName returns "" unless assignAddress has given ip to a name.
	findAssignedName(ip netip.Addr) string
}

// responder decides on DNS queries and replies: no client gets an address that leads past the tunnel to something
// covered, and everything else passes unchanged. It is safe for concurrent use.
type responder struct {
	options Options
	source  coverageSource
	// isStopped is set in the resolver process, where no covered name has an address.
	isStopped bool
	// nameServers holds the last result of system.ListNameServers.
	nameServers atomic.Pointer[nameServers]
	// searchList holds the last result of system.ReadSearchList.
	searchList      atomic.Pointer[searchList]
	divertedQueries divertedQueries
	unanswered      unansweredLookups
	gatewayWarning  sync.Once
}

// dnsQuery is a client's message.
type dnsQuery struct {
	// Msg is set by parseQuery.
	*dns.Msg
	// encoded is what a name server gets, because a signature covers those bytes.
	encoded []byte
	network string
	client  netip.Addr
	// server is where the client has sent the query. It is invalid for the tunnel's own addresses.
	server nameServer
}

// deriveQuery returns a query that takes the same way as q.
func (q dnsQuery) deriveQuery(name string, recordType uint16) dnsQuery {
	q.Msg = new(dns.Msg).SetQuestion(name, recordType).SetEdns0(dns.DefaultMsgSize, false)
	q.encoded, _ = q.Pack()
	return q
}

// getName returns the folded name of the question, or "".
func (q dnsQuery) getName() string {
	if len(q.Question) == 0 {
		return ""
	}
	return foldName(q.Question[0].Name)
}

func (q dnsQuery) getMaxReplySize() int {
	if q.network == address.TCP {
		return dns.MaxMsgSize
	}
	return getUDPSize(q.Msg)
}

// parseQuery returns the tunnel's own reply, which is nil for a message that is no query, or else mustForward.
func (r *responder) parseQuery(query *dnsQuery) (reply []byte, mustForward bool) {
	query.Msg = new(dns.Msg)
	switch err := query.Unpack(query.encoded); {
	case len(query.encoded) < dnsHeaderSize || query.Response:
		return nil, false
	case err != nil:
		return encodeReply(new(dns.Msg).SetRcodeFormatError(query.Msg), dns.MinMsgSize), false
	case r.isIterative(query.Msg, query.server):
		return nil, true
	}
	if answer := r.answerLocally(query.client, query.Msg); answer != nil {
		// The machine's own forwarder could only repeat the tunnel's answer.
		isForwarder := query.server.Addr().IsLoopback() && r.nameServers.Load().isListed(query.server.AddrPort)
		if query.server.IsValid() && !isForwarder {
			r.divertedQueries.RecordServer(query.getName(), query.server.AddrPort)
		}
		return encodeReply(answer, query.getMaxReplySize()), false
	}
	if isFromOtherTunnel(query.Msg) {
		return encodeReply(new(dns.Msg).SetRcode(query.Msg, dns.RcodeRefused), dns.MinMsgSize), false
	}
	return nil, true
}

// isIterative reports whether message passes between a recursive server and an authoritative one.
// The former needs the real addresses of covered names to resolve other names.
func (r *responder) isIterative(message *dns.Msg, server nameServer) bool {
	return !message.RecursionDesired && server.IsValid() && !r.nameServers.Load().isListed(server.AddrPort)
}

// selectScopes returns the server of query if that is valid, and otherwise the system's name servers for its name.
func (r *responder) selectScopes(query dnsQuery) (scopes []scope) {
	if query.server.IsValid() {
		return []scope{{query.server}}
	}
	system := r.nameServers.Load()
	forwarders := system.selectForwarders(query.getName())
	for _, servers := range forwarders {
		if servers = slices.DeleteFunc(slices.Clone(servers), r.isOwnAddress); len(servers) > 0 {
			scopes = append(scopes, servers)
		}
	}
	// A gateway gives its LAN that address as the only name server.
	for _, server := range slices.Concat(forwarders...) {
		if len(scopes) == 0 && server.Addr() == r.options.getDNSAddress() && system.gatewayLink != 0 {
			scopes = []scope{{{AddrPort: server.AddrPort, linkIndex: cmp.Or(server.linkIndex, system.gatewayLink), isGateway: true}}}
		}
	}
	return scopes
}

// refuseGatewayAddress fails a gateway's reply with an address in the tunnel's own range, where that may stand for another name.
func (r *responder) refuseGatewayAddress(query dnsQuery, encoded []byte) []byte {
	reply := new(dns.Msg)
	if reply.Unpack(encoded) != nil || !slices.ContainsFunc(listAddresses(reply.Answer), r.options.Range.Contains) {
		return encoded
	}
	r.gatewayWarning.Do(func() {
		r.options.Logger.Warn("refusing the names that only the LAN's gateway covers, because it has the same range: choose another --range",
			"name", query.getName(), "range", r.options.Range)
	})
	failReply(reply)
	return encodeReply(reply, query.getMaxReplySize())
}

// resolveQuery returns a name server's reply as it was encoded, and nil for silence.
func (r *responder) resolveQuery(ctx context.Context, query dnsQuery) []byte {
	scopes := r.selectScopes(query)
	if encoded, isTaken := r.nameServers.Load().askOtherTunnels(ctx, scopes, query); isTaken {
		return encoded
	}
	encoded := r.askServers(ctx, scopes, query)
	if len(scopes) > 0 && scopes[0][0].isGateway {
		return r.refuseGatewayAddress(query, encoded)
	}
	return encoded
}

func encodeReply(reply *dns.Msg, maxSize int) []byte {
	reply.Truncate(maxSize)
	reply.Compress = true
	encoded, _ := reply.Pack()
	return encoded
}

func getUDPSize(query *dns.Msg) int {
	if extension := query.IsEdns0(); extension != nil {
		return int(extension.UDPSize())
	}
	return dns.MinMsgSize
}
