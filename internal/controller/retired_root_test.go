package controller_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// After its restart the controller trusts both roots of credentials.pem, and the device connects before it has caught up.
func TestNoConnectionKeepsRetiredRoot(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	unrenewed := c.enroll(&apiv1.Identity{Name: "scanner"})
	connected := c.connect(unrenewed, 2)
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.LoginResponse, error) { return connected.Login(ctx, "") })
	c.replaceRoot()
	c.waitForReplication()
	requireCode(t, "login over an earlier connection", discard(connected.Login(ctx, "")), apierror.Unauthenticated)

	c.StopControllers(0, 1, 2)
	requireCode(t, "empty the data directory", os.RemoveAll(c.Files.Controllers[2].DataDirectory), 0)
	c.StartController(2, controller.Options{})
	device := c.connect(unrenewed, 2)
	if _, err := device.Login(ctx, ""); err == nil {
		t.Fatal("a controller that is not ready has answered a login")
	}
	c.StartController(0, controller.Options{})
	c.StartController(1, controller.Options{})
	testcluster.WaitUntil(t, "the controller answers the login", func() bool {
		_, err := device.Login(ctx, "")
		if err == nil {
			t.Fatal("a certificate under the retired root has logged in")
		}
		return errors.Is(err, apierror.Unauthenticated)
	})
}
