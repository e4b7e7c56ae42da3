package controllers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var testCredentials = &pki.Credentials{ClusterID: "cluster", ID: 7}

func saveTestState(t *testing.T) (directory string) {
	directory = t.TempDir()
	state, err := LoadStateStore(directory, testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := state.AcceptClusterEpoch(&wirev1.ClusterEpoch{Number: 2, Id: []byte("a")}); err != nil {
		t.Fatal(err)
	}
	state.AcceptConfig(&wirev1.RouterConfig{Index: 10})
	state.RecordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 9})
	state.RecordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 8})
	state.RecordDiskCounter(2, &wirev1.DiskCounter{ControllerId: 1, Counter: 99})
	if err := state.save(); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestStateSurvivesARestart(t *testing.T) {
	state, err := LoadStateStore(saveTestState(t), testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	if counter := state.FindDiskCounter(1).GetCounter(); counter != 9 {
		t.Errorf("counter = %d, expected 9", counter)
	}
	if state.AcceptConfig(&wirev1.RouterConfig{Index: 9}) {
		t.Error("accepted a configuration with a lower index")
	}
	for _, testCase := range []struct {
		number   uint64
		id       string
		accepted bool
	}{{1, "a", false}, {2, "rival", false}, {2, "a", true}, {3, "b", true}} {
		if _, err := state.AcceptClusterEpoch(&wirev1.ClusterEpoch{Number: testCase.number, Id: []byte(testCase.id)}); (err == nil) != testCase.accepted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestStateRefusesForeignAndCorruptState(t *testing.T) {
	directory := saveTestState(t)
	if _, err := LoadStateStore(directory, &pki.Credentials{ClusterID: "cluster", ID: 8}); err == nil || !strings.Contains(err.Error(), "belongs to router 7") {
		t.Errorf("error = %v, expected the owner's ID", err)
	}
	if err := os.Truncate(filepath.Join(directory, stateFileName), 12); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadStateStore(directory, testCredentials); err == nil || !strings.Contains(err.Error(), "corrupt") {
		t.Errorf("error = %v, expected corruption", err)
	}
}
