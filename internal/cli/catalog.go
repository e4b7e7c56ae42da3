package cli

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/intercept"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// watchServices logs in, and calls update with the services that the identity may dial, at once
// and after each change, until ctx ends. Only a wrong flag is an error: a denial or an
// expired lease can end while the command runs.
func watchServices(ctx context.Context, overlay *sdk.Client, logger *slog.Logger, update func(intercept.View)) error {
	if err := overlay.Connect(ctx); errors.Is(err, sdk.ErrNotFound) || errors.Is(err, sdk.ErrInvalidArgument) {
		return err
	} else if err != nil && ctx.Err() == nil {
		logger.Warn("login failed", "error", err)
	}
	for view := range overlay.WatchServices(ctx) {
		update(convertView(view))
	}
	return nil
}

func convertView(view sdk.View) intercept.View {
	services := make([]intercept.Service, len(view.Services))
	for index, service := range view.Services {
		services[index] = intercept.Service{Name: service.Name, Addresses: service.Addresses, Ports: service.Ports, IsAddressable: service.Addressable}
	}
	return intercept.View{Index: view.Index, Services: services, IsSigned: sdkhook.IsViewSigned(view), Controllers: sdkhook.ListViewControllers(view)}
}

var errUnsignedView = apierror.New(apierror.Unavailable, "the list of services has no controller's signature")

// signedTable is a table with the services that it was built from. The zero value has no table.
type signedTable struct {
	*address.Table
	services []intercept.Service
}

// buildSignedTable refuses an unsigned view, with which a router could send an address to another service.
// It returns held if that has the same services, because comparing them is far cheaper than building a table.
func buildSignedTable(view intercept.View, held signedTable, logger *slog.Logger) (signedTable, error) {
	if !view.IsSigned {
		return signedTable{}, errUnsignedView
	}
	isEqual := func(a, b intercept.Service) bool {
		hasSameRanges := slices.Equal(a.Addresses, b.Addresses) && slices.Equal(a.Ports, b.Ports)
		return a.Name == b.Name && a.IsAddressable == b.IsAddressable && hasSameRanges
	}
	if held.Table != nil && slices.EqualFunc(view.Services, held.services, isEqual) {
		return held, nil
	}
	return signedTable{intercept.BuildTable(view.Services, logger), view.Services}, nil
}

// watchTable is watchServices for a caller that only looks destinations up. It skips unsigned views.
func watchTable(ctx context.Context, overlay *sdk.Client, logger *slog.Logger, update func(signedTable)) error {
	return watchServices(ctx, overlay, logger, func(view intercept.View) {
		if table, err := buildSignedTable(view, signedTable{}, logger); err != nil {
			logger.Warn("ignoring a list of services", "log_index", view.Index, "error", err)
		} else {
			update(table)
		}
	})
}

// fetchTable asks for the services with every acknowledged grant. It logs no problems with them, which is left to a watch.
func fetchTable(ctx context.Context, overlay *sdk.Client, held signedTable, timeout time.Duration) (signedTable, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	view, err := overlay.Services(sdkhook.WithLinearizable(ctx))
	if err != nil {
		return signedTable{}, err
	}
	return buildSignedTable(convertView(view), held, slog.New(slog.DiscardHandler))
}
