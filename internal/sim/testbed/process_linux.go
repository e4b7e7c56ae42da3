package testbed

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

const logTailBytes = 1500

// Process is a program that runs until its testbed closes.
type Process struct {
	Name string

	command  *exec.Cmd
	logFile  string
	killOnce sync.Once
}

// Usage is what a process has consumed since it started.
type Usage struct {
	CPUSeconds   float64
	PeakRSSBytes uint64
}

// Start runs a program in the namespace, with its output in a log file.
func (n *Namespace) Start(name, executable string, arguments ...string) (*Process, error) {
	process := &Process{Name: name, logFile: filepath.Join(n.testbed.Directory, name+".log")}
	log, err := os.Create(process.logFile)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	process.command = n.newCommand(context.Background(), executable, arguments)
	process.command.Stdout = log
	process.command.Stderr = log
	if err := n.Enter(process.command.Start); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	n.testbed.Processes = append(n.testbed.Processes, process)
	n.testbed.AddCleanup(process.Kill)
	return process, nil
}

// Run runs a program in the namespace to its end, and returns its standard output.
func (n *Namespace) Run(ctx context.Context, executable string, arguments ...string) (string, error) {
	var output, errorOutput bytes.Buffer
	command := n.newCommand(ctx, executable, arguments)
	command.Stdout = &output
	command.Stderr = &errorOutput
	if err := n.Enter(command.Run); err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &errorOutput)
	}
	return strings.TrimSpace(output.String()), nil
}

func (n *Namespace) newCommand(ctx context.Context, executable string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir = n.testbed.Directory
	// The environment is empty but for these, so that no proxy setting or identity file leaks in.
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + n.testbed.Directory}, n.testbed.Environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Kill ends the process and waits for it. It may be called again.
func (p *Process) Kill() {
	p.killOnce.Do(func() {
		_ = p.command.Process.Kill()
		_ = p.command.Wait()
	})
}

// Pause stops the process for good. Its sockets stay open, and answer nothing.
func (p *Process) Pause() { _ = p.command.Process.Signal(syscall.SIGSTOP) }

// ReadUsage fails once the process has exited.
func (p *Process) ReadUsage() (Usage, error) {
	entry, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	if stat.State == "Z" {
		return Usage{}, fmt.Errorf("process=%q has exited: %s", p.Name, p.readLogTail())
	}
	status, err := entry.NewStatus()
	return Usage{CPUSeconds: stat.CPUTime(), PeakRSSBytes: status.VmHWM}, err
}

// ReadLog returns what the process has written so far.
func (p *Process) ReadLog() ([]byte, error) { return os.ReadFile(p.logFile) }

func (p *Process) readLogTail() []byte {
	log, _ := p.ReadLog()
	return log[max(0, len(log)-logTailBytes):]
}
