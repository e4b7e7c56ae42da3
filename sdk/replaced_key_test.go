package sdk

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestNewKeyRepeatsOnlyOperationWithKnownOutcome(t *testing.T) {
	now := time.Now()
	root, err := pki.NewRoot(now)
	if err != nil {
		t.Fatal(err)
	}
	controller, err := root.IssueController(1, "c1", []string{"127.0.0.1"}, now)
	if err != nil {
		t.Fatal(err)
	}
	identityFile := filepath.Join(t.TempDir(), "scanner.pem")
	enrollIdentity := func() *pki.Credentials {
		credentials, err := controller.IssueCredentials(pki.RoleIdentity, 7, "scanner", pki.GenerateKey(), now)
		if err != nil {
			t.Fatal(err)
		}
		if err := credentials.Save(identityFile); err != nil {
			t.Fatal(err)
		}
		return credentials
	}
	enrollIdentity()
	device, err := Open(t.Context(), identityFile)
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	for failure, expectedCount := range map[error]int{ErrUnauthenticated: 2, fmt.Errorf("%w; %w", ErrUnauthenticated, ErrOutcomeUnknown): 1} {
		// The save of an adopted key must not cross the next enrollment.
		device.saver.Flush()
		enrolled, startCount := enrollIdentity(), 0
		err := device.await(t.Context(), func(_ clock.Instant, done func(error)) client.Cancel {
			startCount++
			done(failure)
			return nil
		})
		if startCount != expectedCount || !errors.Is(err, failure) {
			t.Errorf("failure=%q: start_count=%d error=%v, expected start_count=%d", failure, startCount, err, expectedCount)
		}
		if !device.machine.Credentials().Key.Equal(enrolled.Key) {
			t.Errorf("failure=%q: the client has not adopted the new key", failure)
		}
	}
}
