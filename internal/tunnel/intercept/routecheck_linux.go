package intercept

import (
	"net/netip"
	"slices"
	"syscall"
	"time"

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

// routeCheckValidityFactor is the validity of a step's result, as a multiple of its duration. Notifications are incomplete: the kernel sends none
// for the IPv4 routes of a deleted nexthop, and that of a link precedes the deletion of its routes. So each periodic reconcile reads
// a table of ordinary size, and a large one takes 1% of the time.
const routeCheckValidityFactor = 100

// routeCheck skips a step that reads the kernel's routes while neither they nor its input have changed.
// Reading the routes of 100,000 addresses takes seconds, and the tunnel's own connects wait for a reconcile.
type routeCheck struct {
	// expiresAt is zero unless the last run has succeeded. It had prefixes and linkIndex, and began at watcher.routeChangeCount.
	expiresAt   time.Time
	prefixes    []netip.Prefix
	linkIndex   int
	changeCount uint64
}

func (c *routeCheck) runIfChanged(s *linuxSystem, prefixes []netip.Prefix, step func() error) error {
	startedAt, changeCount := time.Now(), s.routeChangeCount.Load()
	isKernelUnchanged := startedAt.Before(c.expiresAt) && c.changeCount == changeCount && c.linkIndex == s.linkIndex
	if isKernelUnchanged && slices.Equal(prefixes, c.prefixes) {
		return nil
	}
	*c = routeCheck{prefixes: prefixes, linkIndex: s.linkIndex, changeCount: changeCount}
	if err := step(); err != nil {
		return err
	}
	c.expiresAt = time.Now().Add(routeCheckValidityFactor * time.Since(startedAt))
	return nil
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
