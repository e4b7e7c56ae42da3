package relay

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	proxyproto "github.com/pires/go-proxyproto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// dialPipe is a DialFunc whose server accepts, and reads nothing.
func dialPipe(context.Context, string, string) (net.Conn, error) {
	near, _ := net.Pipe()
	return near, nil
}

func TestNarrowingResetsConnectionThatNamedNoDestination(t *testing.T) {
	for _, replaced := range [][2]string{{"10.0.0.2", "tcp/80"}, {"10.0.0.1", "tcp/81"}} {
		synctest.Test(t, func(t *testing.T) {
			var ranges atomic.Pointer[[2]string]
			ranges.Store(&[2]string{"10.0.0.1", "tcp/80"})
			var log bytes.Buffer
			backend := mustSucceed(NewBackend(Options{Forward: true, Dial: dialPipe, Logger: slog.New(slog.NewTextHandler(&log, nil)),
				GetRanges: func() ([]string, []string) { return ranges.Load()[:1], ranges.Load()[1:] }}))
			client := mustSucceed(dialBackend(t, backend, &fakeConn{network: "tcp", caller: "laptop"}))
			if expected := "client=laptop network=tcp destination=10.0.0.1:80"; !strings.Contains(log.String(), expected) {
				t.Errorf("log = %q, expected %q in it", log.String(), expected)
			}
			ranges.Store(&replaced)
			if _, err := io.ReadAll(client); err != nil {
				t.Errorf("ReadAll = %v after the ranges became %v, expected the connection's end", err, replaced)
			}
			time.Sleep(2 * rangeCheckInterval)
		})
	}
}

func TestHostThatCannotReachSubnetHandsOffClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCutOff atomic.Bool
		backend := mustSucceed(NewBackend(Options{
			Forward: true, GetRanges: func() ([]string, []string) { return []string{"10.0.0.0/16"}, nil },
			Dial: func(ctx context.Context, network, hostPort string) (net.Conn, error) {
				if isCutOff.Load() && strings.HasPrefix(hostPort, "10.0.1.") {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				time.Sleep(time.Second)
				return dialPipe(ctx, network, hostPort)
			},
		}))
		requireDial := func(destination string, expectedDuration time.Duration, expected error) {
			t.Helper()
			startedAt := time.Now()
			client, err := dialBackend(t, backend, &fakeConn{network: "tcp", destination: destination})
			if duration := time.Since(startedAt); duration != expectedDuration || !errors.Is(err, expected) {
				t.Errorf("dial %s = %v after %s, expected %v after %s", destination, err, duration, expected, expectedDuration)
			}
			client.Close()
			time.Sleep(connectTimeout)
		}
		isCutOff.Store(true)
		requireDial("10.0.1.1:80", connectTimeout, apierror.Rejected)
		requireDial("10.0.2.1:80", time.Second, nil)
		requireDial("10.0.1.2:80", connectTimeout, apierror.Rejected)
		requireDial("10.0.2.1:80", time.Second, nil)
		requireDial("10.0.1.3:80", handoffDelay, apierror.Rejected)
		isCutOff.Store(false)
		// This connect outlasts its client, and shows that the subnet is back.
		requireDial("10.0.1.3:80", handoffDelay, apierror.Rejected)
		requireDial("10.0.1.3:80", time.Second, nil)
	})
}

func TestNewFlowReplacesIdlestOfGreediestCaller(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	go func() {
		buffer := make([]byte, 16)
		for byteCount, source, err := server.ReadFrom(buffer); err == nil; byteCount, source, err = server.ReadFrom(buffer) {
			_, _ = server.WriteTo(buffer[:byteCount], source)
		}
	}()
	isAnswered := func(flow net.Conn) bool {
		_, _ = flow.Write([]byte("query"))
		_, err := flow.Read(make([]byte, 16))
		return err == nil
	}
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String()}))
	backend.admission.maxOpen = 4
	backend.flows = newFlowTable(4)
	quiet := mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "clock"}))
	busy := mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "resolver"}))
	var finished []net.Conn
	for index := range 20 {
		flow, err := dialBackend(t, backend, &fakeConn{network: "udp", caller: "resolver"})
		if err != nil || !isAnswered(flow) || !isAnswered(busy) {
			t.Fatalf("flow %d, or the flow in use, got no answer: dial error = %v", index, err)
		}
		finished = append(finished, flow)
	}
	if quietAnswers, oldestAnswers := isAnswered(quiet), isAnswered(finished[0]); !quietAnswers || oldestAnswers {
		t.Errorf("another caller's flow answers=%t, the idlest flow answers=%t; expected true and false", quietAnswers, oldestAnswers)
	}
}

// abortedConn reports Abort.
type abortedConn struct {
	*fakeConn
	isAborted atomic.Bool
}

func (c *abortedConn) Abort() error {
	c.isAborted.Store(true)
	return nil
}

func TestOnlyClosedPortAbortsFlow(t *testing.T) {
	for _, isPortClosed := range []bool{true, false} {
		server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
		defer server.Close()
		backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String()}))
		client, near := net.Pipe()
		incoming := &abortedConn{fakeConn: &fakeConn{Conn: near, network: "udp", answers: make(chan error, 1)}}
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		go func() {
			if isPortClosed {
				server.Close()
			}
			_, _ = client.Write([]byte("query"))
			if !isPortClosed {
				stop()
			}
		}()
		_ = runServe(ctx, backend, incoming)
		if incoming.isAborted.Load() != isPortClosed {
			t.Errorf("aborted=%t with a closed port=%t", incoming.isAborted.Load(), isPortClosed)
		}
	}
}

func TestHealthURLSendsCredentialsAndProxyHeaderOfTargetPort(t *testing.T) {
	for _, isTarget := range []bool{true, false} {
		listener := listenLoopback(t)
		go func() {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			reader := bufio.NewReader(conn)
			_, headerError := proxyproto.Read(reader)
			if request, err := http.ReadRequest(reader); err == nil && (headerError == nil) == isTarget {
				if name, password, _ := request.BasicAuth(); name == "probe" && password == "a@b" {
					_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\n")
				}
			}
		}()
		options := Options{Target: "127.0.0.1:1", ProxyProtocol: true, HealthURL: "http://probe:a%40b@" + listener.Addr().String()}
		if isTarget {
			options.Target = listener.Addr().String()
		}
		if err := mustSucceed(NewBackend(options)).checkHealth(t.Context()); err != nil {
			t.Errorf("check = %v with the target's port=%t, expected nil", err, isTarget)
		}
	}
}

// resolveToLoopback makes every name resolve to 127.0.0.1 until the test ends.
func resolveToLoopback(t *testing.T) {
	resolveNames(t, func() []string { return []string{"127.0.0.1"} })
}

// resolveNames makes every name resolve to the IPv4 addresses of listAddresses until the test ends.
func resolveNames(t *testing.T, listAddresses func() []string) {
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			server := &dns.Conn{Conn: far}
			if query, err := server.ReadMsg(); err == nil {
				reply := new(dns.Msg).SetReply(query)
				for _, ip := range listAddresses() {
					if query.Question[0].Qtype == dns.TypeA {
						reply.Answer = append(reply.Answer, mustSucceed(dns.NewRR(query.Question[0].Name+" A "+ip)))
					}
				}
				_ = server.WriteMsg(reply)
			}
		}()
		return near, nil
	}}
}

func TestForwardingConnectsOnlyToCoveredMachines(t *testing.T) {
	resolveToLoopback(t)
	for _, testCase := range []struct {
		addresses, destination string
		isServed               bool
	}{
		{"*.site.example", "localhost.site.example:9", false},
		{"*.site.example localhost.site.example", "localhost.site.example:9", true},
		{"*.site.example 127.0.0.1", "localhost.site.example:9", true},
		// This is loopback's broadcast address on Linux.
		{"127.255.255.128/25", "127.255.255.255:9", runtime.GOOS != "linux"},
	} {
		backend := mustSucceed(NewBackend(Options{Forward: true, GetRanges: func() ([]string, []string) { return strings.Fields(testCase.addresses), []string{"udp/9"} }}))
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{DNSStart: func(lookup httptrace.DNSStartInfo) {
			if !strings.HasSuffix(lookup.Host, ".") {
				t.Errorf("name=%q is relative, so the resolver would add its search domains", lookup.Host)
			}
		}})
		client, near := net.Pipe()
		client.Close()
		err := runServe(ctx, backend, &fakeConn{Conn: near, network: "udp", destination: testCase.destination, answers: make(chan error, 1)})
		if errors.Is(err, ErrNotServed) == testCase.isServed {
			t.Errorf("%+v: Serve = %v", testCase, err)
		}
	}
}

func TestDeadAddressesDoNotLockOutSlowServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const live = "10.0.1.1:80"
		backend := mustSucceed(NewBackend(Options{
			Forward: true, GetRanges: func() ([]string, []string) { return []string{"10.0.1.0/24"}, nil },
			Dial: func(ctx context.Context, network, hostPort string) (net.Conn, error) {
				if time.Sleep(time.Second); hostPort != live {
					return nil, context.DeadlineExceeded
				}
				return dialPipe(ctx, network, hostPort)
			},
		}))
		for _, destination := range []string{live, "10.0.1.2:80", "10.0.1.3:80", live} {
			client, err := dialBackend(t, backend, &fakeConn{network: "tcp", destination: destination})
			if (err == nil) != (destination == live) {
				t.Errorf("dial %s = %v", destination, err)
			}
			client.Close()
			time.Sleep(connectTimeout)
		}
	})
}
