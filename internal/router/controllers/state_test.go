package controllers

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
	if _, err := state.acceptClusterEpoch(&wirev1.ClusterEpoch{Number: 2, Id: []byte("a")}); err != nil {
		t.Fatal(err)
	}
	state.AcceptConfig(&wirev1.RouterConfig{Index: 10})
	state.recordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 9})
	state.recordDiskCounter(1, &wirev1.DiskCounter{ControllerId: 1, Counter: 8})
	state.recordDiskCounter(2, &wirev1.DiskCounter{ControllerId: 1, Counter: 99})
	saveState(state)
	return directory
}

func saveState(state *StateStore) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	state.SaveChanges(ctx, new(sync.Mutex), slog.Default())
}

func TestSavedRootsYieldToThoseOfANewerEnrollment(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	retired, err := pki.NewRoot(time.Now())
	requireNoError(err)
	current, err := retired.NewSuccessor(time.Now())
	requireNoError(err)
	next, err := current.NewSuccessor(time.Now())
	requireNoError(err)
	issuer, err := current.IssueController(1, "c1", nil, time.Now())
	requireNoError(err)
	credentials, err := issuer.IssueCredentials(pki.RoleRouter, 7, "edge", pki.GenerateKey(), time.Now())
	requireNoError(err)
	for _, testCase := range []struct {
		enrolledIndex   uint64
		saved, expected [][]byte
	}{
		{0, [][]byte{retired.Certificate}, credentials.Roots},
		{0, [][]byte{next.Certificate, current.Certificate}, [][]byte{next.Certificate, current.Certificate}},
		{4, [][]byte{next.Certificate, current.Certificate}, [][]byte{next.Certificate, current.Certificate}},
		{9, [][]byte{current.Certificate, retired.Certificate}, credentials.Roots},
	} {
		credentials.RootsIndex = testCase.enrolledIndex
		directory := t.TempDir()
		state, err := LoadStateStore(directory, credentials)
		requireNoError(err)
		state.AcceptConfig(&wirev1.RouterConfig{Index: 5, Roots: testCase.saved})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		state.SaveChanges(ctx, new(sync.Mutex), slog.New(slog.DiscardHandler))
		state, err = LoadStateStore(directory, credentials)
		requireNoError(err)
		if !slices.EqualFunc(state.Config().Roots, testCase.expected, bytes.Equal) {
			t.Errorf("enrolled_index=%d saved_count=%d: the loaded roots are not the expected ones", testCase.enrolledIndex, len(testCase.saved))
		}
	}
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
		if _, err := state.acceptClusterEpoch(&wirev1.ClusterEpoch{Number: testCase.number, Id: []byte(testCase.id)}); (err == nil) != testCase.accepted {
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

func TestConfigWithoutAddressKeepsTheKnownOne(t *testing.T) {
	state := newWorld(t).pool.StateStore
	for _, address := range []string{"transit:1", ""} {
		state.AcceptConfig(&wirev1.RouterConfig{Peers: []*wirev1.LinkPeer{{Id: 5, Dial: true, Address: address}}})
	}
	if address := state.Config().Peers[0].Address; address != "transit:1" {
		t.Errorf("address=%q, expected the known one", address)
	}
}
