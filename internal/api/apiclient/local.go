package apiclient

import (
	"context"
	"net"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
)

// localAddress names the controller of a local socket in URLs and errors.
const localAddress = "localhost:0"

// localNetwork connects every address to the socket in a data directory.
type localNetwork struct {
	dataDirectory string
}

func (n localNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return apicodec.DialLocalSocket(ctx, n.dataDirectory)
}

// OpenLocal returns a client of the running controller that owns dataDirectory. It
// has no credentials, writes only an admin's enrollment token, and reads however old the controller's state is.
func OpenLocal(dataDirectory string) (*Client, error) {
	network := localNetwork{dataDirectory: dataDirectory}
	c, err := newClient([]string{localAddress}, nil, Options{Controller: localAddress, Network: network})
	if err != nil {
		return nil, err
	}
	// The socket speaks HTTP/1.1 without TLS, so a probe needs a second connection.
	e := c.pool.listEndpoints()[0]
	local := e.transport.Load()
	local.Protocols = new(http.Protocols)
	local.Protocols.SetHTTP1(true)
	local.MaxConnsPerHost = 0
	local.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := observedNetwork{network, e}.Dial(ctx, address)
		if err != nil {
			return nil, dialError{err}
		}
		return conn, nil
	}
	return c, nil
}
