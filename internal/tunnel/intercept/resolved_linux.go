package intercept

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/godbus/dbus/v5"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	resolvedService   = "org.freedesktop.resolve1"
	resolvedManager   = "/org/freedesktop/resolve1"
	getAllProperties  = "org.freedesktop.DBus.Properties.GetAll"
	resolvedDirectory = "/run/systemd/resolve"
	// resolvedUpstreamPath lists the servers that systemd-resolved forwards to.
	resolvedUpstreamPath = resolvedDirectory + "/resolv.conf"
	// maxResolvedDomains is the limit of systemd-resolved for one link.
	maxResolvedDomains = 256
)

// resolvedLink gives the TUN device a name server and routing domains in systemd-resolved, which forgets both with the device.
type resolvedLink struct {
	systemBus
	linkIndex int32
	server    netip.Addr
	// settings is the last answer, which stays while systemd-resolved hangs or restarts.
	settings resolvedSettings
	// domains holds the result of the last PlanDomains.
	domains atomic.Pointer[[]linkDomain]
	// needsFlush is set while a call of FlushCaches has timed out.
	needsFlush bool
}

type linkDomain struct {
	Name          string
	IsRoutingOnly bool
}

type linkServer struct {
	Family  int32
	Address []byte
}

func (l *resolvedLink) set(setting string, value any) error {
	if err := l.call(resolvedManager, resolvedService+".Manager.SetLink"+setting, l.linkIndex, value).Err; err != nil {
		return fmt.Errorf("systemd-resolved SetLink%s: %w", setting, err)
	}
	return nil
}

// PlanDomains chooses the link's domains. It must precede Reconcile, and changes nothing in systemd-resolved.
func (l *resolvedLink) PlanDomains(coverage dnsCoverage, list searchList) {
	var planned []linkDomain
	if slices.ContainsFunc(coverage.Names, func(name string) bool { return !strings.Contains(name, ".") }) {
		planned = append(planned, linkDomain{searchDomain, false})
	}
	domains := mergeNames(slices.Concat(coverage.Names, coverage.WildcardDomains, []string{address.Zone}), list.listQueriedNames(coverage.Names))
	for _, domain := range widenDomains(domains, maxResolvedDomains-len(planned)) {
		planned = append(planned, linkDomain{domain, true})
	}
	l.domains.Store(&planned)
}

// Reconcile sets the link's server and domains unless systemd-resolved has them.
// In place of the fallback servers, the link also takes the names of no domain, which systemd-resolved goes on validating.
func (l *resolvedLink) Reconcile(upstreams upstreams) error {
	if l.needsFlush {
		l.FlushCaches()
	}
	if err := l.connect(); err != nil {
		return fmt.Errorf("connect to systemd-resolved: %w", err)
	}
	expected := linkSettings{*l.domains.Load(), []linkServer{{unix.AF_INET, l.server.AsSlice()}}, upstreams.isFallback, "no"}
	if upstreams.isFallback {
		expected.dnssecMode = cmp.Or(upstreams.dnssecMode, "no")
	}
	if l.hasSettings(expected) {
		return nil
	}
	if err := l.set("DefaultRoute", expected.isDefaultRoute); err != nil {
		return err
	}
	var domains []string
	for _, domain := range expected.domains {
		domains = append(domains, domain.Name)
	}
	// These fail where the feature is not compiled in, and is therefore off.
	_ = l.set("DNSSECNegativeTrustAnchors", domains)
	for feature, mode := range map[string]string{"DNSSEC": expected.dnssecMode, "DNSOverTLS": "no", "LLMNR": "no"} {
		_ = l.set(feature, mode)
	}
	return errors.Join(l.set("Domains", expected.domains), l.set("DNS", expected.servers))
}

type linkSettings struct {
	domains        []linkDomain
	servers        []linkServer
	isDefaultRoute bool
	dnssecMode     string
}

func (l *resolvedLink) readLink(linkIndex int32) (properties busProperties, err error) {
	var path dbus.ObjectPath
	if err = l.call(resolvedManager, resolvedService+".Manager.GetLink", linkIndex).Store(&path); err == nil {
		err = l.call(path, getAllProperties, resolvedService+".Link").Store(&properties)
	}
	return properties, err
}

func (l *resolvedLink) hasSettings(expected linkSettings) bool {
	properties, err := l.readLink(l.linkIndex)
	isDefaultRoute, hasDefaultRoute := properties["DefaultRoute"].Value().(bool)
	dnssecMode, _ := properties["DNSSEC"].Value().(string)
	actual := linkSettings{
		decodeProperty[linkDomain](properties, "Domains"), decodeProperty[linkServer](properties, "DNS"), isDefaultRoute, cmp.Or(dnssecMode, "no"),
	}
	return err == nil && hasDefaultRoute && reflect.DeepEqual(actual, expected)
}

// widenDomains replaces the deepest domains by their parents until at most limit remain.
// The tunnel forwards the additional names that it then receives.
func widenDomains(domains []string, limit int) []string {
	for len(domains) > limit {
		depth := 0
		for _, domain := range domains {
			depth = max(depth, strings.Count(domain, "."))
		}
		if depth == 0 {
			return []string{"."}
		}
		widened := slices.Clone(domains)
		for index, domain := range widened {
			if strings.Count(domain, ".") == depth {
				_, widened[index], _ = strings.Cut(domain, ".")
			}
		}
		slices.Sort(widened)
		domains = slices.Compact(widened)
	}
	return domains
}

// FlushCaches does nothing without a connection. Reconcile repeats it after a timeout.
func (l *resolvedLink) FlushCaches() {
	l.needsFlush = errors.Is(l.call(resolvedManager, resolvedService+".Manager.FlushCaches").Err, errBusTimeout)
}

// isRoutedName is validator.isRoutedName. It is safe for concurrent use.
func (l *resolvedLink) isRoutedName(name string) bool {
	domains := l.domains.Load()
	return domains == nil || slices.ContainsFunc(*domains, func(domain linkDomain) bool { return isInDomain(name, domain.Name) })
}

// resolveOnLink is validator.resolveOnLink. It is safe for concurrent use.
func (l *resolvedLink) resolveOnLink(ctx context.Context, linkIndex int32, question dns.Question) (answer []dns.RR, rcode int) {
	const onlyUnicastDNS = uint64(1)
	conn := l.conn.Load()
	if conn == nil {
		return nil, dns.RcodeServerFailure
	}
	var records []struct {
		LinkIndex   int32
		Class, Type uint16
		Data        []byte
	}
	var flags uint64
	err := conn.Object(resolvedService, resolvedManager).CallWithContext(ctx, resolvedService+".Manager.ResolveRecord", dbus.FlagNoAutoStart,
		linkIndex, question.Name, question.Qclass, question.Qtype, onlyUnicastDNS).Store(&records, &flags)
	switch failure, _ := errors.AsType[dbus.Error](err); {
	case failure.Name == resolvedService+".DnsError.NXDOMAIN":
		return nil, dns.RcodeNameError
	case err != nil && failure.Name != resolvedService+".NoSuchRR":
		return nil, dns.RcodeServerFailure
	}
	for _, record := range records {
		decoded, _, err := dns.UnpackRR(record.Data, 0)
		if err != nil {
			return nil, dns.RcodeServerFailure
		}
		answer = append(answer, decoded)
	}
	return answer, dns.RcodeSuccess
}
