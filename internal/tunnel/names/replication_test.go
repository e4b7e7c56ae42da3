package names

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// testLAN connects gateways over loopback. Their listed addresses differ only in the port.
type testLAN struct {
	t         *testing.T
	directory string
	authority *pki.Credentials
	// mutex guards listeners, which holds the actual address for each listed one.
	mutex     sync.Mutex
	listeners map[string]string
}

type testGateway struct {
	*Table
	stop func()
}

func newAuthority() *pki.Credentials {
	return mustSucceed(mustSucceed(pki.NewRoot(time.Now())).IssueController(1, "controller", nil, time.Now()))
}

func newTestLAN(t *testing.T) *testLAN {
	t.Parallel()
	return &testLAN{t: t, directory: t.TempDir(), authority: newAuthority(), listeners: map[string]string{}}
}

// getListedAddress takes an identity of one letter.
func getListedAddress(identity rune) string { return fmt.Sprint("127.0.0.1:", identity) }

func (l *testLAN) getPath(identity rune) string { return filepath.Join(l.directory, string(identity)) }

func issueCredentials(authority *pki.Credentials, role pki.Role, identity rune) *pki.Credentials {
	return mustSucceed(authority.IssueCredentials(role, uint32(identity), string(identity), pki.GenerateKey(), time.Now()))
}

// start runs the gateway self of a group whose identities are the letters of members.
func (l *testLAN) start(self rune, members string) testGateway {
	return l.startWith(self, members, issueCredentials(l.authority, pki.RoleIdentity, self))
}

func (l *testLAN) startWith(self rune, members string, credentials *pki.Credentials) testGateway {
	var listed []string
	for _, member := range members {
		listed = append(listed, string(member)+"="+getListedAddress(member))
	}
	table := Open(Options{Range: smallRange, Path: l.getPath(self), Group: mustSucceed(ParseGroup(listed, string(self))), Logger: discardLogger})
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	l.setListener(self, listener.Addr().String())
	ctx, cancel := context.WithCancel(l.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		table.Replicate(ctx, Transport{listener, l.dial, func() (*pki.Credentials, error) { return credentials, nil }})
	})
	l.t.Cleanup(tasks.Wait)
	select {
	case <-table.started:
	case <-time.After(testTimeout):
		l.t.Fatalf("gateway=%c has not tried the others", self)
	}
	return testGateway{table, func() { l.setListener(self, ""); cancel(); tasks.Wait() }}
}

func (l *testLAN) setListener(identity rune, actual string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.listeners[getListedAddress(identity)] = actual
}

func (l *testLAN) dial(ctx context.Context, listed string) (net.Conn, error) {
	l.mutex.Lock()
	actual := l.listeners[listed]
	l.mutex.Unlock()
	if actual == "" {
		return nil, errors.New("the gateway is stopped")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", actual)
}

func (l *testLAN) waitUntil(description string, isDone func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("timed out until %s", description)
		}
	}
}

func (l *testLAN) waitForNames(gateway testGateway, expected map[netip.Addr]string) {
	l.t.Helper()
	for ip, name := range expected {
		l.waitUntil(fmt.Sprintf("address=%s means name=%q", ip, name), func() bool { return gateway.FindName(ip) == name })
	}
}

func (l *testLAN) waitForJoin(gateway testGateway) {
	l.t.Helper()
	l.waitUntil("the gateway allocates", func() bool {
		return len(assignNames(gateway.Table, firstClient, "probe-"+gateway.options.Group.Self, 1)) == 1
	})
}

func (l *testLAN) requireNoAllocation(gateway testGateway, expectedCause string) {
	l.t.Helper()
	gateway.Reserve([]string{"listed.example"})
	for _, name := range []string{"listed.example", "unlisted.example"} {
		if ip, err := gateway.AssignAddress(firstClient, name); !errors.Is(err, ErrNoAddress) || !strings.Contains(err.Error(), expectedCause) {
			l.t.Fatalf("%s has address=%s error=%v, expected an error with %q", name, ip, err, expectedCause)
		}
	}
}

func TestGatewaysThatMissEachOtherAllocateDifferentAddresses(t *testing.T) {
	lan := newTestLAN(t)
	// The order of the list does not change the blocks.
	first, second := lan.start('a', "ab"), lan.start('b', "ba")
	first.stop()
	second.Reserve([]string{"listed.example"})
	assigned := assignNames(second.Table, firstClient, "second", 1000)
	assigned[assign(second.Table, "listed.example")] = "listed.example"
	second.stop()
	first = lan.start('a', "ab")
	own := assignNames(first.Table, firstClient, "first", 1000)
	if len(own) < 60 || len(assigned) < 60 {
		t.Fatalf("the gateways have assigned %d and %d addresses, expected at least 60 each", len(own), len(assigned))
	}
	for ip := range assigned {
		requireNames(t, first.Table, map[netip.Addr]string{ip: ""})
	}
	maps.Copy(assigned, own)
	lan.waitForNames(lan.start('b', "ba"), assigned)
	lan.waitForNames(first, assigned)
}

func TestLateStandbyAllocatesOnlyAfterCopyingEarlierNames(t *testing.T) {
	lan := newTestLAN(t)
	kept := assignNames(openLone(lan.getPath('a')), firstClient, "earlier", 100)
	standby := lan.start('b', "ab")
	lan.requireNoAllocation(standby, `gateways=["a"]`)
	active := lan.start('a', "ab")
	lan.waitForJoin(standby)
	if !standby.HasName("listed.example") {
		t.Error("the join has not reserved the listed name")
	}
	maps.Copy(kept, assignNames(standby.Table, firstClient, "later", 1000))
	lan.waitForNames(active, kept)
	requireNames(t, standby.Table, kept)
}

func TestOnlyFirstGatewayInItsFirstRunBeginsAlone(t *testing.T) {
	lan := newTestLAN(t)
	founder := lan.start('a', "ab")
	assign(founder.Table, "first.example")
	founder.stop()
	// A third gateway changes the blocks.
	lan.requireNoAllocation(lan.start('a', "abc"), `gateways=["b" "c"]`)

	group := mustSucceed(ParseGroup([]string{"a=192.0.2.1", "b=192.0.2.2"}, "a"))
	lost := Open(Options{Range: smallRange, Path: lan.getPath('x'), Group: group, HasRunBefore: true, Logger: discardLogger})
	lost.recordOutcome(group.Gateways[1], outcomeAbsent)
	lan.requireNoAllocation(testGateway{Table: lost}, `gateways=["b"]`)
}

func TestGatewayRecoversLostOrOldFilesFromOther(t *testing.T) {
	lan := newTestLAN(t)
	active, standby := lan.start('a', "ab"), lan.start('b', "ab")
	path := lan.getPath('a')
	kept := assignNames(active.Table, firstClient, "old", 1)
	backup := string(mustSucceed(os.ReadFile(path)))
	maps.Copy(kept, assignNames(active.Table, firstClient, "kept", 40))
	for index, content := range []string{"", backup} {
		lan.waitForNames(standby, kept)
		active.stop()
		writeFile(t, path, content)
		writeFile(t, path+copySuffix, content)
		active = lan.start('a', "ab")
		assignNames(active.Table, firstClient, fmt.Sprint("new", index), 20)
		requireNames(t, active.Table, kept)
	}
}

func TestAddressWithTwoEarlierNamesIsRefused(t *testing.T) {
	lan := newTestLAN(t)
	writeFile(t, lan.getPath('a'), fileHeader+"198.18.0.9 first.example\n198.18.0.10 kept.example\n")
	writeFile(t, lan.getPath('b'), fileHeader+"198.18.0.9 second.example\n198.18.0.10 ?\n")
	first, second := lan.start('a', "ab"), lan.start('b', "ab")
	disputed := netip.MustParseAddr("198.18.0.9")
	for name, gateway := range map[string]testGateway{"first.example": first, "second.example": second} {
		lan.waitForJoin(gateway)
		if ip := assign(gateway.Table, name); ip == disputed || gateway.FindName(disputed) != "" {
			t.Errorf("%s has address=%s, and the disputed address means %q", name, ip, gateway.FindName(disputed))
		}
	}
	requireNames(t, first.Table, map[netip.Addr]string{disputed.Next(): "kept.example"})
}

func TestOnlyListedIdentityWithSameLayoutIsCopied(t *testing.T) {
	for description, startOther := range map[string]func(*testLAN) testGateway{
		"other identity": func(l *testLAN) testGateway {
			return l.startWith('b', "ab", issueCredentials(l.authority, pki.RoleIdentity, 'x'))
		},
		"router": func(l *testLAN) testGateway {
			return l.startWith('b', "ab", issueCredentials(l.authority, pki.RoleRouter, 'b'))
		},
		"other cluster": func(l *testLAN) testGateway {
			return l.startWith('b', "ab", issueCredentials(newAuthority(), pki.RoleIdentity, 'b'))
		},
		"other layout": func(l *testLAN) testGateway { return l.start('b', "abc") },
	} {
		t.Run(description, func(t *testing.T) {
			lan := newTestLAN(t)
			writeFile(t, lan.getPath('b'), fileHeader+"198.18.0.9 other.example\n")
			first := lan.start('a', "ab")
			assign(first.Table, "own.example")
			other := startOther(lan)
			first.stop()
			if first = lan.start('a', "ab"); first.HasName("other.example") || other.HasName("own.example") {
				t.Error("a name was copied")
			}
		})
	}
}

func TestParseGroupNamesCauseOfError(t *testing.T) {
	for listed, expected := range map[string]string{
		"a=10.0.0.1,b=c=[fd00::1]:99": "",
		"a=10.0.0.1":                  "expected 2 to 8",
		"a,b":                         "expected IDENTITY=IP",
		"a=10.0.0.1,=10.0.0.2":        "expected IDENTITY=IP",
		"a=10.0.0.1,b=10.0.0.2:0":     "expected IDENTITY=IP",
		"a=10.0.0.1,b=gateway":        "expected IDENTITY=IP",
		"a=10.0.0.1,a=10.0.0.2":       "repeats",
		"a=10.0.0.1,b=10.0.0.1":       "repeats",
		"b=10.0.0.1,c=10.0.0.2":       `identity="a"`,
	} {
		if _, err := ParseGroup(strings.Split(listed, ","), "a"); (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("ParseGroup(%s) = %v, expected %q", listed, err, expected)
		}
	}
}

func TestAddressesKeepTheirNamesWhileGatewaysAreAddedAndRemoved(t *testing.T) {
	lan := newTestLAN(t)
	running, assigned := map[rune]testGateway{}, map[netip.Addr]string{}
	for step, members := range []string{"ab", "abc", "bc", "bcd"} {
		for identity, gateway := range running {
			if !strings.ContainsRune(members, identity) {
				gateway.stop()
				delete(running, identity)
			}
		}
		// The gateways that still have the former list go on allocating.
		allocate := func(restarted rune) {
			for identity, gateway := range running {
				for ip, name := range assignNames(gateway.Table, firstClient, fmt.Sprintf("%d-%c-%c", step, restarted, identity), 4) {
					if earlier, isTaken := assigned[ip]; isTaken {
						t.Fatalf("address=%s means name=%q and name=%q", ip, earlier, name)
					}
					assigned[ip] = name
				}
			}
		}
		for _, identity := range members {
			if gateway, isRunning := running[identity]; isRunning {
				gateway.stop()
			}
			running[identity] = lan.start(identity, members)
			allocate(identity)
		}
		for _, gateway := range running {
			lan.waitForJoin(gateway)
			lan.waitForNames(gateway, assigned)
		}
	}
}

func TestGatewayClosesConnectionUnderDroppedRoot(t *testing.T) {
	lan := newTestLAN(t)
	listed := []string{"a=" + getListedAddress('a'), "b=" + getListedAddress('b')}
	table := Open(Options{Range: smallRange, Group: mustSucceed(ParseGroup(listed, "a")), Logger: discardLogger})
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	var credentials atomic.Pointer[pki.Credentials]
	credentials.Store(issueCredentials(lan.authority, pki.RoleIdentity, 'a'))
	go table.Replicate(t.Context(), Transport{listener, lan.dial, func() (*pki.Credentials, error) { return credentials.Load(), nil }})
	config := issueCredentials(lan.authority, pki.RoleIdentity, 'b').ClientTLS(protocolName, pki.RoleIdentity)
	conn := mustSucceed(tls.Dial("tcp", listener.Addr().String(), config))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(heartbeatInterval + testTimeout))
	mustSucceed(conn.Read(make([]byte, 1)))
	credentials.Store(issueCredentials(newAuthority(), pki.RoleIdentity, 'a'))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection has outlasted its root")
	}
}

// requireDisjointAddresses lets both tables allocate until they refuse.
func requireDisjointAddresses(t *testing.T, first, second *Table) {
	t.Helper()
	assigned := assignNames(first, firstClient, "first", 1000)
	for ip, name := range assignNames(second, firstClient, "second", 1000) {
		if earlier, isTaken := assigned[ip]; isTaken {
			t.Fatalf("address=%s means name=%q and name=%q", ip, earlier, name)
		}
	}
}

func TestGatewayThatLosesItsFlagKeepsItsBlock(t *testing.T) {
	lan := newTestLAN(t)
	first, second := lan.start('a', "ab"), lan.start('b', "ab")
	lan.waitForJoin(second)
	second.stop()
	options := Options{Range: smallRange, Path: lan.getPath('b'), Logger: discardLogger}
	// The block must outlast a run without the flag.
	assign(Open(options), "lone.example")
	requireDisjointAddresses(t, first.Table, Open(options))
}

func TestRetiredGatewayWithItsOldListAllocatesNothing(t *testing.T) {
	lan := newTestLAN(t)
	gateways := []testGateway{lan.start('a', "abc"), lan.start('b', "abc"), lan.start('c', "abc")}
	lan.waitForJoin(gateways[2])
	for _, gateway := range gateways {
		gateway.stop()
	}
	gateways = []testGateway{lan.start('a', "ab"), lan.start('b', "ab")}
	retired := lan.start('c', "abc")
	lan.requireNoAllocation(retired, "have rejected this gateway")
	for _, gateway := range gateways {
		gateway.stop()
	}
	lan.start('a', "abc")
	lan.start('b', "abc")
	lan.waitForJoin(retired)
}

func TestKnownIssueGatewaysThatNeverHadFlagGiveOneAddressToTwoNames(t *testing.T) {
	options := Options{Range: smallRange, Logger: discardLogger}
	assigned := assignNames(Open(options), firstClient, "first", 1000)
	for ip := range assignNames(Open(options), firstClient, "second", 1000) {
		if assigned[ip] != "" {
			t.Skip("expected failure: two gateways that have never had --gateways allocate from the same addresses")
		}
	}
	t.Fatal("the known issue no longer shows")
}
