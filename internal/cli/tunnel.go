package cli

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// shutdownTimeout bounds the delivery of closed connections' data at exit.
const shutdownTimeout = time.Second

// overlayFlags are the flags of the commands that attach to a router.
type overlayFlags struct {
	routers []string
	// prepareProviderCall, if set, derives the context of each call that may reach the OIDC provider.
	prepareProviderCall func(context.Context) context.Context
}

type overlayRunFunc func(ctx context.Context, overlay *sdk.Client, arguments []string) error

// setOverlayRun adds the overlay flags to command, and makes it call run with an SDK client.
func (a *application) setOverlayRun(command *cobra.Command, run overlayRunFunc, extraOptions ...sdk.Option) *overlayFlags {
	var flags overlayFlags
	command.Flags().StringArrayVar(&flags.routers, "router", nil, "use only the router with this `NAME` (repeatable, in order of preference)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := a.requireIdentity(); err != nil {
			return err
		}
		options := []sdk.Option{sdk.WithRouters(flags.routers...), sdk.WithController(a.controller), sdk.WithLogger(a.newQueuedLogger())}
		source, closeSource, err := a.openIDTokenSource()
		if err != nil {
			return err
		}
		defer closeSource()
		var lastIDToken atomic.Pointer[string]
		options = append(options, sdk.WithIDTokenSource(func(ctx context.Context) (string, error) {
			if flags.prepareProviderCall != nil {
				ctx = flags.prepareProviderCall(ctx)
			}
			idToken, err := source(ctx)
			lastIDToken.Store(&idToken)
			if err != nil {
				// The provider may return, and a new login needs no restart.
				return "", &tunnel.TransientError{Cause: err}
			}
			return idToken, nil
		}), sdk.WithLoginObserver(func(login sdk.Login) {
			if errors.Is(login.Err, sdk.ErrUnauthenticated) && a.reportRefusedIDToken != nil {
				a.reportRefusedIDToken(*lastIDToken.Load())
			}
		}))
		overlay, err := sdk.Open(command.Context(), a.identityFile, append(options, extraOptions...)...)
		if err != nil {
			return err
		}
		err = run(command.Context(), overlay, arguments)
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = overlay.Shutdown(ctx)
		return ignoreInterrupt(command.Context(), err)
	}
	return &flags
}

func checkAddress(flagName, address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return newUsageError("--%s=%q, expected HOST:PORT", flagName, address)
	}
	return nil
}
