package pki

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func renewAfter(controller, device *Credentials, delay time.Duration) *Credentials {
	return must(controller.IssueCredentials(device.Role, device.ID, device.Name, device.Key, issueTime.Add(delay)))
}

func TestSaverRetriesUntilSaved(t *testing.T) {
	_, controller, device := createCluster()
	renewed := renewAfter(controller, device, time.Hour)
	directory := filepath.Join(t.TempDir(), "absent")
	path := filepath.Join(directory, "device.pem")
	synctest.Test(t, func(t *testing.T) {
		saver := NewSaver(path, device, slog.New(slog.DiscardHandler))
		defer saver.Close()
		saver.Save(renewed)
		time.Sleep(time.Minute)
		synctest.Wait()
		if err := os.Mkdir(directory, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * saveRetryInterval)
		synctest.Wait()
		if !equalDER(must(LoadCredentials(path)).Chain, renewed.Chain) {
			t.Error("the file lacks the renewed certificate")
		}
	})
}

func TestSaverKeepsChangesOfOtherProcesses(t *testing.T) {
	_, controller, device := createCluster()
	older, newer := renewAfter(controller, device, time.Hour), renewAfter(controller, device, 2*time.Hour)
	moved := *device
	moved.Controllers = []string{"c9.example:7443"}
	reenrolled := must(controller.IssueCredentials(RoleIdentity, 7, "scanner", GenerateKey(), issueTime))
	for _, testCase := range []struct {
		name                          string
		stored, latest, expectedChain *Credentials
		expectedControllers           []string
	}{
		{"keeps a newer certificate", newer, older, newer, nil},
		{"replaces an older certificate", older, newer, newer, nil},
		{"keeps new addresses at a renewal", &moved, newer, newer, moved.Controllers},
		{"keeps a renewal at new addresses", newer, &moved, newer, moved.Controllers},
		{"keeps another key", reenrolled, newer, reenrolled, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "device.pem")
			if err := testCase.stored.Save(path); err != nil {
				t.Fatal(err)
			}
			saver := NewSaver(path, device, slog.New(slog.DiscardHandler))
			saver.Save(testCase.latest)
			saver.Close()
			saved := must(LoadCredentials(path))
			if isExpected := equalDER(saved.Chain, testCase.expectedChain.Chain); !isExpected || !slices.Equal(saved.Controllers, testCase.expectedControllers) {
				t.Errorf("has_expected_chain=%t controllers=%v, expected %v", isExpected, saved.Controllers, testCase.expectedControllers)
			}
		})
	}
}
