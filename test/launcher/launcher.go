// Package launcher builds the holdfast executable and runs processes for tests. It checks no promise.
package launcher

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/test/poll"
)

const (
	// CommandTimeout bounds a command that is expected to exit by itself.
	CommandTimeout = time.Minute
	exitTimeout    = 10 * time.Second
	// stopTimeout bounds the wait for the effect of SIGSTOP.
	stopTimeout = 2 * time.Second
)

// PrepareBinary returns the value of HOLDFAST_BINARY, or else builds the executable from source. It is for TestMain, and panics on failure.
func PrepareBinary() (path string, cleanup func()) {
	if path = os.Getenv("HOLDFAST_BINARY"); path != "" {
		return path, func() {}
	}
	directory, err := os.MkdirTemp("", "holdfast-binary-")
	if err != nil {
		panic(err)
	}
	path, cleanup = filepath.Join(directory, "holdfast"), func() { _ = os.RemoveAll(directory) }
	if output, err := exec.Command("go", "build", "-o", path, "github.com/wirrin-logistics/holdfast/cmd/holdfast").CombinedOutput(); err != nil {
		cleanup()
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	return path, cleanup
}

// Result is the outcome of RunCommand.
type Result struct {
	// ExitCode is -1 if the process did not start or was killed.
	ExitCode       int
	Stdout, Stderr string
	Duration       time.Duration
}

// RunCommand runs the executable at path for at most CommandTimeout. The error is that of exec.Cmd.Run.
func RunCommand(ctx context.Context, path, stdin string, arguments ...string) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, CommandTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	startTime := time.Now()
	err := command.Run()
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String(), time.Since(startTime)}, err
}

// Process is a background process.
type Process struct {
	handle         *os.Process
	wasInterrupted atomic.Bool
}

// StartProcess runs command, and appends its output to logPath. The caller must end the process.
func StartProcess(logPath string, command ...string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	started := exec.Command(command[0], command[1:]...)
	started.Stdout, started.Stderr = logFile, logFile
	if err := started.Start(); err != nil {
		return nil, err
	}
	go func() { _ = started.Wait() }()
	return &Process{handle: started.Process}, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.handle.Pid }

// Signal fails if the process has exited. With SIGSTOP it returns once the process has stopped.
func (p *Process) Signal(signal syscall.Signal) error {
	if signal != syscall.SIGCONT {
		p.wasInterrupted.Store(true)
	}
	err := p.handle.Signal(signal)
	if err == nil && signal == syscall.SIGSTOP {
		// The process goes on working until one of its threads is scheduled to take the signal.
		_ = poll.Schedule{Timeout: stopTimeout, Interval: time.Millisecond}.WaitUntil(p.checkStopped)
	}
	return err
}

// checkStopped returns nil once a thread has stopped, which stops the others too, or if /proc shows no live thread.
func (p *Process) checkStopped() (err error) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.PID()))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		// The state follows the name of the command, which is in parentheses.
		switch state, _, _ := strings.Cut(strings.TrimSpace(string(content[bytes.LastIndexByte(content, ')')+1:])), " "); state {
		case "T", "t":
			return nil
		case "", "Z":
		default:
			err = fmt.Errorf("process_id=%d has state=%s", p.PID(), state)
		}
	}
	return err
}

// WasInterrupted reports whether the test has sent any signal but SIGCONT.
func (p *Process) WasInterrupted() bool { return p.wasInterrupted.Load() }

// Pause sends SIGSTOP.
func (p *Process) Pause() { _ = p.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { _ = p.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL, and waits for the exit.
func (p *Process) Kill() {
	_ = p.Signal(syscall.SIGKILL)
	p.WaitForExit()
}

// Stop sends SIGTERM, and SIGKILL if that has no effect within exitTimeout.
func (p *Process) Stop() {
	_ = p.Signal(syscall.SIGTERM)
	p.Resume()
	if !p.WaitForExit() {
		p.Kill()
	}
}

// IsRunning is also true for a paused process.
func (p *Process) IsRunning() bool { return p.handle.Signal(syscall.Signal(0)) == nil }

// CheckExited returns an error while the process runs.
func (p *Process) CheckExited() error {
	if p.IsRunning() {
		return fmt.Errorf("the process with pid=%d is running", p.PID())
	}
	return nil
}

// WaitForExit reports whether the process exits within exitTimeout.
func (p *Process) WaitForExit() bool {
	return poll.Schedule{Timeout: exitTimeout, Interval: 5 * time.Millisecond}.WaitUntil(p.CheckExited) == nil
}
