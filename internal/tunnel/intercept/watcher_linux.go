package intercept

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// watcher reports that the interfaces, routes, firewall or resolver settings may have changed.
// It does not parse the notifications, because every change leads to the same reconcile.
type watcher struct {
	changes chan struct{}
	sources []*os.File
	// inotify is the descriptor of one of sources, or -1.
	inotify int
}

func startWatcher() (*watcher, error) {
	w := &watcher{changes: make(chan struct{}, 1), inotify: -1}
	if err := w.subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE,
		unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE); err != nil {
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
		buffer := make([]byte, 4096)
		for {
			// ENOBUFS reports lost notifications.
			if _, err := source.Read(buffer); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			notify(w.changes)
		}
	}()
}

// WatchChanges renews the watches, because a file may have been replaced or a directory created.
func (w *watcher) WatchChanges() <-chan struct{} {
	for _, path := range []string{resolvConfPath, filepath.Dir(resolvConfPath), filepath.Dir(resolvedDirectory), resolvedDirectory, resolvedDirectory + "/netif"} {
		_, _ = unix.InotifyAddWatch(w.inotify, path, unix.IN_CLOSE_WRITE|unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_DELETE|unix.IN_DELETE_SELF)
	}
	return w.changes
}

func (w *watcher) Close() {
	for _, source := range w.sources {
		source.Close()
	}
}
