package dev

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"
)

// stopTimeout is how long a child may ignore SIGTERM before it is killed.
const stopTimeout = 3 * time.Second

// supervisor runs child processes and never restarts one.
type supervisor struct {
	logger   *slog.Logger
	children []child
	// firstExit ends, with the reason as its cause, when any child exits.
	firstExit  context.Context
	reportExit context.CancelCauseFunc
}

type child struct {
	process *os.Process
	exited  chan struct{}
}

func newSupervisor(logger *slog.Logger) *supervisor {
	firstExit, reportExit := context.WithCancelCause(context.Background())
	return &supervisor{logger: logger, firstExit: firstExit, reportExit: reportExit}
}

// startChild appends the child's output to logPath. The calling goroutine must
// stay locked to its thread until stopChildren; see childAttributes.
func (s *supervisor) startChild(name string, arguments []string, logPath string) (pid int, err error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, childAttributes()
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("start %s: %w", name, err)
	}
	started := child{process: command.Process, exited: make(chan struct{})}
	s.children = append(s.children, started)
	go func() {
		defer close(started.exited)
		_ = command.Wait()
		if !command.ProcessState.Success() {
			s.logger.Warn("node exited and will not be restarted", "node", name, "state", command.ProcessState.String(), "log", logPath)
		}
		s.reportExit(fmt.Errorf("%s exited (%s); see %s", name, command.ProcessState, logPath))
	}()
	return command.Process.Pid, nil
}

// stopChildren returns once every child, including a paused one, has exited.
func (s *supervisor) stopChildren() {
	for _, child := range s.children {
		requestExit(child.process)
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, child := range s.children {
		select {
		case <-child.exited:
		case <-ctx.Done():
			_ = child.process.Kill()
			<-child.exited
		}
	}
}
