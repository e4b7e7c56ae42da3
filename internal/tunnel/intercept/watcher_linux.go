package intercept

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

// watcher reports that the interfaces, routes, firewall or resolver settings may have changed.
// It parses only router advertisements, because every change leads to the same reconcile.
type watcher struct {
	changes chan struct{}
	sources []*os.File
	// inotify is the descriptor of one of sources, or -1.
	inotify int
	// tableChangeCount is managedTable.changeCount.
	tableChangeCount atomic.Uint64
	// routeChangeCount rises after each notification that may concern routes.
	routeChangeCount atomic.Uint64
	// advertisedPrefixes holds the NAT64 prefixes that nobody has taken yet. Routers repeat those that do not fit.
	advertisedPrefixes chan netip.Prefix
}

func startWatcher() (*watcher, error) {
	w := &watcher{changes: make(chan struct{}, 1), inotify: -1, advertisedPrefixes: make(chan netip.Prefix, maxNAT64Prefixes)}
	if err := w.subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE,
		unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
		unix.RTNLGRP_ND_USEROPT); err != nil {
		return nil, fmt.Errorf("subscribe to changes of routes: %w", err)
	}
	// The periodic reconcile stands in for these two.
	_ = w.subscribe(unix.NETLINK_NETFILTER, unix.NFNLGRP_NFTABLES)
	if descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err == nil {
		w.inotify = descriptor
		w.addSource(descriptor)
	}
	return w, nil
}

func (w *watcher) subscribe(protocol int, groups ...uint32) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, protocol)
	if err != nil {
		return err
	}
	local := &unix.SockaddrNetlink{Family: unix.AF_NETLINK}
	for _, group := range groups {
		local.Groups |= 1 << (group - 1)
	}
	if err := unix.Bind(descriptor, local); err != nil {
		unix.Close(descriptor)
		return err
	}
	w.addSource(descriptor)
	return nil
}

func (w *watcher) addSource(descriptor int) {
	source := os.NewFile(uintptr(descriptor), "notifications")
	w.sources = append(w.sources, source)
	go func() {
		buffer := make([]byte, 16<<10)
		for {
			// ENOBUFS reports lost notifications.
			size, err := source.Read(buffer)
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			if err != nil || bytes.Contains(buffer[:size], []byte(tablePrefix)) {
				w.tableChangeCount.Add(1)
			}
			if err != nil || mayChangeRoutes(buffer[:size]) {
				w.routeChangeCount.Add(1)
			}
			w.reportNAT64Prefixes(parseAdvertisedPrefixes(buffer[:size]))
		}
	}()
}

// reportNAT64Prefixes reports a change, and queues prefixes for TakeAdvertisedNAT64Prefixes.
func (w *watcher) reportNAT64Prefixes(prefixes nat64Prefixes) {
	for _, prefix := range prefixes {
		select {
		case w.advertisedPrefixes <- prefix:
		default:
		}
	}
	notify(w.changes)
}

func (w *watcher) manageTable(table *nftables.Table) *managedTable {
	return &managedTable{table: table, changeCount: &w.tableChangeCount}
}

// WatchChanges renews the watches, because a file may have been replaced or a directory created.
func (w *watcher) WatchChanges() <-chan struct{} {
	w.watchFile(resolvConfPath)
	for _, path := range []string{filepath.Dir(resolvedDirectory), resolvedDirectory, resolvedDirectory + "/netif", "/run/systemd/netif/links"} {
		w.watchNearest(path)
	}
	return w.changes
}

// watchFile watches path, and the directory of each link on the way to it, also if the last one dangles.
func (w *watcher) watchFile(path string) {
	const maxLinkCount = 8
	w.watchNearest(path)
	for range maxLinkCount {
		w.watchNearest(filepath.Dir(path))
		target, err := os.Readlink(path)
		if err != nil {
			return
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(path), target)
		}
		path = target
	}
}

// watchNearest watches an absolute path, or else its nearest ancestor that exists.
func (w *watcher) watchNearest(path string) {
	const events = unix.IN_CLOSE_WRITE | unix.IN_CREATE | unix.IN_MOVED_TO | unix.IN_DELETE | unix.IN_DELETE_SELF
	if _, err := unix.InotifyAddWatch(w.inotify, path, events); errors.Is(err, unix.ENOENT) {
		w.watchNearest(filepath.Dir(path))
		// It may have appeared meanwhile.
		_, _ = unix.InotifyAddWatch(w.inotify, path, events)
	}
}

func (w *watcher) Close() {
	for _, source := range w.sources {
		source.Close()
	}
}
