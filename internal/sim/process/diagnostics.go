package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// Thousands of nodes share one log, and a fault makes all of them report it. The limits apply to each message, so a frequent one displaces no other.
const (
	logBurst         = 30
	logRatePerSecond = 1
	// profileLead starts each profile before its window, so that the encoding of the previous one does not coincide with a fault.
	profileLead = time.Second
	// surgeDuration gets a profile of its own in a window that starts with a fault. The rest of the window would hide it.
	surgeDuration = 10 * time.Second
)

// sampledHandler drops the records that exceed the rate of their message. The next record of that message has their count.
type sampledHandler struct {
	slog.Handler
	// samplers maps each message to its *messageSampler.
	samplers *sync.Map
}

type messageSampler struct {
	limiter      *rate.Limiter
	droppedCount atomic.Int64
}

func newLogger(output io.Writer, clock *RunClock, verbose bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: slog.LevelInfo, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String("offset", fmt.Sprintf("%.3f", clock.Now().Seconds()))
		}
		return attribute
	}}
	if verbose {
		options.Level = slog.LevelDebug
		return slog.New(slog.NewTextHandler(output, options))
	}
	return slog.New(sampledHandler{slog.NewTextHandler(output, options), new(sync.Map)})
}

func (h sampledHandler) Handle(ctx context.Context, record slog.Record) error {
	stored, exists := h.samplers.Load(record.Message)
	if !exists {
		stored, _ = h.samplers.LoadOrStore(record.Message, &messageSampler{limiter: rate.NewLimiter(logRatePerSecond, logBurst)})
	}
	sampler := stored.(*messageSampler)
	if !sampler.limiter.AllowN(record.Time, 1) {
		sampler.droppedCount.Add(1)
		return nil
	}
	if droppedCount := sampler.droppedCount.Swap(0); droppedCount > 0 {
		record.AddAttrs(slog.Int64("dropped_count", droppedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h sampledHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return sampledHandler{h.Handler.WithAttrs(attributes), h.samplers}
}

func (h sampledHandler) WithGroup(name string) slog.Handler {
	return sampledHandler{h.Handler.WithGroup(name), h.samplers}
}

// listProfileBoundaries returns the start and end of the run and of each window, and the end of each surge, ascending.
func listProfileBoundaries(source *scenario.Scenario) []time.Duration {
	boundaries := []time.Duration{0, source.Duration}
	for _, window := range source.Windows {
		boundaries = append(boundaries, window.From, window.Until)
		if slices.ContainsFunc(source.Faults, func(fault scenario.Fault) bool { return fault.At == window.From }) {
			boundaries = append(boundaries, min(window.From+surgeDuration, window.Until))
		}
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

// profileUntilDone writes a CPU profile between each two boundaries and then a heap
// profile, if the Spec asks for them. A process that is killed loses the one in progress.
func (c *Child) profileUntilDone(ctx context.Context) (err error) {
	if !c.Spec.Profile || !c.SleepUntil(ctx, -100*time.Millisecond) {
		return nil
	}
	prefix := filepath.Join(c.Spec.ProfileDirectory(), c.Process.Name)
	boundaries := listProfileBoundaries(c.Plan.Scenario)
	for index, until := range boundaries[1:] {
		stopAt := until
		if until < c.Plan.Scenario.Duration {
			stopAt -= profileLead
		}
		if c.Now() >= stopAt || ctx.Err() != nil {
			continue
		}
		path := fmt.Sprintf("%s.%gs-%gs.cpu.pprof", prefix, boundaries[index].Seconds(), until.Seconds())
		err = errors.Join(err, writeProfile(path, func(output io.Writer) error {
			if err := pprof.StartCPUProfile(output); err != nil {
				return err
			}
			c.SleepUntil(ctx, stopAt)
			pprof.StopCPUProfile()
			return nil
		}))
	}
	return errors.Join(err, writeProfile(prefix+".heap.pprof", pprof.WriteHeapProfile))
}

func writeProfile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
