package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	realrouter "github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// routerReport is what a router's process writes to process.ReportDescriptor for each routerRequest.
type routerReport struct {
	IsReady bool
	// ReceivedBytes and SentBytes count its connections to controllers, with TLS and without TCP.
	ReceivedBytes, SentBytes int64
	LiveHeapBytes            int64
}

type routerRequest struct{ CollectsGarbage bool }

// meteredNetwork counts the bytes of connections to controllers.
type meteredNetwork struct {
	transport.TCP
	controllers              []string
	receivedBytes, sentBytes atomic.Int64
}

func (n *meteredNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil || !slices.Contains(n.controllers, address) {
		return conn, err
	}
	return meteredConn{conn, n}, nil
}

type meteredConn struct {
	net.Conn
	network *meteredNetwork
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.network.receivedBytes.Add(int64(count))
	return count, err
}

func (c meteredConn) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.network.sentBytes.Add(int64(count))
	return count, err
}

// newServeRouterCommand runs a router until its standard input closes.
func newServeRouterCommand() *cobra.Command {
	return &cobra.Command{
		Use: "serve-router CREDENTIALS ADDRESS DATA_DIRECTORY", Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			credentials, err := pki.LoadCredentials(arguments[0])
			if err != nil {
				return err
			}
			network := &meteredNetwork{controllers: credentials.Controllers}
			running, err := realrouter.Start(realrouter.Options{Credentials: credentials, ListenAddress: arguments[1], DataDirectory: arguments[2], Network: network})
			reports := json.NewEncoder(os.NewFile(process.ReportDescriptor, "reports"))
			for requests := json.NewDecoder(command.InOrStdin()); err == nil; {
				var request routerRequest
				if err = requests.Decode(&request); err != nil {
					break
				}
				var memory runtime.MemStats
				if request.CollectsGarbage {
					runtime.GC()
					runtime.ReadMemStats(&memory)
				}
				stats := running.Stats()
				err = reports.Encode(routerReport{stats.ControllersReady > 0 && stats.LinksUp > 0, network.receivedBytes.Load(), network.sentBytes.Load(), int64(memory.HeapAlloc)})
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		},
	}
}

// routerServer is a real router in a process of its own.
type routerServer struct {
	*server
	pki.RouterAddress
	reports *os.File
}

func (b *benchmark) startRouterServer(credentials *pki.Credentials, address string) (*routerServer, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	started := &routerServer{RouterAddress: pki.RouterAddress{Name: credentials.Name, Address: address}}
	directory, err := os.MkdirTemp(b.directory, "router-")
	if err != nil {
		return nil, err
	}
	credentialsFile := directory + ".pem"
	if err := credentials.Save(credentialsFile); err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	command := exec.Command(executable, "bench", "serve-router", credentialsFile, started.Address, directory)
	started.reports, command.ExtraFiles = reader, []*os.File{writer}
	if started.server, err = b.startProcess(command); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return started, nil
}

func (r *routerServer) readReport(request routerRequest) (report routerReport, err error) {
	if err = json.NewEncoder(r.input).Encode(request); err == nil {
		err = json.NewDecoder(r.reports).Decode(&report)
	}
	if err != nil {
		err = errors.Join(err, r.readLog())
	}
	return report, err
}

// waitUntilReady fails at once if the process has exited.
func (r *routerServer) waitUntilReady(ctx context.Context) error {
	var exitErr error
	err := retryUntilSuccess(ctx, func() error {
		var report routerReport
		if report, exitErr = r.readReport(routerRequest{}); exitErr == nil && !report.IsReady {
			return errors.Join(fmt.Errorf("%s has no controller or no link", r.Name), r.readLog())
		}
		return nil
	})
	return errors.Join(exitErr, err)
}
