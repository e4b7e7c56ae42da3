package intercept

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/miekg/dns"
)

// maxDivertedNames bounds divertedQueries, because a wildcard covers any number of names.
const maxDivertedNames = 4096

// divertedQueries holds the server to which the last query for each covered, folded name was addressed.
// It is safe for concurrent use.
type divertedQueries struct {
	mutex   sync.Mutex
	servers map[string]netip.AddrPort
}

func (d *divertedQueries) RecordServer(name string, server netip.AddrPort) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.servers == nil || len(d.servers) == maxDivertedNames {
		d.servers = map[string]netip.AddrPort{}
	}
	d.servers[name] = server
}

func (d *divertedQueries) GetServer(name string) netip.AddrPort {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.servers[name]
}

// askServers is forwardToScopes for a client's or the tunnel's own query.
func (r *responder) askServers(ctx context.Context, scopes []scope, query dnsQuery) []byte {
	encoded := r.nameServers.Load().forwardToScopes(ctx, scopes, query)
	isLocal := func(server nameServer) bool { return server.Addr().IsLoopback() }
	if query.Opcode == dns.OpcodeQuery && len(query.Question) == 1 && slices.ContainsFunc(slices.Concat(scopes...), isLocal) &&
		r.source.findExcludedName(query.getName()) != "" {
		return r.resolveAliasTarget(ctx, query, encoded)
	}
	return encoded
}

// resolveAliasTarget corrects the reply of a forwarder on this machine that has got the tunnel's answer for the covered target of an alias.
// It asks the forwarder's server itself, because the forwarder would give the target's real address to all of its clients.
func (r *responder) resolveAliasTarget(ctx context.Context, query dnsQuery, encoded []byte) []byte {
	reply := new(dns.Msg)
	isReal := func(ip netip.Addr) bool { return !r.options.Range.Contains(ip) }
	if recordType := query.Question[0].Qtype; recordType != dns.TypeA && recordType != dns.TypeAAAA ||
		reply.Unpack(encoded) != nil || slices.ContainsFunc(listAddresses(reply.Answer), isReal) {
		return encoded
	}
	var chain []dns.RR
	for alias := findAlias(reply.Answer, query.Question[0].Name); alias != nil && len(chain) < len(reply.Answer); alias = findAlias(reply.Answer, alias.Target) {
		chain = append(chain, alias)
		server := r.divertedQueries.GetServer(foldName(alias.Target))
		if !server.IsValid() || !r.isCoveredName(foldName(alias.Target)) {
			continue
		}
		targetQuery, targetReply := query.deriveQuery(alias.Target, query.Question[0].Qtype), new(dns.Msg)
		if targetReply.Unpack(r.nameServers.Load().forwardQuery(ctx, scope{{AddrPort: server, isChosenByClient: true}}, targetQuery)) != nil {
			return nil
		}
		reply.Answer, reply.Ns = append(chain, targetReply.Answer...), nil
		reply.Rcode, reply.Truncated, reply.AuthenticatedData = targetReply.Rcode, targetReply.Truncated, false
		return encodeReply(reply, query.getMaxReplySize())
	}
	return encoded
}
