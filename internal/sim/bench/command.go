// Package bench finds the highest open-loop rate that a real controller
// process sustains, measures what edits cost real routers and devices, and verifies every answer on the way.
package bench

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

const (
	kindDial   = "dial"
	kindLogin  = "login"
	kindLookup = "lookup"
	kindWrite  = "write"
	// nameTickets names the background stream of ticket refreshes.
	nameTickets = "tickets"

	// defaultMissShare is that of the reference scenario without any prefetch.
	defaultMissShare = 0.06

	minScale, maxScale = 0.001, 10
	// maxControllerCount is that of the reference scenario.
	maxControllerCount = 5
)

type options struct {
	kind     string
	cpuCount int
	scale    float64
	// size applies to kindLargest.
	size float64
	seed uint64
	// controllerCount is the number of members, or 0 for five under writes and otherwise one.
	controllerCount int
	// circuitCount is negative for the scaled reference value.
	circuitCount int
	// survivorCount is the number of controllers that share the load, of which one runs.
	survivorCount int
	// missShare is the fraction of circuits that wait for a dial.
	missShare      float64
	rate           float64
	duration       time.Duration
	overload       bool
	overloadFactor float64
	https          bool
	roofline       bool
	profileFile    string
	format         string
	logger         *slog.Logger
}

// NewCommand returns the bench command. It must be mounted at the root, because
// it starts its servers by running the same executable with "bench serve".
func NewCommand() *cobra.Command {
	var settings options
	command := &cobra.Command{
		Use:   "bench dial|login|lookup|write",
		Short: "Find the highest open-loop rate of one controller with p99 under 50 ms",
		Long: "Start a controller on --cpus processors, load the reference configuration, and offer it Poisson arrivals from the\n" +
			"remaining processors. Every answer is verified. Use taskset to choose the processors. Progress goes to standard error.",
		ValidArgs: []string{kindDial, kindLogin, kindLookup, kindWrite},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			settings.kind = arguments[0]
			return settings.validate()
		},
	}
	settings.bindCommand(command, (*benchmark).measureHoldfast)
	flags := command.Flags()
	flags.IntVar(&settings.circuitCount, "circuits", -1, "live circuits; -1 means 2 million times the scale, divided by --survivors")
	flags.IntVar(&settings.survivorCount, "survivors", 1, "give the controller every connection, but only its share of the circuits and background logins")
	flags.Float64Var(&settings.missShare, "miss-share", defaultMissShare, "for dial: the fraction of circuits that miss the ticket cache; 1 is ticket_cache: off")
	flags.BoolVar(&settings.https, "https", false, "for login: use one new HTTPS connection per login instead of routers")
	flags.BoolVar(&settings.roofline, "roofline", true, "for dial and login: also measure the rate of the unavoidable work alone")
	settings.bindProfileFlag(command)
	command.AddCommand(newServeCommand(), newServeRouterCommand(), newRooflineCommand(), newPoliciesCommand(), newDenialsCommand(), newServicesCommand(), newLargestCommand())
	return command
}

// bindRun makes command execute run.
func (o *options) bindRun(command *cobra.Command, run func(*benchmark, context.Context) error) {
	command.RunE = func(command *cobra.Command, _ []string) error {
		result, err := runBenchmark(command, o, run)
		if err != nil {
			return err
		}
		return writeResult(command.OutOrStdout(), o.format, result)
	}
}

// bindCommand is bindRun with the flags that apply to any server.
func (o *options) bindCommand(command *cobra.Command, run func(*benchmark, context.Context) error) {
	o.bindRun(command, run)
	o.survivorCount = 1
	o.bindCommonFlags(command, "processors for the controller; for write, all five members share them")
	flags := command.Flags()
	flags.Float64Var(&o.scale, "scale", 1, "multiplies the reference population; routers grow to 10,000 at scale 10")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the population and the arrivals")
	flags.Float64Var(&o.rate, "rate", 0, "measure this rate per second instead of searching for the highest")
	flags.BoolVar(&o.overload, "overload", false, "afterwards offer a multiple of the rate, and measure goodput and recovery")
	flags.Float64Var(&o.overloadFactor, "factor", 3, "the multiple that --overload offers")
}

func (o *options) bindProfileFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.profileFile, "profile", "", "write a CPU profile of the controller during the reported measurement to this file, and a heap profile to FILE.heap")
}

func (o *options) bindCommonFlags(command *cobra.Command, cpuUsage string) {
	flags := command.Flags()
	flags.IntVar(&o.cpuCount, "cpus", 8, cpuUsage)
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "length of the reported measurement")
	flags.StringVarP(&o.format, "output", "o", "table", "table, json or yaml")
}

func (o *options) validate() error {
	switch {
	case o.cpuCount < 1:
		return fmt.Errorf("--cpus=%d must be at least 1", o.cpuCount)
	case o.controllerCount > maxControllerCount:
		return fmt.Errorf("--controllers=%d must be at most %d", o.controllerCount, maxControllerCount)
	case o.survivorCount < 1:
		return fmt.Errorf("--survivors=%d must be at least 1", o.survivorCount)
	case !(o.scale >= minScale && o.scale <= maxScale):
		return fmt.Errorf("--scale=%v must be between %v and %v", o.scale, minScale, maxScale)
	case !(o.missShare >= 0 && o.missShare <= 1):
		return fmt.Errorf("--miss-share=%v must be between 0 and 1", o.missShare)
	case !(o.rate >= 0 && o.rate <= maxRate):
		return fmt.Errorf("--rate=%v must be between 0 and %v", o.rate, maxRate)
	case !(o.overloadFactor >= 1 && o.overloadFactor <= 100):
		return fmt.Errorf("--factor=%v must be between 1 and 100", o.overloadFactor)
	case o.duration < time.Second || o.duration > 2*time.Minute:
		return fmt.Errorf("--duration=%s must be between 1s and 2m", o.duration)
	case o.https && o.kind != kindLogin:
		return fmt.Errorf("--https applies to %s, not to %s", kindLogin, o.kind)
	case !slices.Contains([]string{"table", "json", "yaml"}, o.format):
		return fmt.Errorf("--output=%q must be table, json or yaml", o.format)
	}
	return nil
}

// result has a null percentile if that falls on a failure.
type result struct {
	Benchmark string  `json:"benchmark"`
	Scale     float64 `json:"scale"`
	CPUs      int     `json:"cpus"`
	// GeneratorCPUs is 0 if the generator shares the controller's processors.
	GeneratorCPUs int `json:"generator_cpus"`
	Routers       int `json:"routers"`
	Identities    int `json:"identities"`
	Circuits      int `json:"circuits"`
	// Tickets is the number that all ingresses hold.
	Tickets int `json:"tickets,omitempty"`

	RatePerSecond     float64  `json:"rate_per_second"`
	P50Ms             *float64 `json:"p50_ms"`
	P99Ms             *float64 `json:"p99_ms"`
	P999Ms            *float64 `json:"p999_ms"`
	Attempted         int64    `json:"attempted"`
	Failed            int64    `json:"failed"`
	GeneratorLagP99Ms *float64 `json:"generator_lag_p99_ms"`
	// These two describe the circuits that waited for a dial.
	MissesPerSecond float64  `json:"misses_per_second,omitempty"`
	MissP99Ms       *float64 `json:"miss_p99_ms,omitempty"`
	// These two describe the refreshes of tickets. The latency is that of a batch.
	BackgroundTicketsPerSecond float64  `json:"background_tickets_per_second,omitempty"`
	BackgroundTicketP99Ms      *float64 `json:"background_ticket_p99_ms,omitempty"`
	// These two describe the logins that run beside dials and lookups.
	BackgroundLoginsPerSecond float64  `json:"background_logins_per_second,omitempty"`
	BackgroundLoginP99Ms      *float64 `json:"background_login_p99_ms,omitempty"`
	// RSSBytes is the greatest sample during the measurement. PeakRSSBytes also covers set-up and the search.
	RSSBytes          uint64  `json:"rss_bytes"`
	PeakRSSBytes      uint64  `json:"peak_rss_bytes"`
	CPUUsPerOperation float64 `json:"cpu_us_per_operation"`

	RooflinePerSecond         float64 `json:"roofline_per_second,omitempty"`
	RooflineCPUUsPerOperation float64 `json:"roofline_cpu_us_per_operation,omitempty"`
	// BulkObjectsPerSecond is the rate of loading the identities, and BulkFinalObjectsPerSecond that of the last transaction.
	BulkObjectsPerSecond      float64         `json:"bulk_objects_per_second"`
	BulkFinalObjectsPerSecond float64         `json:"bulk_final_objects_per_second"`
	TakeoverCircuitsPerSecond float64         `json:"takeover_circuits_per_second,omitempty"`
	Overload                  *overloadResult `json:"overload,omitempty"`
	Largest                   *largestResult  `json:"largest,omitempty"`
}

// writeResult prints YAML for the table format too, which is one figure per line.
func writeResult(destination io.Writer, format string, measured any) error {
	encoding := output.YAML
	if format == "json" {
		encoding = output.JSON
	}
	return encoding.Write(destination, measured, nil)
}
