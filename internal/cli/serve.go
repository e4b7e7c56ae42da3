package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// serveFlag holds the backends of each --serve.
type serveFlag struct {
	uses     []flagUse
	backends []relay.Options
}

func (*serveFlag) String() string { return "" }
func (*serveFlag) Type() string   { return "stringArray" }

func (f *serveFlag) Set(value string) (err error) {
	// A service's name may have the separator too.
	index := strings.LastIndex(value, "=")
	if index < 0 {
		return fmt.Errorf("expected SERVICE=HOST:PORT or SERVICE=udp://HOST:PORT")
	}
	if err := checkName("SERVICE", value[:index]); err != nil {
		return err
	}
	f.uses = append(f.uses, flagUse{"service", value[:index]}, flagUse{"target", value[index+1:]})
	f.backends, err = parseBackends(f.uses, relay.DefaultHealthInterval)
	return err
}

// addServeFlag lets a command that dials also host, on the same connections to routers. It returns run with that addition.
func (a *application) addServeFlag(command *cobra.Command, run overlayRunFunc) overlayRunFunc {
	var flag serveFlag
	command.Flags().Var(&flag, "serve", "also host a service, as `SERVICE=[udp://]HOST:PORT` (repeatable)")
	return func(ctx context.Context, overlay *sdk.Client, arguments []string) error {
		if len(flag.backends) == 0 {
			return run(ctx, overlay, arguments)
		}
		logger := a.newQueuedLogger()
		services, _, err := a.newHostedServices(overlay, flag.backends, nil, logger)
		if err != nil {
			return err
		}
		for index := range services {
			// A refused bind must not end the dials.
			listen := services[index].Listen
			services[index].Listen = func(ctx context.Context, isHealthy bool) (tunnel.Listener, error) {
				listener, err := listen(ctx, isHealthy)
				if err != nil {
					return nil, &tunnel.TransientError{Cause: err}
				}
				return listener, nil
			}
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		hostResult := make(chan error, 1)
		go func() { hostResult <- tunnel.Host(ctx, services, shutdownTimeout, logger) }()
		err = run(ctx, overlay, arguments)
		cancel()
		return errors.Join(err, <-hostResult)
	}
}
