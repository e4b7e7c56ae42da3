package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/test/launcher"
	"github.com/wirrin-logistics/holdfast/test/poll"
)

type role string

const (
	roleController role = "controller"
	roleRouter     role = "router"
	roleHost       role = "host"
)

// node is an entry of cluster.json, or another process of the run.
type node struct {
	launcher.Node
	role role
	// fault is set while the node is killed or paused.
	fault *fault
}

func (n *node) start(logDirectory string) error {
	started, err := launcher.StartProcess(filepath.Join(logDirectory, n.Name+".log"), n.Command...)
	if err == nil {
		n.Process = started
	}
	return err
}

// waitUntil polls check until it returns nil, and returns its last error after timeout.
func waitUntil(timeout time.Duration, check func() error) error {
	return poll.Schedule{Timeout: timeout, Interval: 5 * time.Millisecond, MaxInterval: 100 * time.Millisecond}.WaitUntil(check)
}

// commandError is a nonzero exit of the binary.
type commandError struct {
	exitCode int
	message  string
}

func (e *commandError) Error() string { return fmt.Sprintf("exit code %d: %s", e.exitCode, e.message) }

func runHoldfast(input string, arguments ...string) ([]byte, error) {
	result, err := launcher.RunCommand(context.Background(), binaryPath, input, arguments...)
	if _, ok := errors.AsType[*exec.ExitError](err); ok {
		err = &commandError{result.ExitCode, strings.TrimSpace(result.Stderr)}
	}
	return []byte(result.Stdout), err
}

// replaceDirectory gives target the regular files of source, or none if source is empty.
func replaceDirectory(target, source string) error {
	if err := errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o700)); err != nil || source == "" {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(target, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(target, path), content, 0o600)
	})
}
