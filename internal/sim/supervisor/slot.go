package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const (
	exitTimeout = 60 * time.Second
	// maxPendingNotices bounds the backlog of a child that does not read. Nothing
	// is dropped: a full queue delays the supervisor.
	maxPendingNotices = 1 << 12
)

// slot is one planned process across its restarts.
type slot struct {
	plan.Process
	supervisor *supervisor
	index      int
	logPath    string
	// ready and done close at the first such report.
	ready, done         chan struct{}
	markReady, markDone func()

	// mutex is a leaf in the lock order.
	mutex sync.Mutex
	// current is nil while the process is down.
	current *child
	// sent has the notices that a restarted child must see again.
	sent                  []process.Notice
	startCount, bootCount int
	// outageStarts has the starts of outages that the child has not yet undergone.
	outageStarts []time.Duration
	// fenced means that a forced recovery has left this controller out.
	fenced bool
	// lastSample is the child's latest.
	lastSample process.Sample
}

// child is one start of a process.
type child struct {
	command *exec.Cmd
	notices chan process.Notice
	exited  chan struct{}
	// exitErr is set when exited closes.
	exitErr error

	// pauseMutex guards pauseCount, and is a leaf in the lock order.
	pauseMutex sync.Mutex
	pauseCount int
}

func newSlot(s *supervisor, index int) *slot {
	planned := s.Layout.Processes[index]
	result := &slot{
		Process: planned, supervisor: s, index: index, logPath: filepath.Join(s.Spec.LogDirectory(), planned.Name+".log"),
		ready: make(chan struct{}), done: make(chan struct{}),
	}
	result.markReady = sync.OnceFunc(func() { close(result.ready) })
	result.markDone = sync.OnceFunc(func() { close(result.done) })
	return result
}

// listRuntimeSettings returns the child's environment for the Go runtime. A
// controller keeps the default collector, so that its memory use is the product's.
func (s *slot) listRuntimeSettings() []string {
	available, processCount := runtime.GOMAXPROCS(0), len(s.supervisor.slots)
	if processors := s.supervisor.processors[s.ProcessGroup]; processors != nil {
		available = len(processors)
	}
	limitProcessors := func(count int) string {
		return fmt.Sprintf("GOMAXPROCS=%d", min(count, available, plan.ControllerCores))
	}
	switch {
	case s.Role == scenario.Controller:
		return []string{limitProcessors(plan.ControllerCores)}
	case s.supervisor.isDistributed():
		// Its few processes are busy, and have memory to spare.
		return []string{limitProcessors(max(4, 2*available/processCount+1)), "GOGC=" + cmp.Or(os.Getenv("GOGC"), "300")}
	default:
		// Processes of all roles share the machine, and their bursts rarely coincide.
		return []string{limitProcessors(max(4, 4*available/processCount)), "GOGC=" + cmp.Or(os.Getenv("GOGC"), "200")}
	}
}

func (s *slot) startChild() error {
	log, err := os.OpenFile(s.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	reports, reportWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reportWriter.Close()

	arguments := s.supervisor.options.ChildCommand
	command := exec.Command(arguments[0], append(arguments[1:len(arguments):len(arguments)], s.Name)...)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{reportWriter}
	command.Env = append(os.Environ(), s.listRuntimeSettings()...)
	command.SysProcAttr = newChildAttributes()
	input, err := command.StdinPipe()
	if err == nil {
		err = startOnProcessors(command, s.supervisor.processors[s.ProcessGroup])
	}
	if err != nil {
		return errors.Join(fmt.Errorf("start process %s: %w", s.Name, err), reports.Close())
	}

	started := &child{command: command, notices: make(chan process.Notice, maxPendingNotices), exited: make(chan struct{})}
	s.mutex.Lock()
	assignment := process.Assignment{Spec: s.supervisor.Spec, ProcessIndex: s.index, StartCount: s.startCount, BootCount: s.bootCount, Notices: s.sent}
	s.startCount++
	s.current = started
	s.mutex.Unlock()
	go started.writeNotices(input, assignment)
	go s.watchChild(started, reports)
	return nil
}

// writeNotices ignores errors, because watchChild reports the child's exit.
func (c *child) writeNotices(input io.WriteCloser, assignment process.Assignment) {
	defer input.Close()
	encoder := json.NewEncoder(input)
	_ = encoder.Encode(assignment)
	for notice := range c.notices {
		_ = encoder.Encode(notice)
	}
}

func (s *slot) watchChild(watched *child, reports io.ReadCloser) {
	for decoder := json.NewDecoder(reports); ; {
		var report process.Report
		if decoder.Decode(&report) != nil {
			break
		}
		s.handleReport(report)
	}
	_ = reports.Close()
	watched.exitErr = watched.command.Wait()
	defer close(watched.exited)
	if s.detachChild(watched) == nil || s.isExitExpected() {
		return
	}
	failure := fmt.Errorf("process %s exited unexpectedly (%v): see %s", s.Name, watched.command.ProcessState, s.logPath)
	if s.Role == scenario.Controller && s.supervisor.Now() > 0 {
		// The rest of the run still shows how the others cope.
		s.supervisor.recordIncident("%v", failure)
	} else {
		s.supervisor.abort(failure)
	}
}

func (s *slot) handleReport(report process.Report) {
	switch {
	case report.Ready:
		s.markReady()
	case report.Done:
		s.markDone()
	case report.Measurement != nil:
		s.supervisor.measurements.addScores(*report.Measurement)
	case report.Sample != nil:
		s.recordSample(*report.Sample)
	case report.Progress != nil:
		s.supervisor.narrator.addProgress(*report.Progress)
	}
}

func (s *slot) isFenced() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fenced
}

func (s *slot) isExitExpected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fenced || len(s.outageStarts) > 0 && s.supervisor.Now() >= s.outageStarts[0]-clockTolerance
}

// detachChild ends the input of the running child, and returns it. If only is
// set, any other child is left alone.
func (s *slot) detachChild(only *child) *child {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	detached := s.current
	if detached == nil || only != nil && only != detached {
		return nil
	}
	s.current = nil
	close(detached.notices)
	return detached
}

// sendNotice reports whether a child is running.
func (s *slot) sendNotice(notice process.Notice) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if notice.Measure == nil {
		s.sent = append(s.sent, notice)
	}
	if s.current != nil {
		s.current.notices <- notice
	}
	return s.current != nil
}

func (s *slot) getChild() *child {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// sendSignal ignores a child that has exited.
func (c *child) sendSignal(signal syscall.Signal) {
	if c != nil {
		_ = c.command.Process.Signal(signal)
	}
}

// waitForExit kills the child after timeout.
func (c *child) waitForExit(timeout time.Duration) error {
	timer := time.AfterFunc(timeout, func() { c.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-c.exited
	return c.exitErr
}

func (s *slot) stopChild() error {
	stopped := s.detachChild(nil)
	if stopped == nil {
		return nil
	}
	stopped.sendSignal(syscall.SIGCONT)
	if err := stopped.waitForExit(exitTimeout); err != nil {
		return fmt.Errorf("process %s: %w: see %s", s.Name, err, s.logPath)
	}
	return nil
}
