package intercept

import (
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// mayChangeRoutes reports whether encoded has a notification of a link, an address or a route.
// The kernel deletes routes with their link or address, and reports only that.
func mayChangeRoutes(encoded []byte) bool {
	messages, _ := syscall.ParseNetlinkMessage(encoded)
	return slices.ContainsFunc(messages, func(message syscall.NetlinkMessage) bool {
		return message.Header.Type >= unix.RTM_NEWLINK && message.Header.Type <= unix.RTM_DELROUTE
	})
}

// routeCheck skips a step that reads the kernel's routes while neither they nor its input have changed.
// Reading the routes of 100,000 addresses takes seconds, and the tunnel's own connects wait for a reconcile.
type routeCheck struct {
	// isValid means that the last run has succeeded. It had prefixes and linkIndex, and began at watcher.routeChangeCount.
	isValid     bool
	prefixes    []netip.Prefix
	linkIndex   int
	changeCount uint64
}

func (c *routeCheck) runIfChanged(s *linuxSystem, prefixes []netip.Prefix, step func() error) error {
	changeCount := s.routeChangeCount.Load()
	isKernelUnchanged := c.isValid && c.changeCount == changeCount && c.linkIndex == s.linkIndex
	if isKernelUnchanged && slices.Equal(prefixes, c.prefixes) {
		return nil
	}
	err := step()
	*c = routeCheck{isValid: err == nil, prefixes: prefixes, linkIndex: s.linkIndex, changeCount: changeCount}
	return err
}

// routeChecks holds one routeCheck for each step of a reconcile, and the results of those that only read.
type routeChecks struct {
	deviceRoutes, lanRoutes routeCheck
	allRoutes, mainRoutes   routeListing
}

type routeListing struct {
	routeCheck
	listed []netip.Prefix
}

// listPrefixes returns the destinations of the routes in table. The caller must not modify them.
func (l *routeListing) listPrefixes(s *linuxSystem, table int) ([]netip.Prefix, error) {
	err := l.runIfChanged(s, nil, func() error {
		routes, err := listRoutes(table)
		l.listed = nil
		for key := range routes {
			l.listed = append(l.listed, key.prefix)
		}
		return err
	})
	return l.listed, err
}
