package linkbench

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

const (
	layoutSite   = "site"
	layoutDevice = "device"

	directionDown = "down"
	directionUp   = "up"
	directionBoth = "both"

	defaultRoundTrip = 20 * time.Millisecond
	defaultQueue     = 50 * time.Millisecond
)

// linkOptions are the flags of "bench link". Every combination of the lists is a case.
type linkOptions struct {
	commonOptions
	layouts                   []string
	directions                []string
	ratesMbit                 []float64
	roundTrips                []time.Duration
	lossPercentages           []float64
	streamCounts              []int
	queue                     time.Duration
	lossBurst, jitter         time.Duration
	echoPeriod, connectPeriod time.Duration
	warmup                    time.Duration
	congestionControl         string
	seed                      uint64
}

func newLinkCommand() *cobra.Command {
	var options linkOptions
	command := &cobra.Command{
		Use:   "link",
		Short: "Measure echoes, connects and goodput beside bulk transfers on a shaped line, against direct TCP",
		Long: "Run the holdfast executable in two network namespaces that a shaped line joins, and measure direct TCP and then\n" +
			"proxy and host over that line. Flags that take lists multiply into cases. It needs root.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.validate(); err != nil {
				return err
			}
			results, err := measureCases(command, &options.commonOptions, options.listCases(), options.measureLink)
			if err != nil {
				return err
			}
			return options.format.Write(command.OutOrStdout(), results, func(text *output.Text) { writeLinkTable(text, results) })
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&options.layouts, "layout", []string{layoutSite}, "site: a router and two devices share the line; device: one device has the line to its router")
	flags.StringSliceVar(&options.directions, "direction", []string{directionDown}, "down, up, or both for half of the streams each way")
	flags.Float64SliceVar(&options.ratesMbit, "rate", []float64{20}, "Mbit/s in each direction")
	flags.DurationSliceVar(&options.roundTrips, "round-trip", []time.Duration{defaultRoundTrip}, "round trip of the idle line")
	flags.Float64SliceVar(&options.lossPercentages, "loss", []float64{0}, "percentage of packets lost in each direction")
	flags.IntSliceVar(&options.streamCounts, "streams", []int{64}, "bulk transfers; 0 measures the echoes and connects alone")
	flags.DurationVar(&options.lossBurst, "loss-burst", 0, "mean duration of the outages in which --loss occurs (default: independent losses)")
	flags.DurationVar(&options.jitter, "jitter", 0, "mean of an exponential extra delay in each direction, which reorders no packet")
	flags.DurationVar(&options.echoPeriod, "echo-period", 50*time.Millisecond, "time between two echoes")
	flags.DurationVar(&options.connectPeriod, "connect-period", 250*time.Millisecond, "time between two connects")
	flags.DurationVar(&options.queue, "queue", defaultQueue, "length of the line's drop-tail queue")
	flags.DurationVar(&options.warmup, "warmup", 4*time.Second, "time between the transfers' start and the measurement")
	flags.StringVar(&options.congestionControl, "congestion-control", "", "TCP congestion control of both namespaces (default: the machine's)")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the packet loss")
	return command
}

func (o *linkOptions) validate() error {
	return errors.Join(o.commonOptions.validate(),
		checkChoices("layout", o.layouts, layoutSite, layoutDevice),
		checkChoices("direction", o.directions, directionDown, directionUp, directionBoth),
		checkRange("rate", o.ratesMbit, 0.01, 1000),
		checkRange("round-trip", o.roundTrips, 0, 4*time.Second),
		checkRange("loss", o.lossPercentages, 0, 50),
		checkRange("streams", o.streamCounts, 0, 5000),
		checkRange("loss-burst", []time.Duration{o.lossBurst}, 0, 10*time.Second),
		checkRange("jitter", []time.Duration{o.jitter}, 0, time.Second),
		checkRange("echo-period", []time.Duration{o.echoPeriod}, time.Millisecond, time.Second),
		checkRange("connect-period", []time.Duration{o.connectPeriod}, time.Millisecond, o.duration),
		checkRange("queue", []time.Duration{o.queue}, 0, 10*time.Second),
		checkRange("warmup", []time.Duration{o.warmup}, 0, time.Hour))
}

func (o *linkOptions) listCases() []linkCase {
	cases := []linkCase{{}}
	cases = multiplyCases(cases, o.layouts, func(c *linkCase, layout string) { c.Layout = layout })
	cases = multiplyCases(cases, o.directions, func(c *linkCase, direction string) { c.Direction = direction })
	cases = multiplyCases(cases, o.ratesMbit, func(c *linkCase, rate float64) { c.RateMbit = rate })
	cases = multiplyCases(cases, o.roundTrips, func(c *linkCase, roundTrip time.Duration) { c.RoundTripMs = roundTrip.Seconds() * 1000 })
	cases = multiplyCases(cases, o.lossPercentages, func(c *linkCase, loss float64) { c.LossPercent = loss })
	return multiplyCases(cases, o.streamCounts, func(c *linkCase, count int) { c.StreamCount = count })
}

// multiplyCases returns one copy of each case for each value.
func multiplyCases[Value any](cases []linkCase, values []Value, setValue func(*linkCase, Value)) []linkCase {
	var product []linkCase
	for _, base := range cases {
		for _, value := range values {
			setValue(&base, value)
			product = append(product, base)
		}
	}
	return product
}

func writeLinkTable(text *output.Text, results []linkResult) {
	text.WriteHeader("CASE PATH MBIT/S IDLE_ECHO ECHO_P50 ECHO_P99 CONNECT_P50 CONNECT_P99 FAILED_CONNECTS FAILED_STREAMS STARVED_STREAMS RETRANSMITTED MISSED")
	for _, result := range results {
		writeRow := func(caseName, pathName string, path pathResult, misses []string) {
			text.WriteRow(caseName, pathName, fmt.Sprintf("%.2f", path.Bulk.GoodputMbit), path.IdleEcho.P50, path.Echo.P50, path.Echo.P99,
				path.Connects.P50, path.Connects.P99, fmt.Sprintf("%d/%d", path.Connects.FailedCount, path.Connects.AttemptedCount),
				path.Bulk.FailedCount, path.Bulk.StarvedCount, path.RetransmittedCount, misses)
		}
		writeRow(result.String(), "direct", result.Direct, nil)
		writeRow("", "holdfast", result.Holdfast, formatMisses(result.Misses))
	}
	text.WriteLine("Latencies are in ms. The target: no failed connect or stream, a median echo within %d ms of direct TCP's, and %.0f%% of its goodput.",
		maxEchoExcessMs, 100*minGoodputRatio)
}
