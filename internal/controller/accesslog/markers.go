package accesslog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	openedName = "opened"
	closedName = "closed"
)

// RunMarkers are two empty files that tell whether the last run saved every event. BeginRun creates openedName, and
// deletes closedName, which CompleteRun creates. A start therefore needs no free space to mark its run as incomplete.
type RunMarkers struct {
	FS        vfs.FS
	Directory string
}

// BeginRun reports whether the previous run ended without CompleteRun. hasGap is valid even with an error.
func (m RunMarkers) BeginRun() (hasGap bool, err error) {
	if m.hasMarker(closedName) {
		err = m.FS.Remove(m.FS.PathJoin(m.Directory, closedName))
	} else {
		hasGap = m.hasMarker(openedName)
	}
	return hasGap, errors.Join(err, m.FS.MkdirAll(m.Directory, 0o700), m.createMarker(openedName))
}

// CompleteRun records that this run has saved or counted every event.
func (m RunMarkers) CompleteRun() error { return m.createMarker(closedName) }

func (m RunMarkers) hasMarker(name string) bool {
	_, err := m.FS.Stat(m.FS.PathJoin(m.Directory, name))
	return err == nil
}

func (m RunMarkers) createMarker(name string) error {
	file, err := m.FS.OpenReadWrite(m.FS.PathJoin(m.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncDirectory(m.FS, m.Directory))
}
