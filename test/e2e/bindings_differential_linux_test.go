package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	scenarioSeed    = 7
	scenarioTimeout = 40 * time.Second
)

// scenarioEnd is what a binding does at the end of a scenario. A socket always gives EOF.
type scenarioEnd int

const (
	endsWithEOF scenarioEnd = iota
	endsWithReset
	// endsWithReportedReset also says on stderr that the connection was not closed.
	endsWithReportedReset
)

// scenarioOutcome is what a scenario's peer has received, and how its program has ended.
type scenarioOutcome struct {
	data              []byte
	readError         error
	exitState, stderr string
}

func formatScenarioRecords() (records []byte) {
	for index := range 20_000 {
		records = fmt.Appendf(records, "%d %d\n", scenarioSeed, index)
	}
	return records
}

// sendInPieces pauses in the middle of lines.
func sendInPieces(conn net.Conn, data []byte) error {
	random := rand.New(rand.NewPCG(scenarioSeed, 0))
	for len(data) > 0 {
		count, err := conn.Write(data[:min(len(data), 1+random.IntN(3000))])
		if err != nil {
			return err
		}
		data = data[count:]
		time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
	}
	return conn.(interface{ CloseWrite() error }).CloseWrite()
}

func runBindingScenario(t *testing.T, listener net.Listener, command []string, scenario, target string) (outcome scenarioOutcome) {
	program := newProgram(t, slices.Concat(command, []string{scenario, strconv.Itoa(scenarioSeed), target})...)
	var stderr bytes.Buffer
	// A forked child would keep stderr open, so the timeout kills the process group.
	program.Stderr, program.SysProcAttr = &stderr, &syscall.SysProcAttr{Setpgid: true}
	requireNoError(t, program.Start())
	deadline := time.Now().Add(scenarioTimeout)
	defer time.AfterFunc(scenarioTimeout, func() { _ = syscall.Kill(-program.Process.Pid, syscall.SIGKILL) }).Stop()
	defer func() {
		_ = program.Wait()
		outcome.exitState, outcome.stderr = program.ProcessState.String(), stderr.String()
	}()
	requireNoError(t, listener.(interface{ SetDeadline(time.Time) error }).SetDeadline(deadline))
	conn, err := listener.Accept()
	if err != nil {
		return scenarioOutcome{readError: err}
	}
	defer conn.Close()
	requireNoError(t, conn.SetDeadline(deadline))
	if strings.HasPrefix(scenario, "echo_") {
		err = sendInPieces(conn, formatScenarioRecords())
	} else {
		// The records exceed the window, so a program that does not wait for their delivery has ended by now.
		time.Sleep(200 * time.Millisecond)
	}
	data, readError := io.ReadAll(conn)
	return scenarioOutcome{data: data, readError: errors.Join(err, readError)}
}

// listenForScenarios returns the listener of the scenarios' service, and the identity file that may dial it.
func listenForScenarios(t *testing.T) (listener net.Listener, identityPath string) {
	c := startDevCluster(t)
	server, err := sdk.Open(t.Context(), c.resolveIdentity("server"))
	requireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	listener, err = server.Listen(t.Context(), "wms")
	requireNoError(t, err)
	return listener, c.resolveIdentity("scanner")
}

func installPythonScenarios(t *testing.T) []string {
	return append(installPython(t), "-W", "ignore::DeprecationWarning", resolveSource(t, "testdata/bindings/run_scenario.py"))
}

func installJavaScenarios(t *testing.T) []string {
	java, classes := installJava(t), t.TempDir()
	classPath := &java[len(java)-1]
	requireCommand(t, "javac", "-cp", *classPath, "-d", classes, "testdata/bindings/RunScenario.java")
	*classPath += ":" + classes
	return append(java, "RunScenario")
}

// compareWithSocket runs each scenario of command over TCP and over the binding.
func compareWithSocket(t *testing.T, command []string, scenarios map[string]scenarioEnd) {
	listener, identityPath := listenForScenarios(t)
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer socketListener.Close()
	for scenario, end := range scenarios {
		t.Run(scenario, func(t *testing.T) {
			expected := runBindingScenario(t, socketListener, command, scenario, strconv.Itoa(socketListener.Addr().(*net.TCPAddr).Port))
			if expected.readError != nil || !bytes.Equal(expected.data, formatScenarioRecords()) {
				t.Fatalf("a socket gave size=%d error=%v, expected every record and EOF\n%s", len(expected.data), expected.readError, expected.stderr)
			}
			actual := runBindingScenario(t, listener, command, scenario, identityPath)
			if !bytes.Equal(actual.data, expected.data) || actual.exitState != expected.exitState {
				t.Errorf("seed=%d gave size=%d and %q, and a socket size=%d and %q", scenarioSeed, len(actual.data), actual.exitState, len(expected.data), expected.exitState)
			}
			if end == endsWithEOF && actual.readError != nil || end != endsWithEOF && !errors.Is(actual.readError, sdk.ErrReset) {
				t.Errorf("the peer read error=%v, expected is_reset=%t", actual.readError, end != endsWithEOF)
			}
			if isReported := strings.Contains(actual.stderr, "was not closed"); isReported != (end == endsWithReportedReset) {
				t.Errorf("is_reported=%t, expected the opposite", isReported)
			}
			if t.Failed() || actual.stderr != "" && expected.stderr == "" && end == endsWithEOF {
				t.Errorf("stderr:\n%s", actual.stderr)
			}
		})
	}
}

func TestBindingForPythonMatchesSocket(t *testing.T) {
	requirePackages(t)
	compareWithSocket(t, installPythonScenarios(t), map[string]scenarioEnd{
		"echo_recv_with_signals":                    endsWithEOF,
		"echo_readline_with_signals":                endsWithEOF,
		"echo_readline_with_timeouts":               endsWithEOF,
		"refuse_text_after_timeout":                 endsWithEOF,
		"send_with_signals":                         endsWithEOF,
		"flush_with_signals":                        endsWithEOF,
		"stop_reader_by_shutdown":                   endsWithEOF,
		"refuse_pickle":                             endsWithEOF,
		"close_in_forked_worker":                    endsWithEOF,
		"close_before_os_exit":                      endsWithEOF,
		"close_before_exec":                         endsWithEOF,
		"continue_after_exec_of_text_file":          endsWithEOF,
		"close_before_interrupt":                    endsWithEOF,
		"fork_in_mid_stream":                        endsWithEOF,
		"write_in_atexit":                           endsWithEOF,
		"close_client_with_unflushed_file":          endsWithEOF,
		"close_client_with_file_of_worker":          endsWithEOF,
		"write_in_finalizer":                        endsWithEOF,
		"return_with_text_in_wrapper":               endsWithEOF,
		"exit_after_close_before_files":             endsWithEOF,
		"exit_in_client_after_close_before_files":   endsWithEOF,
		"collect_after_close_before_reader":         endsWithEOF,
		"collect_after_close_before_writer":         endsWithEOF,
		"return_after_close_beside_idle_pool":       endsWithEOF,
		"return_with_wrapper_beside_daemon":         endsWithEOF,
		"write_to_wrapper_in_atexit_beside_daemon":  endsWithEOF,
		"exit_after_close_before_wrapper":           endsWithEOF,
		"exit_in_client_after_close_before_wrapper": endsWithEOF,
		"close_client_with_text_in_wrapper":         endsWithEOF,
		"flush_after_close":                         endsWithEOF,
		"flush_wrapper_before_os_exit":              endsWithEOF,
		"collect_unflushed_file":                    endsWithEOF,
		"collect_unflushed_wrapper":                 endsWithEOF,
		"collect_unflushed_wrapper_of_raw_file":     endsWithEOF,
		"return_with_local_file":                    endsWithEOF,
		"return_with_local_wrapper":                 endsWithEOF,
		"delete_local_file":                         endsWithEOF,
		"exit_with_local_file":                      endsWithReportedReset,
		"crash_in_thread_with_local_wrapper":        endsWithReportedReset,
		"raise_after_late_write_to_wrapper":         endsWithReset,
		"exit_after_write_that_follows_close":       endsWithReportedReset,
		"exit_during_join_of_threads":               endsWithReportedReset,
		"close_generator_in_with":                   endsWithReportedReset,
		"raise_in_with":                             endsWithReset,
		"raise_uncaught":                            endsWithReportedReset,
		"exit_in_signal_handler":                    endsWithReportedReset,
		"crash_in_thread":                           endsWithReportedReset,
		"exit_beside_daemon_writer":                 endsWithReportedReset,
	})
}

func TestBindingForPythonTellsFinishedFileFromAbandonedFile(t *testing.T) {
	requirePackages(t)
	compareWithSocket(t, installPythonScenarios(t), map[string]scenarioEnd{
		"delete_file_after_write_by_callee":                endsWithEOF,
		"pass_temporary_file_to_callee":                    endsWithEOF,
		"pass_temporary_file_to_thread":                    endsWithEOF,
		"suppress_exception_of_callee_with_temporary_file": endsWithReportedReset,
		"catch_exception_of_callee_with_temporary_file":    endsWithReportedReset,
		"crash_in_pool_with_local_file":                    endsWithReportedReset,
		"raise_after_late_write_to_text_buffer":            endsWithReset,
	})
}

func TestBindingForJavaMatchesSocket(t *testing.T) {
	requirePackages(t)
	compareWithSocket(t, installJavaScenarios(t), map[string]scenarioEnd{
		"echo_when_available":          endsWithEOF,
		"stop_reader_by_shutdown":      endsWithEOF,
		"finish_in_shutdown_hook":      endsWithEOF,
		"return_without_close":         endsWithEOF,
		"raise_uncaught":               endsWithReportedReset,
		"return_before_exit_of_worker": endsWithEOF,
		"raise_before_exit_of_worker":  endsWithReportedReset,
		// The JVM tells only a thread's own handler of its exception, and forgets that handler when the thread ends.
		"replace_handler_after_writes":   endsWithEOF,
		"replace_handler_between_writes": endsWithReportedReset,
		"terminate_in_mid_stream":        endsWithReportedReset,
	})
}

func TestBindingKnownIssueExceptionGivesEOFToUnfinishedStream(t *testing.T) {
	requirePackages(t)
	listener, identityPath := listenForScenarios(t)
	for scenario, install := range map[string]func(*testing.T) []string{
		"raise_in_builtin_with_temporary_file": installPythonScenarios,
		"replace_handler_in_mid_stream":        installJavaScenarios,
	} {
		t.Run(scenario, func(t *testing.T) {
			outcome := runBindingScenario(t, listener, install(t), scenario, identityPath)
			if outcome.readError != nil || len(outcome.data) == 0 || len(outcome.data) == len(formatScenarioRecords()) {
				t.Fatalf("the known issue no longer shows: size=%d error=%v\n%s", len(outcome.data), outcome.readError, outcome.stderr)
			}
			t.Skip("expected failure: the peer reads a part of the stream and EOF, as from a socket")
		})
	}
}

func TestBindingForCMatchesSocket(t *testing.T) {
	requirePackages(t)
	compareWithSocket(t, []string{compileC(t, "testdata/bindings/run_scenario.c")}, map[string]scenarioEnd{
		"echo_with_signals":         endsWithEOF,
		"wait_for_blocked_signals":  endsWithEOF,
		"handle_signal_during_read": endsWithEOF,
		"fork_in_mid_stream":        endsWithEOF,
		"write_in_atexit":           endsWithEOF,
		"cancel_shutdown":           endsWithEOF,
		"exit_in_mid_stream":        endsWithReportedReset,
	})
}
