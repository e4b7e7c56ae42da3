package intercept

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
)

const (
	// resolvedUpstreamPath lists the servers that systemd-resolved forwards to.
	resolvedUpstreamPath = "/run/systemd/resolve/resolv.conf"
	// maxResolvedDomains is the limit of systemd-resolved for one link.
	maxResolvedDomains = 256
	busTimeout         = 5 * time.Second
)

var resolvedStub = netip.MustParseAddrPort("127.0.0.53:53")

// resolvedLink gives the TUN device a name server and routing domains in systemd-resolved, which forgets both with the device.
type resolvedLink struct {
	bus       *dbus.Conn
	linkIndex int32
	server    netip.Addr
	// domains is the argument of the last SetDomains that succeeded.
	domains []string
}

func connectResolved(linkIndex int, server netip.Addr) (*resolvedLink, error) {
	bus, err := dbus.ConnectSystemBus()
	if err != nil {
		return nil, err
	}
	link := &resolvedLink{bus: bus, linkIndex: int32(linkIndex), server: server}
	if err := link.call("SetLinkDefaultRoute", false); err != nil {
		bus.Close()
		return nil, err
	}
	// These fail where the feature is not compiled in, and is therefore off.
	_ = link.call("SetLinkDNSSEC", "no")
	_ = link.call("SetLinkDNSOverTLS", "no")
	_ = link.call("SetLinkLLMNR", "no")
	return link, nil
}

// call invokes a method that takes the link's index and one argument of any D-Bus type.
func (l *resolvedLink) call(method string, argument any) error {
	ctx, cancel := context.WithTimeout(context.Background(), busTimeout)
	defer cancel()
	manager := l.bus.Object("org.freedesktop.resolve1", "/org/freedesktop/resolve1")
	if err := manager.CallWithContext(ctx, "org.freedesktop.resolve1.Manager."+method, 0, l.linkIndex, argument).Err; err != nil {
		return fmt.Errorf("systemd-resolved %s: %w", method, err)
	}
	return nil
}

func (l *resolvedLink) SetDomains(domains []string) error {
	if slices.Equal(domains, l.domains) {
		return nil
	}
	type linkDomain struct {
		Name          string
		IsRoutingOnly bool
	}
	type linkServer struct {
		Family  int32
		Address []byte
	}
	var arguments []linkDomain
	for _, domain := range widenDomains(domains, maxResolvedDomains) {
		arguments = append(arguments, linkDomain{domain, true})
	}
	if err := l.call("SetLinkDomains", arguments); err != nil {
		return err
	}
	if err := l.call("SetLinkDNS", []linkServer{{unix.AF_INET, l.server.AsSlice()}}); err != nil {
		return err
	}
	l.domains = domains
	return nil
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

// ListNameServers omits the stub, which would send a query for one of the domains back to the tunnel.
func (l *resolvedLink) ListNameServers() []netip.AddrPort {
	content, _ := os.ReadFile(resolvedUpstreamPath)
	return slices.DeleteFunc(parseNameServers(string(content)), func(server netip.AddrPort) bool {
		return server == resolvedStub || server.Addr() == l.server
	})
}

func (l *resolvedLink) Close() error { return l.bus.Close() }
