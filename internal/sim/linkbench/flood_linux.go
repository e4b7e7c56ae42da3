package linkbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// floodClientCount clients share one identity, so that no limit inside one SDK client bounds the flood.
	floodClientCount  = 8
	floodReportPeriod = 250 * time.Millisecond
	// floodServiceName is the service that the flood binds. Nothing dials it.
	floodServiceName = "flooded"
)

// flood is one way in which an identity uses the network without bound.
type flood struct {
	name string
	// workerCount goroutines each repeat operate, with no pause after a refusal.
	workerCount int
	operate     func(ctx context.Context, client *sdk.Client, sequence int64) error
}

var floods = []flood{
	{"open", 64, func(ctx context.Context, client *sdk.Client, _ int64) error {
		_, err := openStream(ctx, client, workload.ModeEcho)
		return err
	}},
	{"dial", 256, func(ctx context.Context, client *sdk.Client, _ int64) error {
		conn, err := openStream(ctx, client, workload.ModeEcho)
		if err != nil {
			return err
		}
		return conn.Close()
	}},
	{"bind", 64, func(ctx context.Context, client *sdk.Client, sequence int64) error {
		_, err := client.Listen(ctx, floodServiceName, sdk.WithRouterCount(1), sdk.WithInstance(fmt.Sprint("instance-", sequence)))
		return err
	}},
	{"login", 256, func(ctx context.Context, client *sdk.Client, _ int64) error { return client.Reauthenticate(ctx) }},
	{"lookup", 256, func(ctx context.Context, client *sdk.Client, _ int64) error {
		_, err := client.Services(ctx)
		return err
	}},
	{"send", 256, newUploadOperation(workload.ModeDiscard)},
	{"receive", 256, func(ctx context.Context, client *sdk.Client, _ int64) error {
		conn, err := openStream(ctx, client, workload.ModeDownload)
		if err != nil {
			return err
		}
		defer conn.Close()
		_, err = io.Copy(countingWriter{io.Discard}, conn)
		return err
	}},
	{"unread-upload", 1000, newUploadOperation(workload.ModeStall)},
	{"unread-download", 1000, func(ctx context.Context, client *sdk.Client, _ int64) error {
		if _, err := openStream(ctx, client, workload.ModeDownload); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	}},
}

func openStream(ctx context.Context, client *sdk.Client, mode workload.Mode) (net.Conn, error) {
	return client.DialEarly(ctx, serviceName, []byte{byte(mode)})
}

func newUploadOperation(mode workload.Mode) func(context.Context, *sdk.Client, int64) error {
	return func(ctx context.Context, client *sdk.Client, _ int64) error {
		conn, err := openStream(ctx, client, mode)
		if err != nil {
			return err
		}
		defer conn.Close()
		return workload.SendPattern(countingWriter{conn})
	}
}

// transferredBytes counts what the flooding process has written or read.
var transferredBytes atomic.Int64

// countingWriter adds to transferredBytes.
type countingWriter struct{ io.Writer }

func (w countingWriter) Write(data []byte) (int, error) {
	size, err := w.Writer.Write(data)
	transferredBytes.Add(int64(size))
	return size, err
}

// floodProgress is the line that the flooding process prints every floodReportPeriod.
type floodProgress struct {
	StartedCount   int64  `json:"started"`
	RefusedCount   int64  `json:"refused"`
	TransferredMiB int64  `json:"transferred_mib"`
	LastRefusal    string `json:"last_refusal,omitempty"`
}

// newFloodCommand returns the process that "bench isolation" starts in its namespace.
func newFloodCommand() *cobra.Command {
	return &cobra.Command{
		Use: "isolation-flood NAME IDENTITY_FILE", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			for _, candidate := range floods {
				if candidate.name == arguments[0] {
					return candidate.run(command.Context(), arguments[1], json.NewEncoder(command.OutOrStdout()))
				}
			}
			return fmt.Errorf("unknown flood=%q", arguments[0])
		},
	}
}

func (f flood) run(ctx context.Context, identityFile string, progress *json.Encoder) error {
	router := accessRouter
	if f.name == "bind" {
		router = hostingRouter
	}
	var clients [floodClientCount]*sdk.Client
	for index := range clients {
		var err error
		if clients[index], err = sdk.Open(ctx, identityFile, sdk.WithRouters(router)); err != nil {
			return err
		}
	}
	var (
		startedCount atomic.Int64
		mutex        sync.Mutex
		current      floodProgress
	)
	for worker := range f.workerCount {
		go func() {
			for ctx.Err() == nil {
				if err := f.operate(ctx, clients[worker%len(clients)], startedCount.Add(1)); err != nil {
					mutex.Lock()
					current.RefusedCount++
					current.LastRefusal = err.Error()
					mutex.Unlock()
				}
			}
		}()
	}
	var err error
	for err == nil {
		time.Sleep(floodReportPeriod)
		mutex.Lock()
		current.StartedCount = startedCount.Load()
		current.TransferredMiB = transferredBytes.Load() >> 20
		err = errors.Join(ctx.Err(), progress.Encode(current))
		mutex.Unlock()
	}
	return err
}

// newTargetCommand returns the workload server as a process, so that the flood cannot exhaust the file descriptors of the measuring one.
func newTargetCommand() *cobra.Command {
	return &cobra.Command{
		Use: "isolation-target", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp4", targetAddress)
			if err == nil {
				new(workload.Server).Serve(command.Context(), listener)
			}
			return err
		},
	}
}
