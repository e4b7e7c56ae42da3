package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"
)

// Only Windows refuses to replace an open file, so `make test-wine` runs these tests too.

// createTestPath returns a path in an empty directory. It removes the files itself, because os.RemoveAll fails under Wine 8.
func createTestPath(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		for _, path := range append(paths, directory) {
			requireNoError(t, os.Remove(path))
		}
	})
	return filepath.Join(directory, "identity")
}

func TestWriteWaitsForReaderOfOpenFile(t *testing.T) {
	path := createTestPath(t)
	requireNoError(t, Write(path, []byte("old"), Private))
	reader, err := os.Open(path)
	requireNoError(t, err)
	time.AfterFunc(50*time.Millisecond, func() { reader.Close() })
	requireNoError(t, Write(path, []byte("new"), Private))
	if content, err := Read(path); string(content) != "new" {
		t.Errorf("content=%q error=%v, expected new", content, err)
	}
}

func TestCompanionKeepsNewContentBesideOpenFile(t *testing.T) {
	primary := createTestPath(t)
	path := primary + ".oidc"
	requireNoError(t, Write(primary, nil, Private))
	replace := func(expected string) {
		t.Helper()
		requireNoError(t, WriteCompanion(path, primary, []byte(expected)))
		if content, err := ReadCompanion(path); string(content) != expected {
			t.Errorf("content=%q error=%v, expected %q", content, err, expected)
		}
	}
	replace("first")
	reader, err := os.Open(path)
	requireNoError(t, err)
	replace("second")
	replace("third")
	reader.Close()
	replace("fourth")
	if content, err := os.ReadFile(path); string(content) != "fourth" {
		t.Errorf("after the reader's close: content=%q error=%v, expected the file itself to be replaced", content, err)
	}
	requireNoError(t, os.WriteFile(path+pendingSuffix, []byte("fifth"), Private))
	requireNoError(t, RemoveCompanion(path))
	if content, err := ReadCompanion(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after the removal: content=%q error=%v", content, err)
	}
}

func TestReaderOfOpenFileSeesEveryReplacementInOrder(t *testing.T) {
	const lastValue = 30
	primary := createTestPath(t)
	path := primary + ".state"
	requireNoError(t, errors.Join(Write(primary, nil, Private), WriteCompanion(path, primary, []byte("0"))))
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for value := 1; value <= lastValue; value++ {
			if err := WriteCompanion(path, primary, []byte(strconv.Itoa(value))); err != nil {
				t.Error(err)
			}
		}
	})
	for previous := 0; previous < lastValue && !t.Failed(); time.Sleep(time.Millisecond) {
		content, err := ReadCompanion(path)
		value, parseError := strconv.Atoi(string(content))
		if err != nil || parseError != nil || value < previous {
			t.Errorf("content=%q error=%v, expected at least %d", content, err, previous)
		}
		previous = value
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
