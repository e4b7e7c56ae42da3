package dev

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	readyTimeout      = time.Minute
	readyPollInterval = 50 * time.Millisecond
)

// waitUntilReady returns once each controller has quorum and knows every router
// and link, so that any one of them could be the only survivor.
func waitUntilReady(ctx context.Context, layout *Layout, firstExit context.Context) error {
	credentials, err := pki.LoadCredentials(layout.AdminIdentity)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, controller := range layout.Controllers {
		api, err := apiclient.New(credentials, apiclient.Options{Controller: controller.API})
		if err != nil {
			return err
		}
		defer api.Close()
		for err := checkReady(ctx, api, layout); err != nil; err = checkReady(ctx, api, layout) {
			select {
			case <-time.After(readyPollInterval):
			case <-firstExit.Done():
				return context.Cause(firstExit)
			case <-ctx.Done():
				return fmt.Errorf("controller %s is not ready within %s: %s", controller.Name, readyTimeout, err.Error())
			}
		}
	}
	return nil
}

func checkReady(ctx context.Context, api *apiclient.Client, layout *Layout) error {
	routers, err := api.ListRouters(ctx, &apiv1.ListRuntimeRequest{Linearizable: true})
	if err != nil {
		return err
	}
	links, err := api.ListLinks(ctx, &apiv1.ListRuntimeRequest{})
	if err != nil {
		return err
	}
	for _, status := range routers.Routers {
		name := status.Router.GetName()
		// A restarted directory may hold routers that its user added and runs separately.
		if !slices.ContainsFunc(layout.Routers, func(router Router) bool { return router.Name == name }) {
			continue
		}
		if !status.Connected {
			return fmt.Errorf("router %s is not connected", name)
		}
		for _, uplink := range status.Router.GetUplinks() {
			linkName := min(name, uplink) + "/" + max(name, uplink)
			if !slices.ContainsFunc(links.Links, func(link *apiv1.LinkStatus) bool { return link.Name == linkName && link.Up }) {
				return fmt.Errorf("link %s is not up", linkName)
			}
		}
	}
	return nil
}
