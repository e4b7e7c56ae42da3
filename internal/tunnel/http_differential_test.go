package tunnel

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// embeddedRequest fills each body, so that a proxy which loses a body's end finds a request in it.
const embeddedRequest = "GET http://wms/embedded HTTP/1.1\r\nHost: wms\r\n\r\n"

// exchangeKind says when the server answers, and what interrupts the exchange.
type exchangeKind string

const (
	kindLate       exchangeKind = "late response"
	kindEarly      exchangeKind = "early response"
	kindContinued  exchangeKind = "100 Continue"
	kindHalfClosed exchangeKind = "half-close before the response"
	// kindUntilEOF has a response that only the connection's end delimits.
	kindUntilEOF           exchangeKind = "response until EOF"
	kindRefusedExpectation exchangeKind = "refused expectation"
	kindRefusedUpload      exchangeKind = "refusal and close"
	kindCutUpload          exchangeKind = "client ends during the upload"
	kindCutAfterResponse   exchangeKind = "client ends after an early response"
	kindServerEndsEarly    exchangeKind = "server ends after an early response"
	kindCutDownload        exchangeKind = "server ends during the download"
)

var (
	persistentKinds = []exchangeKind{kindLate, kindEarly, kindContinued}
	finalKinds      = []exchangeKind{
		kindHalfClosed, kindUntilEOF, kindRefusedExpectation, kindRefusedUpload, kindCutUpload, kindCutAfterResponse, kindServerEndsEarly, kindCutDownload,
	}
)

// testMessage is an encoded message whose sender pauses between start and rest, in the middle of the body's data.
type testMessage struct{ header, start, rest string }

func generateMessage(random *rand.Rand, header string, isDelimited bool) testMessage {
	generateData := func() string {
		return strings.Repeat(embeddedRequest, 1+random.IntN([]int{2, 200, 8000}[random.IntN(3)]))
	}
	start, rest := generateData(), generateData()
	switch size := len(start + rest); {
	case !isDelimited:
	case random.IntN(2) == 0:
		header += fmt.Sprintf("Content-Length: %d\r\n", size)
	default:
		header += "Transfer-Encoding: chunked\r\nTrailer: Checksum\r\n"
		start = fmt.Sprintf("1;name=value\r\na\r\n%x\r\n%s", size, start)
		rest += fmt.Sprintf("\r\n0\r\nChecksum: %d\r\n\r\n", random.Uint32())
	}
	return testMessage{fmt.Sprintf("%sX-Sequence: %d\r\n\r\n", header, random.Uint32()), start, rest}
}

// testPeer is a client or a server. Its output is ordered and never blocks the test.
type testPeer struct {
	conn  *net.TCPConn
	input *bufio.Reader
	// outputEnded is closed once the last scheduled output is done.
	outputEnded chan struct{}
}

func newTestPeer(t *testing.T, conn net.Conn) *testPeer {
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	peer := &testPeer{conn.(*net.TCPConn), bufio.NewReader(conn), make(chan struct{})}
	close(peer.outputEnded)
	return peer
}

func (p *testPeer) scheduleOutput(output func()) {
	previous, ended := p.outputEnded, make(chan struct{})
	p.outputEnded = ended
	go func() {
		defer close(ended)
		<-previous
		output()
	}()
}

func (p *testPeer) sendText(text string) {
	p.scheduleOutput(func() { _, _ = io.WriteString(p.conn, text) })
}

func (p *testPeer) endOutput(isReset bool) {
	p.scheduleOutput(func() {
		if isReset {
			relay.Abort(p.conn)
		} else {
			_ = p.conn.CloseWrite()
		}
	})
}

// recordedConnection runs exchanges, and records what each side receives.
type recordedConnection struct {
	t              *testing.T
	random         *rand.Rand
	listener       net.Listener
	client, server *testPeer
	records        []string
}

// recordBody omits the data before a reset, of which TCP may discard any part.
func (c *recordedConnection) recordBody(side string, body io.Reader) {
	data, err := io.ReadAll(body)
	record := fmt.Sprintf("%s: size=%d checksum=%x error=%v", side, len(data), crc32.ChecksumIEEE(data), err)
	if errors.Is(err, syscall.ECONNRESET) {
		record = side + ": reset"
	}
	c.records = append(c.records, record)
}

func (c *recordedConnection) recordFields(side string, start any, fields http.Header) {
	fields = fields.Clone()
	fields.Del("Connection")
	c.records = append(c.records, fmt.Sprint(side, ": ", start, " ", fields))
}

func (c *recordedConnection) receiveRequest() *http.Request {
	if c.server == nil {
		c.server = newTestPeer(c.t, mustSucceed(c.listener.Accept()))
	}
	request, err := http.ReadRequest(c.server.input)
	if err != nil {
		c.t.Fatalf("read a request after records=%q: %v", c.records, err)
	}
	c.recordFields("server", request.Method+" "+request.Host+request.URL.Path, request.Header)
	return request
}

func (c *recordedConnection) receiveUpload(request *http.Request) {
	c.recordBody("server", request.Body)
	c.recordFields("server", "trailers", request.Trailer)
}

// receiveResponse calls afterHeader, unless that is nil, before it reads the body.
func (c *recordedConnection) receiveResponse(afterHeader func()) {
	response, err := http.ReadResponse(c.client.input, nil) //nolint:bodyclose // It is read to its end.
	if err != nil {
		c.t.Fatalf("read a response after records=%q: %v", c.records, err)
	}
	if c.recordFields("client", response.Status, response.Header); afterHeader != nil {
		afterHeader()
	}
	c.recordBody("client", response.Body)
	c.recordFields("client", "trailers", response.Trailer)
}

func (c *recordedConnection) runExchange(kind exchangeKind) {
	c.records = append(c.records, string(kind))
	header := "POST http://wms/orders HTTP/1.1\r\nHost: wms\r\n"
	isExpecting := kind == kindContinued || kind == kindRefusedExpectation
	if isExpecting {
		header += "Expect: 100-continue\r\n"
	}
	upload, isReset := generateMessage(c.random, header, true), c.random.IntN(2) == 0
	download := generateMessage(c.random, "HTTP/1.1 "+[]string{"202 Accepted", "401 Unauthorized"}[c.random.IntN(2)]+"\r\n", kind != kindUntilEOF)
	exchangeResponse := func() {
		c.server.sendText(download.header + download.start + download.rest)
		c.receiveResponse(nil)
	}
	if c.client.sendText(upload.header); !isExpecting {
		c.client.sendText(upload.start)
	}
	request := c.receiveRequest()
	finishUpload := func() {
		c.client.sendText(upload.rest)
		c.receiveUpload(request)
	}
	if c.random.IntN(4) == 0 {
		c.server.sendText("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n")
		c.receiveResponse(nil)
	}
	switch kind {
	case kindLate:
		finishUpload()
		exchangeResponse()
	case kindEarly:
		exchangeResponse()
		finishUpload()
	case kindContinued:
		c.server.sendText("HTTP/1.1 100 Continue\r\n\r\n")
		c.receiveResponse(nil)
		c.client.sendText(upload.start)
		finishUpload()
		exchangeResponse()
	case kindHalfClosed:
		finishUpload()
		c.client.endOutput(false)
		c.recordBody("server", c.server.input)
		exchangeResponse()
	case kindUntilEOF, kindCutDownload:
		finishUpload()
		c.server.sendText(download.header + download.start)
		c.receiveResponse(func() { c.server.endOutput(isReset) })
	case kindRefusedExpectation, kindCutAfterResponse:
		exchangeResponse()
		fallthrough
	case kindCutUpload:
		c.client.endOutput(isReset)
		c.recordBody("server", request.Body)
	case kindRefusedUpload:
		c.client.sendText(upload.rest)
		c.server.sendText("HTTP/1.1 413 Content Too Large\r\nContent-Length: 9\r\nConnection: close\r\n\r\ntoo large")
		c.server.scheduleOutput(func() { c.server.conn.Close() })
		c.receiveResponse(nil)
	case kindServerEndsEarly:
		exchangeResponse()
		mustSucceed(io.CopyN(io.Discard, request.Body, int64(strings.Count(upload.start, embeddedRequest)*len(embeddedRequest))))
		c.server.endOutput(isReset)
		c.recordBody("client", c.client.input)
	}
}

// recordConnection returns what both sides receive in the exchanges that seed selects.
func recordConnection(t *testing.T, seed uint64, usesProxy bool) []string {
	c := &recordedConnection{t: t, random: rand.New(rand.NewPCG(seed, 0)), listener: listenLoopback(t)}
	if usesProxy {
		c.client = newTestPeer(t, dialHTTPProxy(t, map[string]net.Addr{"wms": c.listener.Addr()}))
	} else {
		c.client = newTestPeer(t, dialAddress(t, c.listener.Addr()))
	}
	for range c.random.IntN(4) {
		c.runExchange(persistentKinds[c.random.IntN(len(persistentKinds))])
	}
	c.runExchange(finalKinds[seed%uint64(len(finalKinds))])
	return c.records
}

func TestHTTPProxyMatchesDirectConnection(t *testing.T) {
	for seed := range uint64(160) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if expected, actual := recordConnection(t, seed, false), recordConnection(t, seed, true); !slices.Equal(actual, expected) {
				t.Errorf("through the proxy:\n%s\n\nexpected, as over a direct connection:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
			}
		})
	}
}
