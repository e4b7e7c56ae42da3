package e2e

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

const downloadSize = 100 << 20

func newDownloadReader() io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{1}), downloadSize)
}

func startHTTPServer(t *testing.T) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/greeting", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "hello") })
	mux.HandleFunc("/download", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(downloadSize))
		_, _ = io.Copy(writer, newDownloadReader())
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func runCurl(t *testing.T, output io.Writer, arguments ...string) error {
	t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), "curl", append([]string{"--silent", "--show-error", "--fail", "--max-time", "90"}, arguments...)...)
	// An empty environment keeps proxy variables from redirecting the request.
	command.Env, command.Stdout, command.Stderr = []string{}, output, &stderr
	err := command.Run()
	return checkCondition(err == nil, "curl %v: %v: %s", arguments, err, &stderr)
}

func checkGreeting(t *testing.T, arguments ...string) error {
	t.Helper()
	var body bytes.Buffer
	if err := runCurl(t, &body, arguments...); err != nil {
		return err
	}
	return checkCondition(body.String() == "hello", "body = %q, expected hello", &body)
}

func TestCurlFetchesThroughProxyAndHost(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startHost(startHTTPServer(t), "--router", "edge-2")
	baseURL := "http://" + c.startProxy("scanner", "--router", "edge-1")
	waitUntil(t, convergenceTimeout, "curl gets a reply", func() error { return checkGreeting(t, baseURL+"/greeting") })

	expected, received := sha256.New(), sha256.New()
	_, _ = io.Copy(expected, newDownloadReader())
	requireNoError(t, runCurl(t, received, baseURL+"/download"))
	if !bytes.Equal(received.Sum(nil), expected.Sum(nil)) {
		t.Errorf("SHA-256 = %x, expected %x", received.Sum(nil), expected.Sum(nil))
	}

	if checkGreeting(t, "http://"+c.startProxy("visitor")+"/greeting") == nil {
		t.Error("an identity with no dial policy reached the service")
	}
}

func TestDevStopsPausedChildrenAndRestartsNone(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	var regions []string
	for _, controller := range c.Controllers {
		regions = append(regions, controller.Region)
	}
	if expected := []string{"east", "east", "east", "central", "west"}; !slices.Equal(regions, expected) {
		t.Errorf("regions = %v, expected %v", regions, expected)
	}
	requireNames(t, c.listItems("routers"), "edge-1", "edge-2", "edge-3", "transit-1", "transit-2", "transit-3")

	c.Controllers[0].Kill()
	c.waitForQuorum(c.Controllers[1:]...)
	c.runAsAdmin("get", "services", "--controller", c.Controllers[0].API).requireExit(exitFailure)
	pauseNodes(c.Controllers[1], c.Routers[0])
	c.supervisor.Stop()
	for _, node := range slices.Concat(c.Controllers, c.Routers) {
		if node.IsRunning() {
			t.Errorf("%s outlived holdfast dev", node.Name)
		}
	}
}

func TestConcurrentUploadsEndWithHalfClose(t *testing.T) {
	t.Parallel()
	address := startDevCluster(t).startEchoService().proxyAddress
	var uploads errgroup.Group
	for index := range 200 {
		uploads.Go(func() error {
			payload := make([]byte, index*1000)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(payload)
			conn, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(launcher.CommandTimeout))
			go func() {
				_, _ = conn.Write(payload)
				_ = conn.(*net.TCPConn).CloseWrite()
			}()
			reply, err := io.ReadAll(conn)
			return checkCondition(err == nil && bytes.Equal(reply, payload), "reply of %d bytes, %v; expected the %d sent", len(reply), err, len(payload))
		})
	}
	requireNoError(t, uploads.Wait())
}
