package control

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var testCredentials = &pki.Credentials{ClusterID: "cluster", ID: 7}

func saveTestMemory(t *testing.T) (directory string) {
	directory = t.TempDir()
	memory, err := LoadMemory(directory, testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := memory.AcceptClusterEpoch(&wirev1.ClusterEpoch{Number: 2, Id: []byte("a")}); err != nil {
		t.Fatal(err)
	}
	memory.AcceptConfig(&wirev1.RouterConfig{Index: 10})
	memory.RecordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 9})
	memory.RecordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 8})
	memory.RecordDiskCounter(2, &wirev1.DiskCounter{ControllerId: 1, Counter: 99})
	if err := memory.save(); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestMemorySurvivesARestart(t *testing.T) {
	memory, err := LoadMemory(saveTestMemory(t), testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	if counter := memory.FindDiskCounter(1).GetCounter(); counter != 9 {
		t.Errorf("counter = %d, expected 9", counter)
	}
	if memory.AcceptConfig(&wirev1.RouterConfig{Index: 9}) {
		t.Error("accepted a configuration with a lower index")
	}
	for _, testCase := range []struct {
		number   uint64
		id       string
		accepted bool
	}{{1, "a", false}, {2, "rival", false}, {2, "a", true}, {3, "b", true}} {
		if _, err := memory.AcceptClusterEpoch(&wirev1.ClusterEpoch{Number: testCase.number, Id: []byte(testCase.id)}); (err == nil) != testCase.accepted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestMemoryRefusesForeignAndCorruptState(t *testing.T) {
	directory := saveTestMemory(t)
	if _, err := LoadMemory(directory, &pki.Credentials{ClusterID: "cluster", ID: 8}); err == nil || !strings.Contains(err.Error(), "belongs to router 7") {
		t.Errorf("error = %v, expected the owner's ID", err)
	}
	if err := os.Truncate(filepath.Join(directory, stateFileName), 12); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadMemory(directory, testCredentials); err == nil || !strings.Contains(err.Error(), "corrupt") {
		t.Errorf("error = %v, expected corruption", err)
	}
}
