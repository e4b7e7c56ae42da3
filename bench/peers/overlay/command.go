// Package overlay measures Holdfast, Nebula, Tailscale and wireguard-go with the
// same work, in network namespaces that have no route out. It needs Linux and root.
package overlay

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

type options struct {
	// self is this executable, and holdfast the one to measure. baseline is another release's, or empty.
	self, holdfast, baseline string
	filter                   string
	cpuCount, runCount       int
	flowCount                int
	duration, gapTimeout     time.Duration
	format                   output.Format
}

// NewCommands returns the "overlays" command and the servers that it starts.
func NewCommands() []*cobra.Command {
	settings := options{format: output.Table}
	command := &cobra.Command{
		Use: "overlays", Args: cobra.NoArgs,
		Short: "Measure Holdfast, Nebula, Tailscale and wireguard-go, relayed and direct",
		Long: "Measure each system in turn, in network namespaces with no route out. It needs root, nft, nebula and nebula-cert,\n" +
			"and holdfast, tailscale and tailscaled beside this executable.",
		RunE: func(command *cobra.Command, _ []string) error { return settings.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&settings.holdfast, "holdfast", "", "the holdfast `EXECUTABLE` (default: the one beside peers)")
	flags.StringVar(&settings.baseline, "baseline", "", "also measure proxy and host of this other holdfast `EXECUTABLE`")
	flags.StringVar(&settings.filter, "systems", "", "measure only the systems whose names match `REGEXP`")
	flags.IntVar(&settings.cpuCount, "cpus", 4, "processors for everything, the load included: the last ones that taskset allows")
	flags.IntVar(&settings.runCount, "runs", 3, "runs of each system; the systems alternate")
	flags.IntVar(&settings.flowCount, "flows", 10_000, "connections that are open at once in the flow test")
	flags.DurationVar(&settings.duration, "duration", 5*time.Second, "length of the throughput test")
	flags.DurationVar(&settings.gapTimeout, "gap-timeout", 2*time.Minute, "time for a reply after the relay has died")
	flags.VarP(&settings.format, "output", "o", "output format")
	return []*cobra.Command{command, newServeCommand()}
}

func (o *options) validate() (err error) {
	if min(o.cpuCount, o.runCount, o.flowCount) < 1 || min(o.duration, o.gapTimeout) < time.Second {
		return fmt.Errorf("--cpus=%d, --runs=%d and --flows=%d must be positive, and --duration=%s and --gap-timeout=%s at least 1s",
			o.cpuCount, o.runCount, o.flowCount, o.duration, o.gapTimeout)
	}
	if o.self, err = os.Executable(); err != nil {
		return err
	}
	if o.holdfast == "" {
		o.holdfast = o.findSibling("holdfast")
	}
	if o.holdfast, err = filepath.Abs(o.holdfast); err == nil && o.baseline != "" {
		o.baseline, err = filepath.Abs(o.baseline)
	}
	return err
}

func (o *options) findSibling(name string) string { return filepath.Join(filepath.Dir(o.self), name) }

// pinProcessors executes this program again on cpuCount processors, unless it has no more than that.
func (o *options) pinProcessors() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() <= o.cpuCount {
		return err
	}
	for cpu := 0; allowed.Count() > o.cpuCount; cpu++ {
		allowed.Clear(cpu)
	}
	if err := unix.SchedSetaffinity(0, &allowed); err != nil {
		return err
	}
	return syscall.Exec(o.self, os.Args, os.Environ())
}

// systemResult has one entry in Runs for each run.
type systemResult struct {
	System string       `json:"system"`
	Runs   []*runResult `json:"runs"`
}

func (o *options) run(command *cobra.Command) error {
	pattern, err := regexp.Compile(o.filter)
	if err = errors.Join(err, o.validate()); err != nil {
		return err
	}
	systems := slices.DeleteFunc(o.listSystems(), func(candidate system) bool { return !pattern.MatchString(candidate.name) })
	if len(systems) == 0 {
		return fmt.Errorf("--systems=%q matches no system", o.filter)
	}
	if err := o.pinProcessors(); err != nil {
		return fmt.Errorf("pin to --cpus=%d: %w", o.cpuCount, err)
	}
	results := make([]systemResult, len(systems))
	// A system that waits for its dead relay is idle, so the next one need not wait for it.
	var gapTests sync.WaitGroup
	defer gapTests.Wait()
	for run := range o.runCount {
		for index, measured := range systems {
			result, err := o.measureSystem(command.Context(), measured, &gapTests)
			if err != nil {
				return fmt.Errorf("%s: %w", measured.name, err)
			}
			results[index].System = measured.name
			results[index].Runs = append(results[index].Runs, result)
			command.PrintErrf("run %d: %s: %.0f Mbit/s\n", run+1, measured.name, result.GoodputMbit)
		}
	}
	gapTests.Wait()
	return o.format.Write(command.OutOrStdout(), results, func(text *output.Text) { o.writeTable(text, results) })
}

func (o *options) writeTable(text *output.Text, results []systemResult) {
	text.WriteHeader("SYSTEM MBIT/S CPU_S/GB CONNECT_MS ROUND_TRIP_MS FLOWS_S FAILED_FLOWS RSS_MIB UDP_ROUND_TRIP_MS UDP/S UDP_FLOWS/S RELAY_GAP_S")
	for _, result := range results {
		// formatColumn returns the median and, in parentheses, the worst run.
		formatColumn := func(decimalCount int, isHigherBetter bool, getValue func(*runResult) float64) string {
			var values []float64
			for _, run := range result.Runs {
				values = append(values, getValue(run))
			}
			if slices.Sort(values); isHigherBetter {
				slices.Reverse(values)
			}
			return fmt.Sprintf("%s (%s)", formatValue(values[len(values)/2], decimalCount), formatValue(values[len(values)-1], decimalCount))
		}
		gap := ""
		if result.Runs[0].RelayGap != nil {
			gap = formatColumn(2, false, func(r *runResult) float64 { return float64(*r.RelayGap) / 1000 })
		}
		var udp [3]string
		if result.Runs[0].Datagrams != nil {
			udp[0] = formatColumn(2, false, func(r *runResult) float64 { return float64(r.Datagrams.Echoes.P50) })
			udp[1] = formatColumn(0, true, func(r *runResult) float64 { return r.Datagrams.OneFlow })
			udp[2] = formatColumn(0, true, func(r *runResult) float64 { return r.Datagrams.AllFlows })
		}
		text.WriteRow(result.System,
			formatColumn(0, true, func(r *runResult) float64 { return r.GoodputMbit }),
			formatColumn(1, false, func(r *runResult) float64 { return r.CPUSecondsPerGB }),
			formatColumn(2, false, func(r *runResult) float64 { return float64(r.Connects.P50) }),
			formatColumn(2, false, func(r *runResult) float64 { return float64(r.Echoes.P50) }),
			formatColumn(1, false, func(r *runResult) float64 { return r.FlowSeconds }),
			formatColumn(0, false, func(r *runResult) float64 { return float64(r.FailedFlowCount) }),
			formatColumn(0, false, func(r *runResult) float64 { return float64(r.PeakRSSMiB) }),
			udp[0], udp[1], udp[2], gap)
	}
	text.WriteLine("Median (worst) of %d runs on %d processors, with %d flows. \"never\" is a failure, or no reply within %s.", o.runCount, o.cpuCount, o.flowCount, o.gapTimeout)
}

func formatValue(value float64, decimalCount int) string {
	if math.IsInf(value, 0) {
		return "never"
	}
	return fmt.Sprintf("%.*f", decimalCount, value)
}
