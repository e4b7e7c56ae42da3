package intercept

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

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
	busTimeout         = 5 * time.Second
)

var resolvedStub = netip.MustParseAddrPort("127.0.0.53:53")

// resolvedLink gives the TUN device a name server and routing domains in systemd-resolved, which forgets both with the device.
type resolvedLink struct {
	linkIndex int32
	server    netip.Addr
	// bus is nil before the first connection.
	bus *dbus.Conn
}

type linkDomain struct {
	Name          string
	IsRoutingOnly bool
}

type linkServer struct {
	Family  int32
	Address []byte
}

// call invokes a method with arguments of any D-Bus types. It never starts the service.
func (l *resolvedLink) call(path dbus.ObjectPath, method string, arguments ...any) *dbus.Call {
	ctx, cancel := context.WithTimeout(context.Background(), busTimeout)
	defer cancel()
	return l.bus.Object(resolvedService, path).CallWithContext(ctx, method, dbus.FlagNoAutoStart, arguments...)
}

func (l *resolvedLink) set(setting string, value any) error {
	if err := l.call(resolvedManager, resolvedService+".Manager.SetLink"+setting, l.linkIndex, value).Err; err != nil {
		return fmt.Errorf("systemd-resolved SetLink%s: %w", setting, err)
	}
	return nil
}

func (l *resolvedLink) connect() (err error) {
	if l.bus == nil || !l.bus.Connected() {
		l.bus, err = dbus.ConnectSystemBus()
	}
	return err
}

// Reconcile sets the link's server and domains unless systemd-resolved has them.
func (l *resolvedLink) Reconcile(domains []string, hasSingleLabelName bool) error {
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
	if l.hasSettings(expectedDomains, expectedServers) {
		return nil
	}
	if err := l.set("DefaultRoute", false); err != nil {
		return err
	}
	// These fail where the feature is not compiled in, and is therefore off.
	for _, feature := range []string{"DNSSEC", "DNSOverTLS", "LLMNR"} {
		_ = l.set(feature, "no")
	}
	return errors.Join(l.set("Domains", expectedDomains), l.set("DNS", expectedServers))
}

func (l *resolvedLink) hasSettings(expectedDomains []linkDomain, expectedServers []linkServer) bool {
	var (
		path       dbus.ObjectPath
		properties map[string]dbus.Variant
		domains    []linkDomain
		servers    []linkServer
	)
	return l.call(resolvedManager, resolvedService+".Manager.GetLink", l.linkIndex).Store(&path) == nil &&
		l.call(path, getAllProperties, resolvedService+".Link").Store(&properties) == nil &&
		properties["DefaultRoute"].Value() == false &&
		properties["Domains"].Store(&domains) == nil && slices.Equal(domains, expectedDomains) &&
		properties["DNS"].Store(&servers) == nil && reflect.DeepEqual(servers, expectedServers)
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

// FlushCaches does nothing without a connection.
func (l *resolvedLink) FlushCaches() {
	if l.bus != nil {
		l.call(resolvedManager, resolvedService+".Manager.FlushCaches")
	}
}

func (l *resolvedLink) Close() {
	if l.bus != nil {
		l.bus.Close()
	}
}
