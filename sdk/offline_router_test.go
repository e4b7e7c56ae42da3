package sdk_test

import (
	"context"
	"errors"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestPermittedRouterWithoutAddressIsAwaited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{offlineRouter: "offline"})
	c.PutObjects(&apiv1.Policy{Name: "offline", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: selectNames("host"), Routers: selectNames("offline")})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.newClient("host", sdk.WithRouters("offline")).Listen(ctx, "echo"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Listen: error=%v, expected it to wait for the router", err)
	}
}

func TestLoginErrorWrapsFailureOfIDTokenSource(t *testing.T) {
	t.Parallel()
	failure := errors.New("the provider is unreachable")
	source := sdk.WithIDTokenSource(func(context.Context) (string, error) { return "", failure })
	c := startCluster(t, clusterOptions{})
	if _, err := c.newClient("host", source).Listen(c.newContext(), "echo"); !errors.Is(err, sdk.ErrUnauthenticated) || !errors.Is(err, failure) {
		t.Errorf("Listen: error=%v, expected ErrUnauthenticated and the source's error", err)
	}
}
