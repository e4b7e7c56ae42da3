package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	readyTimeout = 60 * time.Second
	readyPeriod  = 50 * time.Millisecond
)

// Testbed owns namespaces, links, processes and a directory. It is not safe for concurrent use.
type Testbed struct {
	// Directory holds the programs' files and logs. Close removes it.
	Directory string
	// Processes lists every program that Start has run, in order.
	Processes []*Process
	// Environment holds more variables for the programs that start from now on.
	Environment []string

	// cleanups run in reverse order.
	cleanups []func()
}

// New returns an empty testbed.
func New() (*Testbed, error) {
	directory, err := os.MkdirTemp("", "holdfast-testbed-")
	if err != nil {
		return nil, err
	}
	return &Testbed{Directory: directory}, nil
}

// AddCleanup registers a function for Close.
func (t *Testbed) AddCleanup(cleanup func()) { t.cleanups = append(t.cleanups, cleanup) }

// Close kills the processes and releases everything else.
func (t *Testbed) Close() {
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
	os.RemoveAll(t.Directory)
}

// SaveLogs copies the processes' logs to outputDirectory.
func (t *Testbed) SaveLogs(outputDirectory string) error {
	err := os.MkdirAll(outputDirectory, 0o755)
	for _, process := range t.Processes {
		log, readErr := os.ReadFile(process.logFile)
		err = errors.Join(err, readErr, os.WriteFile(outputDirectory+"/"+process.Name+".log", log, 0o644))
	}
	return err
}

// WaitUntilReady repeats probe until it succeeds. Its error includes the end of each process's log.
func (t *Testbed) WaitUntilReady(ctx context.Context, probe func() error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		err := probe()
		if err == nil {
			return nil
		}
		if SleepFor(ctx, readyPeriod) != nil {
			for _, process := range t.Processes {
				err = fmt.Errorf("%w\n--- %s:\n%s", err, process.Name, process.readLogTail())
			}
			return fmt.Errorf("not ready within timeout=%s: %w", readyTimeout, err)
		}
	}
}

// SleepFor returns ctx's error if ctx ends before duration has passed.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
