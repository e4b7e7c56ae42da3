package bench

import (
	"context"
	"errors"
	"math"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
)

// Workload is the load on a system other than Holdfast.
type Workload struct {
	// Call performs one request, chosen by random, and returns a check of its answer.
	Call func(random uint64) (verify func() error, err error)
	// VerifyState, if set, runs after the last answer.
	VerifyState func() error
	// InitialRate is where the search starts, per processor of the servers.
	InitialRate float64
}

// Environment is what a Workload is set up in.
type Environment struct {
	// Plan is the population that Holdfast would be loaded with.
	Plan  *plan.Plan
	Ports *dev.PortBlock
	// Directory is removed when the benchmark ends.
	Directory string

	benchmark *benchmark
}

// StartServer runs a program on the server processors until ctx ends.
func (e *Environment) StartServer(ctx context.Context, executable string, arguments ...string) error {
	started, err := e.benchmark.startProcess(exec.CommandContext(ctx, executable, arguments...))
	if err == nil {
		e.benchmark.cluster.servers = append(e.benchmark.cluster.servers, started)
	}
	return err
}

// WaitUntilReady repeats probe until it succeeds. Its error includes the first server's output.
func (e *Environment) WaitUntilReady(ctx context.Context, probe func() error) error {
	if err := retryUntilSuccess(ctx, probe); err != nil {
		return errors.Join(err, e.benchmark.cluster.servers[0].readLog())
	}
	return nil
}

// RecordBulkLoad reports the time that loading objectCount identities took.
func (e *Environment) RecordBulkLoad(objectCount int, duration time.Duration) {
	e.benchmark.result.Identities = objectCount
	e.benchmark.result.BulkObjectsPerSecond = math.Round(float64(objectCount) / duration.Seconds())
}

// NewExternalCommand returns a command that measures another system with the
// generator, the search, the pass rule and the output of Holdfast's benchmarks.
// The context of setUp ends with the benchmark.
func NewExternalCommand(name, summary string, setUp func(context.Context, *Environment) (Workload, error)) *cobra.Command {
	settings := &options{kind: name}
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return settings.validate() },
	}
	settings.bindCommand(command, func(b *benchmark, ctx context.Context) (err error) {
		c := &cluster{}
		if c.plan, err = buildPlan(b.scale, b.seed); err != nil {
			return err
		}
		if c.ports, err = dev.ReservePorts(); err != nil {
			return err
		}
		b.cluster = c
		defer c.close()
		ctx, killServers := context.WithCancel(ctx)
		defer killServers()
		workload, err := setUp(ctx, &Environment{Plan: c.plan, Ports: c.ports, Directory: b.directory, benchmark: b})
		if err != nil {
			return err
		}
		err = b.measureController(ctx, load{measured: newCallStream(workload.Call), initialRate: workload.InitialRate})
		if err != nil || workload.VerifyState == nil {
			return err
		}
		return workload.VerifyState()
	})
	return command
}
