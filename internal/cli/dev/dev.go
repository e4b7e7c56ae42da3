// Package dev runs a complete cluster on loopback, one process for each node.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

const maxControllerCount = 9

// Settings are fixed when a directory is first used.
type Settings struct {
	ControllerCount int           `json:"controller_count"`
	SessionTTL      time.Duration `json:"session_ttl_ns"`
	MaxIsolation    time.Duration `json:"max_isolation_ns"`
}

// Options configures Run. All fields are required.
type Options struct {
	Settings
	Directory string
	// Executable is the absolute path of the holdfast binary.
	Executable string
	Logger     *slog.Logger
	// OnReady is called after cluster.json has been written.
	OnReady func(*Layout) error
}

func (s Settings) String() string {
	return fmt.Sprintf("--controllers %d --session-ttl %s --max-isolation %s", s.ControllerCount, s.SessionTTL, s.MaxIsolation)
}

func (s Settings) validate() error {
	if s.ControllerCount < 1 || s.ControllerCount > maxControllerCount {
		return apierror.New(apierror.InvalidArgument, "--controllers=%d, expected 1 to %d", s.ControllerCount, maxControllerCount)
	}
	if min(s.SessionTTL, s.MaxIsolation) < store.MinLimit || max(s.SessionTTL, s.MaxIsolation) > store.MaxLimit {
		return apierror.New(apierror.InvalidArgument, "--session-ttl=%s --max-isolation=%s, expected both between %s and %s",
			s.SessionTTL, s.MaxIsolation, store.MinLimit, store.MaxLimit)
	}
	return nil
}

// Run creates a cluster in options.Directory, or restarts the one that is
// there, and stops it when ctx ends. cluster.json exists only while it runs.
func Run(ctx context.Context, options Options) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(options.Directory, "logs"), 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(options.Directory, "dev.lock"))
	if locked, err := lock.TryLock(); !locked {
		return errors.Join(fmt.Errorf("cannot lock %s: is another holdfast dev using it?", lock.Path()), err)
	}
	defer lock.Close()
	clusterFile := filepath.Join(options.Directory, "cluster.json")
	_ = os.Remove(clusterFile)
	defer os.Remove(clusterFile)

	ports, err := ReservePorts()
	if err != nil {
		return err
	}
	defer ports.Release()
	layout, err := prepareLayout(options, ports)
	if err != nil {
		return err
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	supervisor := newSupervisor(options.Logger)
	defer supervisor.stopChildren()
	for _, node := range layout.listNodes() {
		node.Command[0] = options.Executable
		if node.PID, err = supervisor.startChild(node.Name, node.Command, filepath.Join(options.Directory, "logs", node.Name+".log")); err != nil {
			return err
		}
	}
	if err := waitUntilReady(ctx, layout, supervisor.firstExit); err != nil {
		return err
	}
	if err := layout.save(clusterFile); err != nil {
		return err
	}
	if err := options.OnReady(layout); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func prepareLayout(options Options, ports *PortBlock) (*Layout, error) {
	path := filepath.Join(options.Directory, "layout.json")
	layout, err := loadLayout(path)
	if errors.Is(err, fs.ErrNotExist) {
		if layout, err = createLayout(options, ports); err == nil {
			err = layout.save(path)
		}
	}
	if err != nil {
		return nil, err
	}
	if layout.Settings != options.Settings || filepath.Dir(layout.CAFile) != options.Directory {
		return nil, apierror.New(apierror.InvalidArgument, "%s holds a cluster created with --dir %s %s; use the same flags or an empty directory",
			options.Directory, filepath.Dir(layout.CAFile), layout.Settings)
	}
	return layout, nil
}
