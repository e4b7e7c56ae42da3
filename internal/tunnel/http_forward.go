package tunnel

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// errUpgraded stops a ReverseProxy whose connections joinConnections has taken.
var errUpgraded = errors.New("the connection was upgraded")

// forwardRequest serves a request with an absolute URL.
func (s *httpSession) forwardRequest(writer http.ResponseWriter, request *http.Request) {
	var outgoing *forwardingConn
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { outgoing = info.Conn.(*forwardingConn) }}
	forwarder := httputil.ReverseProxy{
		Rewrite: keepRequest, Transport: s.transport, FlushInterval: -1, ErrorLog: s.errorLog,
		ModifyResponse: func(response *http.Response) error {
			// Otherwise the server guesses a type that the service did not send.
			writer.Header()["Content-Type"] = nil
			if _, isSwitched := response.Body.(io.Writer); isSwitched && response.Request.Header.Get("Upgrade") != "" {
				s.switchProtocols(writer, response, outgoing)
				return errUpgraded
			}
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			if !errors.Is(err, errUpgraded) {
				s.refuseRequest(writer, err)
			}
		},
	}
	s.touch()
	_ = http.NewResponseController(writer).EnableFullDuplex()
	// A response that ends with its connection must not look complete if forwarder panics to abandon it.
	relay.SetResetOnClose(s.incoming, true)
	forwarder.ServeHTTP(continueFilter{writer}, request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	relay.SetResetOnClose(s.incoming, false)
}

// keepRequest restores what ReverseProxy normalizes or removes for the sake of a server that trusts it.
func keepRequest(request *httputil.ProxyRequest) {
	request.Out.URL.RawQuery = request.In.URL.RawQuery
	// An Opaque that starts with two slashes is sent as an absolute URL.
	if path := request.In.URL.RawPath; !strings.HasPrefix(path, "//") {
		request.Out.URL.Opaque = path
	}
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, isPresent := request.In.Header[name]; isPresent {
			request.Out.Header[name] = values
		}
	}
}

// switchProtocols replaces the relay of ReverseProxy, which drops pipelined data and turns a reset into EOF.
func (s *httpSession) switchProtocols(writer http.ResponseWriter, response *http.Response, outgoing *forwardingConn) {
	header := bytes.NewBufferString(fmt.Sprintf("HTTP/1.1 %s\r\n", response.Status))
	_ = response.Header.Write(header)
	header.WriteString("\r\n")
	outgoing.isDetached = true
	s.joinConnections(writer, io.MultiReader(header, response.Body), outgoing.Conn)
}

// continueFilter drops a service's 100 Continue. The server sends its own at the first read of the body, and a second one hangs Java's HttpClient.
type continueFilter struct{ http.ResponseWriter }

func (f continueFilter) WriteHeader(status int) {
	if status != http.StatusContinue {
		f.ResponseWriter.WriteHeader(status)
	}
}

func (f continueFilter) Unwrap() http.ResponseWriter { return f.ResponseWriter }

func (s *httpSession) dialForRequest(ctx context.Context, _, hostPort string) (net.Conn, error) {
	conn, err := s.dialHost(ctx, hostPort)
	if err != nil {
		return nil, err
	}
	return &forwardingConn{Conn: conn, touch: s.touch}, nil
}

// forwardingConn carries the requests that the proxy itself sends to a service.
type forwardingConn struct {
	net.Conn
	touch func()
	// isDetached is set after an upgrade. The response's body then yields only what the transport has buffered.
	isDetached bool
}

func (c *forwardingConn) Read(buffer []byte) (int, error) {
	if c.isDetached {
		return 0, io.EOF
	}
	defer c.touch()
	return c.Conn.Read(buffer)
}

func (c *forwardingConn) Write(data []byte) (int, error) {
	defer c.touch()
	return c.Conn.Write(data)
}

// Close acknowledges the responses that were read, because in HTTP the proxy is their recipient.
func (c *forwardingConn) Close() error {
	if c.isDetached {
		return nil
	}
	if relayed, isRelayed := c.Conn.(interface{ Acknowledge() }); isRelayed {
		relayed.Acknowledge()
	}
	return c.Conn.Close()
}
