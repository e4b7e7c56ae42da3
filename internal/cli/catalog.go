package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// watchTable logs in, and calls update with the services that the identity may dial, at once
// and after each change, until ctx ends. Only a wrong flag is an error: a denial or an
// expired lease can end while the command runs.
func watchTable(ctx context.Context, overlay *sdk.Client, logger *slog.Logger, update func(*address.Table)) error {
	if err := overlay.Connect(ctx); errors.Is(err, sdk.ErrNotFound) || errors.Is(err, sdk.ErrInvalidArgument) {
		return err
	} else if err != nil && ctx.Err() == nil {
		logger.Warn("login failed", "error", err)
	}
	for view := range overlay.WatchServices(ctx) {
		services := make([]address.Service, len(view.Services))
		for index, service := range view.Services {
			ranges, err := address.ParseRanges(service.Addresses, service.Ports)
			if err != nil {
				logger.Warn("ignoring the service's addresses and ports", "service", service.Name, "error", err)
			}
			services[index] = address.Service{Name: service.Name, Ranges: ranges}
		}
		table := address.NewTable(services)
		for _, service := range services {
			if table.IsAmbiguous(service.Name) {
				logger.Warn("the service has no name in "+address.Zone+", because DNS cannot tell its name from another service's", "service", service.Name)
			}
		}
		update(table)
	}
	return nil
}
