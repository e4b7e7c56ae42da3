package intercept

import (
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestRouteCheckSkipsOnlyARecentUnchangedStep(t *testing.T) {
	const stepDuration = time.Second
	prefixes := []netip.Prefix{netip.MustParsePrefix("10.20.0.0/24")}
	for name, testCase := range map[string]struct {
		firstError       error
		duringFirst      func(*linuxSystem)
		delay            time.Duration
		secondPrefixes   []netip.Prefix
		expectedRunCount int
	}{
		"no change":         {delay: 99 * stepDuration, secondPrefixes: prefixes, expectedRunCount: 1},
		"expired result":    {delay: 100 * stepDuration, secondPrefixes: prefixes, expectedRunCount: 2},
		"other prefixes":    {expectedRunCount: 2},
		"failed first step": {firstError: errors.New("no memory"), secondPrefixes: prefixes, expectedRunCount: 2},
		"notification":      {duringFirst: func(s *linuxSystem) { s.routeChangeCount.Add(1) }, secondPrefixes: prefixes, expectedRunCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, runCount := &linuxSystem{watcher: new(watcher)}, 0
				err := s.checks.deviceRoutes.runIfChanged(s, prefixes, func() error {
					if runCount++; testCase.duringFirst != nil {
						testCase.duringFirst(s)
					}
					time.Sleep(stepDuration)
					return testCase.firstError
				})
				time.Sleep(testCase.delay)
				_ = s.checks.deviceRoutes.runIfChanged(s, testCase.secondPrefixes, func() error { runCount++; return nil })
				if !errors.Is(err, testCase.firstError) || runCount != testCase.expectedRunCount {
					t.Errorf("error=%v run_count=%d, expected %v and %d", err, runCount, testCase.firstError, testCase.expectedRunCount)
				}
			})
		})
	}
}

// enterNetworkNamespace moves the test's goroutine to a new network namespace, and returns its loopback link. The thread ends with the goroutine.
func enterNetworkNamespace(t *testing.T) netlink.Link {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("cannot create a network namespace, which needs root: %v", err)
	}
	link, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetUp(link)
	}
	if err != nil {
		t.Fatal(err)
	}
	return link
}

func TestRouteListingFollowsTheKernel(t *testing.T) {
	prefix, source := netip.MustParsePrefix("10.20.0.0/24"), &netlink.Addr{IPNet: toIPNet(netip.MustParsePrefix("192.0.2.1/32"))}
	for name, deleteRoute := range map[string]func(netlink.Link, *netlink.Route) error{
		"deleted route":          func(_ netlink.Link, route *netlink.Route) error { return netlink.RouteDel(route) },
		"link is down":           func(link netlink.Link, _ *netlink.Route) error { return netlink.LinkSetDown(link) },
		"deleted source address": func(link netlink.Link, _ *netlink.Route) error { return netlink.AddrDel(link, source) },
	} {
		t.Run(name, func(t *testing.T) {
			link := enterNetworkNamespace(t)
			route := &netlink.Route{Dst: toIPNet(prefix), LinkIndex: link.Attrs().Index, Src: source.IP}
			setupError := errors.Join(netlink.AddrAdd(link, source), netlink.RouteAdd(route))
			w, err := startWatcher()
			if err = errors.Join(setupError, err); err != nil {
				t.Fatal(err)
			}
			defer w.Close()
			s := &linuxSystem{watcher: w}
			listing := &s.checks.mainRoutes
			if listed, err := listing.listPrefixes(s, unix.RT_TABLE_MAIN); !slices.Contains(listed, prefix) {
				t.Fatalf("listed=%v error=%v, expected %s", listed, err, prefix)
			}
			// Only a notification can invalidate the listing.
			listing.expiresAt = time.Now().Add(time.Hour)
			if err := deleteRoute(link, route); err != nil {
				t.Fatal(err)
			}
			for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
				listed, err := listing.listPrefixes(s, unix.RT_TABLE_MAIN)
				if err == nil && !slices.Contains(listed, prefix) {
					break
				}
				if time.Now().After(deadline) {
					t.Fatalf("listed=%v error=%v, expected no %s", listed, err, prefix)
				}
			}
		})
	}
}

// The watcher has no subscription, so no notification arrives.
func TestGuardRouteIsRestoredWithoutNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, prefixes := enterNetworkNamespace(t), []netip.Prefix{netip.MustParsePrefix("10.20.0.0/24")}
		s := &linuxSystem{watcher: new(watcher), options: Options{Interface: "holdfast0"}}
		err := errors.Join(
			netlink.RouteAdd(&netlink.Route{Dst: toIPNet(prefixes[0]), LinkIndex: link.Attrs().Index}),
			s.GuardLANs(prefixes),
			reconcileRoutes(lanTable, s.options.Interface, 0, nil))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(firstRecheckInterval)
		guardError := s.GuardLANs(prefixes)
		if routes, err := listRoutes(lanTable); len(routes) != 1 {
			t.Errorf("routes=%v error=%v, expected an unreachable route for %s", routes, errors.Join(guardError, err), prefixes)
		}
	})
}
