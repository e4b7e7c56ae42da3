package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/pprof"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
)

// profileRequest is what a benchmark writes to a server's standard input.
type profileRequest struct {
	File     string
	Duration time.Duration
}

// newServeCommand runs a controller until its standard
// input closes, so that none outlives a benchmark that crashed.
func newServeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "serve CONFIG",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := nodeconfig.LoadController(arguments[0])
			if err != nil {
				return err
			}
			_, err = controller.Start(controller.Options{Config: config})
			for requests := json.NewDecoder(command.InOrStdin()); err == nil; {
				var request profileRequest
				if err = requests.Decode(&request); err == nil {
					err = writeProfile(request)
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		},
	}
}

func writeProfile(request profileRequest) error {
	file, err := os.Create(request.File)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		time.Sleep(request.Duration)
		pprof.StopCPUProfile()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	heapFile, err := os.Create(request.File + ".heap")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(heapFile), heapFile.Close())
}

// server is a child process on the benchmark's server processors.
type server struct {
	command *exec.Cmd
	input   io.WriteCloser
	logFile string
}

func (b *benchmark) startServer(configFile string) (*server, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return b.startProcess(exec.Command(executable, "bench", "serve", configFile))
}

func (b *benchmark) startProcess(command *exec.Cmd) (*server, error) {
	log, err := os.CreateTemp(b.directory, "server-*.log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	started := &server{command: command, logFile: log.Name()}
	started.command.Stdout, started.command.Stderr = log, log
	if started.input, err = started.command.StdinPipe(); err != nil {
		return nil, err
	}
	return started, StartPinned(b.serverCPUs, started.command.Start)
}

func (s *server) requestProfile(request profileRequest) error {
	return json.NewEncoder(s.input).Encode(request)
}

// stop lets a profile finish first.
func (s *server) stop() {
	_ = s.input.Close()
	_ = s.command.Wait()
}

// readLog returns the end of the server's output, to explain a failure.
func (s *server) readLog() error {
	const maxLength = 2000
	content, err := os.ReadFile(s.logFile)
	return errors.Join(fmt.Errorf("server output: %s", content[max(0, len(content)-maxLength):]), err)
}

// usage sums processor time over servers, and takes the greatest of their memory.
type usage struct {
	cpuTime                time.Duration
	rssBytes, peakRSSBytes uint64
}

func readUsage(servers []*server) (total usage, err error) {
	for _, running := range servers {
		process, err := procfs.NewProc(running.command.Process.Pid)
		if err != nil {
			return usage{}, err
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if err := errors.Join(statErr, statusErr); err != nil {
			return usage{}, err
		}
		if status.VmRSS == 0 {
			return usage{}, errors.Join(errors.New("a server has exited"), running.readLog())
		}
		total.cpuTime += time.Duration(stat.CPUTime() * float64(time.Second))
		total.rssBytes, total.peakRSSBytes = max(total.rssBytes, status.VmRSS), max(total.peakRSSBytes, status.VmHWM, status.VmRSS)
	}
	return total, nil
}
