package intercept

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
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

// Reconcile sets the link's server and domains unless systemd-resolved has them. isDefaultRoute adds the names of no link's domain.
func (l *resolvedLink) Reconcile(domains []string, hasSingleLabelName, isDefaultRoute bool) error {
	if l.needsFlush {
		l.FlushCaches()
	}
	if err := l.connect(); err != nil {
		return fmt.Errorf("connect to systemd-resolved: %w", err)
	}
	var expectedDomains []linkDomain
	if hasSingleLabelName {
		expectedDomains = append(expectedDomains, linkDomain{searchDomain, false})
	}
	for _, domain := range widenDomains(domains, maxResolvedDomains-len(expectedDomains)) {
		expectedDomains = append(expectedDomains, linkDomain{domain, true})
	}
	expectedServers := []linkServer{{unix.AF_INET, l.server.AsSlice()}}
	if l.hasSettings(expectedDomains, expectedServers, isDefaultRoute) {
		return nil
	}
	if err := l.set("DefaultRoute", isDefaultRoute); err != nil {
		return err
	}
	// These fail where the feature is not compiled in, and is therefore off.
	for _, feature := range []string{"DNSSEC", "DNSOverTLS", "LLMNR"} {
		_ = l.set(feature, "no")
	}
	return errors.Join(l.set("Domains", expectedDomains), l.set("DNS", expectedServers))
}

func (l *resolvedLink) readLink(linkIndex int32) (properties busProperties, err error) {
	var path dbus.ObjectPath
	if err = l.call(resolvedManager, resolvedService+".Manager.GetLink", linkIndex).Store(&path); err == nil {
		err = l.call(path, getAllProperties, resolvedService+".Link").Store(&properties)
	}
	return properties, err
}

func (l *resolvedLink) hasSettings(expectedDomains []linkDomain, expectedServers []linkServer, isDefaultRoute bool) bool {
	properties, err := l.readLink(l.linkIndex)
	return err == nil && properties["DefaultRoute"].Value() == isDefaultRoute &&
		slices.Equal(decodeProperty[linkDomain](properties, "Domains"), expectedDomains) &&
		reflect.DeepEqual(decodeProperty[linkServer](properties, "DNS"), expectedServers)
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
