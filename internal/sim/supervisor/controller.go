package supervisor

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// clockTolerance covers the difference between a child's run clock and its supervisor's.
	clockTolerance = 10 * time.Millisecond
	// powerOffTimeout bounds the time that a controller takes to drop its unsynced writes.
	powerOffTimeout = 5 * time.Second
	recoverTimeout  = time.Minute
)

// scheduleEpisode carries out the part of an episode that acts on a
// controller's process or data directory from outside.
func (s *slot) scheduleEpisode(ctx context.Context, episode timeline.Episode) {
	action, included := episode.Fault.Action, episode.Includes(s.Nodes[0])
	s.mutex.Lock()
	if included && episode.EndsProcess() {
		s.outageStarts = append(s.outageStarts, episode.Fault.At)
	}
	s.fenced = s.fenced || action == scenario.Recover && !included
	s.mutex.Unlock()
	if !included {
		return
	}
	s.supervisor.tasks.Go(func() {
		if !s.supervisor.SleepUntil(ctx, episode.Fault.At) {
			return
		}
		if err := s.runEpisode(ctx, &episode); err != nil {
			s.supervisor.recordIncident("%s %s: %v", action, s.Name, err)
		}
	})
}

func (s *slot) runEpisode(ctx context.Context, episode *timeline.Episode) error {
	running := s.getChild()
	switch episode.Fault.Action {
	case scenario.Kill, scenario.PowerOff:
		return s.runOutage(ctx, running, episode)
	case scenario.Pause:
		resume := running.pause()
		defer resume()
		s.supervisor.SleepUntil(ctx, episode.End)
	case scenario.Backup:
		// Stopping the process makes the copy a crash-consistent snapshot.
		resume := running.pause()
		defer resume()
		return replaceDirectory(s.getBackupDirectory(), s.supervisor.GetDataDirectory(s.Nodes[0]))
	case scenario.Recover:
		if episode.Nodes[0] == s.Nodes[0] {
			return s.recoverCluster(ctx, episode)
		}
	}
	return nil
}

func (s *slot) runOutage(ctx context.Context, running *child, episode *timeline.Episode) error {
	isPowerOff := episode.Fault.Action == scenario.PowerOff
	if running != nil {
		// On a power-off the child kills itself, once its disk has dropped the unsynced writes.
		timeout := time.Duration(0)
		if isPowerOff {
			timeout = powerOffTimeout
		}
		_ = running.waitForExit(timeout)
		if state := running.command.ProcessState; state.Exited() && !s.isFenced() {
			s.supervisor.recordIncident("process %s ended with %v, expected a kill: see %s", s.Name, state, s.logPath)
		}
	}
	if !s.supervisor.SleepUntil(ctx, episode.End) {
		return nil
	}
	directory := s.supervisor.GetDataDirectory(s.Nodes[0])
	var err error
	switch episode.Disk {
	case scenario.DiskEmpty:
		err = os.RemoveAll(directory)
	case scenario.DiskBackup:
		err = replaceDirectory(directory, s.getBackupDirectory())
	}
	if err != nil {
		return fmt.Errorf("prepare disk %s: %w", episode.Disk, err)
	}
	s.mutex.Lock()
	s.outageStarts = s.outageStarts[1:]
	if isPowerOff {
		s.bootCount++
	}
	s.mutex.Unlock()
	return s.startChild()
}

func (s *slot) getBackupDirectory() string {
	return s.supervisor.GetDataDirectory(s.Nodes[0]) + ".backup"
}

// replaceDirectory makes destination a copy of the regular files under source.
// os.CopyFS would refuse the controller's socket.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return fmt.Errorf("copy %s: %w", source, err)
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(destination, path), content, 0o600)
	})
}

// recoverCluster does what `holdfast cluster recover` does on this controller's host.
func (s *slot) recoverCluster(ctx context.Context, episode *timeline.Episode) error {
	request := &apiv1.RecoverRequest{}
	for _, survivor := range episode.Nodes {
		request.Survivors = append(request.Survivors, s.supervisor.Plan.Nodes[survivor].Name)
	}
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	_, err := apiclient.Recover(ctx, s.supervisor.GetDataDirectory(s.Nodes[0]), request)
	record := s.supervisor.describeEpisode(history.FaultRecover, episode)
	record.End = s.supervisor.Now()
	history.Append(s.supervisor.recorder, record)
	return err
}
