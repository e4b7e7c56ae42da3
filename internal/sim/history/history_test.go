package history

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func recordFile(t *testing.T, directory, name string, record func(*Recorder)) string {
	t.Helper()
	recorder, err := NewRecorder(directory, name, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	record(recorder)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(directory, name+fileExtension)
}

func TestLoadMergesFiles(t *testing.T) {
	expected := &History{
		FileCount: 2,
		Runs:      []Run{{Scenario: "fire ✓", Scale: 0.05, RequiredChecks: []string{"P1", ""}, Windows: []Window{{"after_fire", time.Second, Forever}}}},
		Connects: []Connect{
			{Start: 3 * time.Second, Latency: 7 * Resolution, Identity: 1 << 31, Cold: true},
			{Start: -time.Second, Code: apierror.NoPath},
		},
		Reads:      []Read{{Index: 1<<64 - 1, Entries: []Entry{{1, 9}, {2, 0}}}, {Start: 1}},
		Ownerships: []Ownership{{LiveChange: -5}},
	}
	directory := t.TempDir()
	recordFile(t, directory, "a", func(recorder *Recorder) {
		Append(recorder, expected.Runs[0])
		Append(recorder, expected.Connects[0])
		Append(recorder, expected.Ownerships[0])
	})
	recordFile(t, filepath.Join(directory, "nested"), "b", func(recorder *Recorder) {
		Append(recorder, expected.Connects[1])
		Append(recorder, expected.Reads[0])
		Append(recorder, expected.Reads[1])
	})
	loaded, err := Load(directory)
	if err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Fatalf("Load = %+v, %v, expected %+v", loaded, err, expected)
	}
}

func TestLoadNeverAcceptsDamageSilently(t *testing.T) {
	directory := t.TempDir()
	recordFile(t, directory, "run", func(recorder *Recorder) { Append(recorder, Run{Scenario: "damage"}) })
	path := recordFile(t, directory, "worker", func(recorder *Recorder) { Append(recorder, Incident{time.Second, "controller crashed"}) })
	intact, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	load := func(content []byte) (*History, error) {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
		return Load(directory)
	}
	for offset := len(fileHeader); offset < len(content); offset++ {
		if loaded, err := load(content[:offset]); err != nil || len(loaded.Truncated) != 1 {
			t.Fatalf("file cut at %d: Load = %+v, %v, expected one truncated file", offset, loaded, err)
		}
		content[offset] ^= 0x15
		if loaded, err := load(content); err == nil && len(loaded.Truncated) == 0 && !reflect.DeepEqual(loaded, intact) {
			t.Fatalf("byte %d changed: Load accepted %+v", offset, loaded)
		}
		content[offset] ^= 0x15
	}
}

// One of 60 workers of the reference scenario records 2,500 connects in a block.
func TestConnectsStaySmall(t *testing.T) {
	const recordCount, byteLimit = 2500, 10
	random := rand.New(rand.NewPCG(1, 1))
	services := rand.NewZipf(random, 1.1, 1, 4999)
	path := recordFile(t, t.TempDir(), "worker", func(recorder *Recorder) {
		for index := range recordCount {
			latency := time.Duration(random.ExpFloat64() * float64(50*time.Millisecond))
			Append(recorder, Connect{
				Start: time.Duration(index)*4*time.Millisecond - latency, Latency: latency, Lag: time.Duration(random.IntN(1_500_000)),
				Identity: ids.Identity(100_000 + random.IntN(5000)), Service: ids.Service(services.Uint64()), Cold: random.IntN(22) == 0,
			})
		}
	})
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	size := float64(info.Size()) / recordCount
	if t.Logf("%.1f bytes for each connect", size); size > byteLimit {
		t.Errorf("a connect takes %.1f bytes, limit=%d", size, byteLimit)
	}
}

// The files are a run with 10 probes, 4 pushed streams and 3 faults, on one machine.
func TestLoadOpensTheThirdVersion(t *testing.T) {
	loaded, err := Load("testdata/v3")
	if err != nil {
		t.Fatal(err)
	}
	if len(loaded.Streams) != 14 || len(loaded.Faults) != 3 || len(loaded.MachineSamples) == 0 || loaded.MachineSamples[0].Busy == 0 {
		t.Errorf("got %d streams, %d faults and machine samples %+v", len(loaded.Streams), len(loaded.Faults), loaded.MachineSamples)
	}
}

// The files are a run of v0.3.0, with 10 probes, 4 pushed streams and 3 faults.
func TestLoadOpensTheSecondVersion(t *testing.T) {
	loaded, err := Load("testdata/v2")
	if err != nil {
		t.Fatal(err)
	}
	if len(loaded.Streams) != 14 || len(loaded.Faults) != 3 || len(loaded.Transfers) == 0 || len(loaded.FinalStates) != 3 {
		t.Errorf("got %d streams, %d faults, %d transfers and %d final states", len(loaded.Streams), len(loaded.Faults), len(loaded.Transfers), len(loaded.FinalStates))
	}
}

// The files are a run of v0.2.0, with 10 probes and 3 faults.
func TestLoadOpensTheFirstVersion(t *testing.T) {
	loaded, err := Load("testdata/v1")
	if err != nil {
		t.Fatal(err)
	}
	if run := loaded.Run(); run.Scenario != "small-fire" || len(run.Controllers) != 3 || run.FileCount != loaded.FileCount || len(run.LatencyGoals) != 0 {
		t.Errorf("run = %+v, with %d files", run, loaded.FileCount)
	}
	if len(loaded.Streams) != 10 || len(loaded.Faults) != 3 || len(loaded.Connects) == 0 || len(loaded.Streams[0].Path) == 0 {
		t.Errorf("got %d faults, %d connects and streams %+v", len(loaded.Faults), len(loaded.Connects), loaded.Streams)
	}
}
