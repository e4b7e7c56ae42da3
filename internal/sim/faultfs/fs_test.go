package faultfs

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type fixture struct {
	*testing.T
	fs        *FS
	directory string
}

func newFixture(t *testing.T) fixture {
	f := fixture{T: t, directory: t.TempDir()}
	var err error
	f.fs, err = New(t.TempDir())
	f.require(err)
	return f
}

func (f fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) write(file vfs.File, content string) {
	_, err := file.Write([]byte(content))
	f.require(err)
}

func (f fixture) createSynced(name, content string) vfs.File {
	file, err := f.fs.Create(f.getPath(name), vfs.WriteCategoryUnspecified)
	f.require(err)
	f.write(file, content)
	f.require(file.Sync())
	return file
}

func (f fixture) syncDirectory() {
	directory, err := f.fs.OpenDir(f.directory)
	f.require(err)
	f.require(errors.Join(directory.Sync(), directory.Close()))
}

func TestPowerOff(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(f fixture, log vfs.File)
		expected map[string]string
	}{
		{"tears the first unsynced append and drops the rest", func(f fixture, log vfs.File) {
			f.write(log, "abcd")
			f.write(log, "efgh")
			f.require(log.Close())
		}, map[string]string{"log": "oldab"}},
		{"keeps synced appends", func(f fixture, log vfs.File) {
			f.write(log, "new")
			f.require(log.SyncData())
		}, map[string]string{"log": "oldnew"}},
		{"keeps a write that another handle synced", func(f fixture, log vfs.File) {
			f.write(log, "new")
			other, err := f.fs.OpenReadWrite(f.getPath("log"), vfs.WriteCategoryUnspecified)
			f.require(err)
			f.require(other.Sync())
		}, map[string]string{"log": "oldnew"}},
		{"restores overwritten bytes", func(f fixture, _ vfs.File) {
			file, err := f.fs.ReuseForWrite(f.getPath("log"), f.getPath("recycled"), vfs.WriteCategoryUnspecified)
			f.require(err)
			f.syncDirectory()
			f.write(file, "XY")
			_, err = file.WriteAt([]byte("12345"), 1)
			f.require(err)
		}, map[string]string{"recycled": "old"}},
		{"drops a file whose directory was not synced", func(f fixture, _ vfs.File) {
			f.createSynced("other", "new")
		}, map[string]string{"log": "old"}},
		{"undoes an unsynced replacement", func(f fixture, _ vfs.File) {
			f.createSynced("temporary", "new")
			f.require(f.fs.Rename(f.getPath("temporary"), f.getPath("log")))
		}, map[string]string{"log": "old"}},
		{"keeps a synced replacement", func(f fixture, _ vfs.File) {
			f.createSynced("temporary", "new")
			f.require(f.fs.Rename(f.getPath("temporary"), f.getPath("log")))
			f.syncDirectory()
		}, map[string]string{"log": "new"}},
		{"undoes an unsynced removal", func(f fixture, _ vfs.File) {
			f.require(f.fs.Remove(f.getPath("log")))
		}, map[string]string{"log": "old"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			log := f.createSynced("log", "old")
			f.syncDirectory()
			testCase.change(f, log)
			f.require(f.fs.PowerOff())
			names, err := f.fs.List(f.directory)
			f.require(err)
			actual := map[string]string{}
			for _, name := range names {
				content, err := os.ReadFile(f.getPath(name))
				f.require(err)
				actual[name] = string(content)
			}
			if !maps.Equal(actual, testCase.expected) {
				t.Errorf("files = %v, expected %v", actual, testCase.expected)
			}
		})
	}
}

func TestConditions(t *testing.T) {
	const delay = 50 * time.Millisecond
	f := newFixture(t)
	log := f.createSynced("log", "")

	f.fs.SetCondition(Condition{Full: true, Delay: delay})
	if _, err := log.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write to a full disk: error = %v, expected ENOSPC", err)
	}
	start := time.Now()
	if f.require(log.Sync()); time.Since(start) < delay {
		t.Errorf("sync took %s, expected at least %s", time.Since(start), delay)
	}

	f.fs.SetCondition(Condition{Stalled: true})
	synced := make(chan error, 1)
	go func() { synced <- log.Sync() }()
	select {
	case err := <-synced:
		t.Fatalf("sync returned %v while the disk was stalled", err)
	case <-time.After(delay):
	}
	f.fs.SetCondition(Condition{})
	f.require(<-synced)
}
