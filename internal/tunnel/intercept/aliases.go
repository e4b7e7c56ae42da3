package intercept

import (
	"context"
	"slices"

	"github.com/miekg/dns"
)

// maxAliasCount bounds the chain of CNAME records that learnAliases follows.
const maxAliasCount = 8

// askServers is forwardToScopes for a client's or the tunnel's own query.
func (t *Tunnel) askServers(ctx context.Context, scopes []scope, query dnsQuery) []byte {
	isLocalForwarder := func(server nameServer) bool { return server.Addr().IsLoopback() && !isResolvedListener(server) }
	if query.Opcode == dns.OpcodeQuery && len(query.Question) == 1 && slices.ContainsFunc(slices.Concat(scopes...), isLocalForwarder) {
		if name := foldName(query.Question[0].Name); t.exclusions.IsListedName(name) {
			t.learnAliases(ctx, scopes, name, query.network)
		}
	}
	return t.nameServers.Load().forwardToScopes(ctx, scopes, query)
}

// learnAliases lets a forwarder on this machine resolve the covered targets of an own host's or a node's name, for which it
// would otherwise get the tunnel's address. It asks for CNAME records, because a forwarder follows those for any other type.
func (t *Tunnel) learnAliases(ctx context.Context, scopes []scope, name, network string) {
	ctx, cancel := context.WithTimeout(ctx, nextServerDelay)
	defer cancel()
	var targets []string
	for owner := dns.Fqdn(name); len(targets) < maxAliasCount; {
		query, reply := dnsQuery{Msg: new(dns.Msg).SetQuestion(owner, dns.TypeCNAME), network: network}, new(dns.Msg)
		query.encoded, _ = query.Pack()
		if reply.Unpack(t.nameServers.Load().forwardToScopes(ctx, scopes, query)) != nil || reply.Rcode == dns.RcodeServerFailure {
			return
		}
		alias := findAlias(reply.Answer, owner)
		if alias == nil {
			break
		}
		owner, targets = alias.Target, append(targets, foldName(alias.Target))
		// The forwarder can answer the next query only once the name filter passes it.
		t.setAliasTargets(name, mergeNames(t.exclusions.GetAliasTargets(name), targets))
	}
	t.setAliasTargets(name, mergeNames(targets, nil))
}

func (t *Tunnel) setAliasTargets(name string, targets []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.exclusions.SetAliasTargets(name, targets) {
		t.reconcileResolver()
	}
}
