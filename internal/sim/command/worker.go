package command

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

const (
	// workerBasePort keeps a run of 4,000 routers below port 16384.
	workerBasePort = 8100
	// maxSetUpTime stays within the backdating of the run's certificates.
	maxSetUpTime = 12 * time.Hour
)

func newWorkerCommand() *cobra.Command {
	var (
		spec             process.Spec
		shardText, start string
	)
	command := &cobra.Command{
		Use:   "worker SCENARIO.yaml --shard I/N --start-at TIME --hosts HOST,... --output DIR",
		Short: "Run one machine's share of a scenario",
		Long: "Run one machine's share of a scenario. Start every shard with the same arguments, apart from\n" +
			"--shard and the directories, early enough for set-up to end before --start-at. Then give all the\n" +
			"output directories to the report command. Every key follows from the seed: use a private network.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var shard int
			if shard, spec.Layout.ShardCount, err = parseShard(shardText); err != nil {
				return inputError{err}
			}
			if spec.LatestStart, err = parseStart(start, time.Now()); err != nil {
				return inputError{err}
			}
			deployment, err := loadDeployment(spec, arguments[0])
			if err != nil {
				return err
			}
			return runShard(command.Context(), deployment.Spec, shard, command.OutOrStdout())
		},
	}
	addPlanFlags(command, &spec)
	addPlacementFlags(command, &spec)
	addRunFlags(command, &spec)
	addLeakFlag(command, &spec, 0)
	flags := command.Flags()
	flags.StringVar(&shardText, "shard", "", "run shard `I/N`, where I counts from 0 (required)")
	flags.StringVar(&start, "start-at", "", "start the scenario at `TIME`, in RFC 3339 or Unix seconds (required)")
	flags.StringSliceVar(&spec.Hosts, "hosts", nil, "the host name or address of each shard, in order (required)")
	flags.StringVar(&spec.ListenHost, "listen", "0.0.0.0", "listen on `ADDRESS`")
	flags.IntVar(&spec.BasePort, "base-port", workerBasePort, "listen on ports from `PORT` upward")
	flags.BoolVar(&spec.RealDelay, "real-delay", false, "add no round-trip times, because the real network has them")
	flags.DurationVar(&spec.Skew, "clock-skew", 100*time.Millisecond, "the greatest difference between two machines' wall clocks")
	for _, name := range []string{"shard", "start-at", "hosts"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func parseShard(text string) (shard, count int, err error) {
	shardText, countText, _ := strings.Cut(text, "/")
	shard, shardErr := strconv.Atoi(shardText)
	count, countErr := strconv.Atoi(countText)
	if shardErr != nil || countErr != nil || shard < 0 || shard >= count || count > maxShardCount {
		return 0, 0, fmt.Errorf("--shard %q must be I/N with 0 <= I < N <= %d", text, maxShardCount)
	}
	return shard, count, nil
}

func parseStart(text string, now time.Time) (time.Time, error) {
	start, err := time.Parse(time.RFC3339, text)
	if seconds, secondsErr := strconv.ParseInt(text, 10, 64); secondsErr == nil {
		start, err = time.Unix(seconds, 0), nil
	}
	if err != nil {
		return start, fmt.Errorf("--start-at %q must be RFC 3339 or Unix seconds", text)
	}
	if lead := start.Sub(now); lead <= 0 || lead > maxSetUpTime {
		return start, fmt.Errorf("--start-at %s must be within the next %s, and it is now %s", start.Format(time.RFC3339), maxSetUpTime, now.Format(time.RFC3339))
	}
	return start.UTC(), nil
}
