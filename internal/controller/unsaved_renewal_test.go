package controller_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// renewalLog records whether a client has logged a renewal.
type renewalLog struct{ hasRenewed atomic.Bool }

func (l *renewalLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("renewed the certificate")) {
		l.hasRenewed.Store(true)
	}
	return len(line), nil
}

func TestDirectoryFetchPresentsNoUnsavedRoot(t *testing.T) {
	t.Parallel()
	for _, isRetired := range []bool{false, true} {
		t.Run(fmt.Sprint("is_retired=", isRetired), func(t *testing.T) {
			c, renewals := startCluster(t, 1), new(renewalLog)
			c.startNetwork()
			credentials, rootKeyFile := c.enroll(&apiv1.Identity{Name: "unsaved"}), filepath.Join(t.TempDir(), "root-key.pem")
			c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
			// The client has no identity file.
			device := testcluster.NewClient(t, credentials, sdk.WithLogger(slog.New(slog.NewTextHandler(renewals, nil))))
			defer device.Close()
			c.WaitUntil("the device has renewed", func() bool { return device.Reauthenticate(t.Context()) == nil && renewals.hasRenewed.Load() })
			if isRetired {
				testcluster.RetryTransient(t, func(ctx context.Context) (*pki.Credentials, error) {
					return bootstrap.RetireRoots(ctx, c.Admin, rootKeyFile)
				})
			}

			_ = c.Routers["edge"].Close()
			c.WaitForControllers("the router is disconnected", func(running *controller.Controller) bool { return running.Stats().ConnectedRouters == 0 })
			c.WaitUntil("the device has fetched the directory from the controller", func() bool { return errors.Is(device.Roam(c.Context(), "absent"), apierror.NotFound) })
			if unrenewed := testcluster.RetryTransient(t, c.Admin.ListUnrenewed).Identities; !isRetired && !slices.Contains(unrenewed, "unsaved") {
				t.Errorf("unrenewed identities=%q, expected the one whose renewal is not saved", unrenewed)
			}
		})
	}
}
