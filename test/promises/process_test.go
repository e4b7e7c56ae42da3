package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

type role string

const (
	roleController role = "controller"
	roleRouter     role = "router"
	roleHost       role = "host"
)

// node is an entry of cluster.json, or another process of the run.
type node struct {
	Name          string   `json:"name"`
	Region        string   `json:"region"`
	API           string   `json:"api"`
	DataDirectory string   `json:"data_dir"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`

	role    role
	process *os.Process
	// fault is set while the node is killed or paused.
	fault *fault
}

func (n *node) start(logDirectory string) error {
	logFile, err := os.OpenFile(filepath.Join(logDirectory, n.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	n.process = command.Process
	go func() { _ = command.Wait() }()
	return nil
}

func (n *node) isRunning() bool {
	return n.process != nil && n.process.Signal(syscall.Signal(0)) == nil
}

// terminate sends signal and returns once the process has exited.
func (n *node) terminate(signal syscall.Signal) {
	if !n.isRunning() {
		return
	}
	_ = n.process.Signal(signal)
	if waitUntil(10*time.Second, n.checkExited) != nil {
		n.terminate(syscall.SIGKILL)
	}
}

func (n *node) checkExited() error {
	if n.isRunning() {
		return fmt.Errorf("%s is running", n.Name)
	}
	return nil
}

// waitUntil polls check until it returns nil, and returns its last error after timeout.
func waitUntil(timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for delay := 5 * time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(delay)
	}
}

// commandError is a nonzero exit of the binary.
type commandError struct {
	exitCode int
	message  string
}

func (e *commandError) Error() string { return fmt.Sprintf("exit code %d: %s", e.exitCode, e.message) }

func runHoldfast(input string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return output, &commandError{exit.ExitCode(), strings.TrimSpace(stderr.String())}
	}
	return output, err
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
