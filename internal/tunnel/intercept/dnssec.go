package intercept

import (
	"context"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// dnssecSettings describes how systemd-resolved treats the answers of a name server. The zero value means that it validates none.
type dnssecSettings struct {
	// isRequired is unset for DNSSEC=allow-downgrade.
	isEnabled, isRequired bool
	// linkIndex is 0 for a global server.
	linkIndex int32
}

// validator keeps DNSSEC for the uncovered names in the tunnel's routing domains. systemd-resolved cannot validate
// those on the tunnel's link, because covered names have no signature there. It is immutable.
type validator struct {
	// isRoutedName reports whether a folded name is in one of the tunnel's routing domains.
	isRoutedName func(name string) bool
	// negativeTrustAnchors are folded.
	negativeTrustAnchors []string
	// resolveOnLink asks systemd-resolved to resolve and validate question with the servers of one link.
	resolveOnLink func(ctx context.Context, linkIndex int32, question dns.Question) (answer []dns.RR, rcode int)
}

// isInDomain takes folded names. The root is "" or ".".
func isInDomain(name, domain string) bool {
	return domain == "" || domain == "." || strings.HasSuffix("."+name, "."+domain)
}

// isNeeded reports whether the answer of server to query would be validated without the tunnel, and otherwise not with it.
// A global server that permits a downgrade gets one, because no link index selects it. v may be nil.
func (v *validator) isNeeded(server nameServer, query dnsQuery) bool {
	if v == nil || !server.dnssec.isEnabled || query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return false
	}
	containsName := func(domain string) bool { return isInDomain(query.getName(), domain) }
	isSkipped := v.isRoutedName(query.getName()) && !slices.ContainsFunc(v.negativeTrustAnchors, containsName)
	return isSkipped && (server.dnssec.isRequired || server.dnssec.linkIndex != 0)
}

// resolveQuery returns a validated reply, or SERVFAIL.
func (v *validator) resolveQuery(ctx context.Context, server nameServer, query dnsQuery) []byte {
	reply, question := new(dns.Msg).SetRcode(query.Msg, dns.RcodeServerFailure), query.Question[0]
	reply.RecursionAvailable = true
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.DefaultMsgSize, false)
	}
	if server.dnssec.linkIndex != 0 {
		reply.Answer, reply.Rcode = v.resolveOnLink(ctx, server.dnssec.linkIndex, question)
	}
	// systemd-resolved returns only the records of an alias's last target.
	if len(reply.Answer) > 0 && !strings.EqualFold(reply.Answer[0].Header().Name, question.Name) {
		alias := &dns.CNAME{Hdr: newRecordHeader(question.Name, dns.TypeCNAME), Target: reply.Answer[0].Header().Name}
		reply.Answer = slices.Insert(reply.Answer, 0, dns.RR(alias))
	}
	return encodeReply(reply, query.getMaxReplySize())
}
