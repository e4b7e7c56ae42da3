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
	"time"

	"golang.org/x/time/rate"
)

// Thousands of nodes share one log, and a fault makes all of them report it.
const (
	logBurst         = 300
	logRatePerSecond = 5
)

// sampledHandler drops the records that exceed a rate, and stamps the others with the run's offset.
type sampledHandler struct {
	slog.Handler
	limiter *rate.Limiter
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
	return slog.New(sampledHandler{slog.NewTextHandler(output, options), rate.NewLimiter(logRatePerSecond, logBurst)})
}

// Handle reserves half of the burst for warnings and errors, and a quarter for errors.
func (h sampledHandler) Handle(ctx context.Context, record slog.Record) error {
	tokenCount := h.limiter.Tokens()
	isReserved := record.Level < slog.LevelWarn && tokenCount < logBurst/2 || record.Level < slog.LevelError && tokenCount < logBurst/4
	if isReserved || !h.limiter.Allow() {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h sampledHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return sampledHandler{h.Handler.WithAttrs(attributes), h.limiter}
}

func (h sampledHandler) WithGroup(name string) slog.Handler {
	return sampledHandler{h.Handler.WithGroup(name), h.limiter}
}

// profileUntilDone writes a CPU profile from offset 0 to the end of the run and
// then a heap profile, if the Spec asks for them. A process that is killed leaves none.
func (c *Child) profileUntilDone(ctx context.Context) error {
	if !c.Spec.Profile || !c.SleepUntil(ctx, -100*time.Millisecond) {
		return nil
	}
	prefix := filepath.Join(c.Spec.ProfileDirectory(), c.Process.Name)
	err := writeProfile(prefix+".cpu.pprof", func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		c.SleepUntil(ctx, c.Plan.Scenario.Duration)
		pprof.StopCPUProfile()
		return nil
	})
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
