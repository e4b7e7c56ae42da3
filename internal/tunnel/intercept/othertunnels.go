package intercept

import (
	"context"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// noForwardingOption is an EDNS option for local use. A tunnel refuses such a query unless it has the answer itself.
const noForwardingOption = dns.EDNS0LOCALSTART + dnsPort

func isFromOtherTunnel(query *dns.Msg) bool {
	extension := query.IsEdns0()
	return extension != nil && slices.ContainsFunc(extension.Option, func(option dns.EDNS0) bool { return option.Option() == noForwardingOption })
}

// askOtherTunnels lets the machine's other tunnels answer for their names before query goes to scopes over TLS, past their redirects.
// A silent tunnel takes the query too, with a nil reply, because it may cover the name.
func (n *nameServers) askOtherTunnels(ctx context.Context, scopes []scope, query dnsQuery) (reply []byte, isTaken bool) {
	usesTLS := func(server nameServer) bool { return server.tls.port != 0 }
	if len(query.Question) != 1 || !slices.Contains(addressTypes, query.Question[0].Qtype) || !slices.ContainsFunc(slices.Concat(scopes...), usesTLS) {
		return nil, false
	}
	probe := dnsQuery{Msg: query.Copy(), network: query.network}
	probe.Extra = nil
	probe.SetEdns0(uint16(getUDPSize(query.Msg)), false).IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: noForwardingOption}}
	probe.encoded, _ = probe.Pack()
	for domain := foldName(query.Question[0].Name); ; _, domain, _ = strings.Cut(domain, ".") {
		for _, server := range n.tunnels[domain] {
			if reply := n.forwardQuery(ctx, scope{server}, probe); reply == nil || getRcode(reply) != dns.RcodeRefused {
				return reply, true
			}
		}
		if domain == "" {
			return nil, false
		}
	}
}
