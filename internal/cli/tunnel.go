package cli

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"strconv"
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
}

type overlayRunFunc func(ctx context.Context, overlay *sdk.Client, arguments []string) error

// setOverlayRun adds the overlay flags to command, and makes it call run with an SDK client.
func (a *application) setOverlayRun(command *cobra.Command, run overlayRunFunc) {
	var flags overlayFlags
	command.Flags().StringArrayVar(&flags.routers, "router", nil, "use only the router with this `NAME` (repeatable, in order of preference)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := a.requireIdentity(); err != nil {
			return err
		}
		options := []sdk.Option{sdk.WithRouters(flags.routers...), sdk.WithController(a.controller), sdk.WithLogger(a.newLogger())}
		source, closeSource, err := a.openIDTokenSource()
		if err != nil {
			return err
		}
		defer closeSource()
		options = append(options, sdk.WithIDTokenSource(source))
		overlay, err := sdk.Open(command.Context(), a.identityFile, options...)
		if err != nil {
			return err
		}
		err = run(command.Context(), overlay, arguments)
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = overlay.Shutdown(ctx)
		return ignoreInterrupt(command.Context(), err)
	}
}

func checkAddress(flagName, address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return newUsageError("--%s=%q, expected HOST:PORT", flagName, address)
	}
	return nil
}

func (a *application) newProxyCommand() *cobra.Command {
	var service, address string
	command := &cobra.Command{
		Use: "proxy (--service NAME | --socks5) --listen HOST:PORT", Short: "Make a service a local TCP port, or all services a SOCKS5 proxy", Args: cobra.NoArgs,
		Example: "  holdfast proxy --service wms --listen 127.0.0.1:8080\n" +
			"  holdfast proxy --socks5 --listen 127.0.0.1:1080   # curl -x socks5h://127.0.0.1:1080 http://wms/",
	}
	command.Flags().StringVar(&service, "service", "", "`NAME` of the service")
	socks5 := command.Flags().Bool("socks5", false, "serve SOCKS5, with service names as host names")
	addRequiredString(command, &address, "listen", "local `HOST:PORT`; whoever can connect to it acts as this identity")
	command.MarkFlagsOneRequired("service", "socks5")
	command.MarkFlagsMutuallyExclusive("service", "socks5")
	a.setOverlayRun(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		if service == "" && !*socks5 {
			return newUsageError("--service is empty")
		}
		if err := checkAddress("listen", address); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		return a.serveProxy(ctx, overlay, listener, service)
	})
	return command
}

// serveProxy serves SOCKS5 if service is empty.
func (a *application) serveProxy(ctx context.Context, overlay *sdk.Client, listener net.Listener, service string) error {
	logger := a.newLogger()
	logger.Info("listening", "address", listener.Addr().String())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Logging in early spares the first connection the delay. Only a wrong flag
	// is fatal: a denial or an expired lease can end while the proxy runs.
	go func() {
		if err := overlay.Connect(ctx); errors.Is(err, sdk.ErrNotFound) || errors.Is(err, sdk.ErrInvalidArgument) {
			cancel(err)
		} else if err != nil && ctx.Err() == nil {
			logger.Warn("login failed", "error", err)
		} else if service != "" && isMissingFromView(ctx, overlay, service) {
			logger.Warn("the service does not exist or no policy lets this identity dial it: see holdfast services", "service", service)
		}
	}()
	dial := func(ctx context.Context, service string) (net.Conn, error) {
		conn, err := overlay.Dial(ctx, service)
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
	var err error
	if service == "" {
		err = tunnel.ServeSOCKS5(ctx, listener, dial, logger)
	} else {
		err = tunnel.Forward(ctx, listener, func(ctx context.Context) (net.Conn, error) { return dial(ctx, service) }, logger)
	}
	return errors.Join(err, context.Cause(ctx))
}

// isMissingFromView returns false if the view cannot be read.
func isMissingFromView(ctx context.Context, overlay *sdk.Client, service string) bool {
	view, err := overlay.Services(ctx)
	return err == nil && !slices.ContainsFunc(view.Services, func(entry sdk.Service) bool { return entry.Name == service })
}

func (a *application) newHostCommand() *cobra.Command {
	var (
		service, instance string
		options           tunnel.HostOptions
	)
	command := &cobra.Command{Use: "host --service NAME --target HOST:PORT", Short: "Host a TCP server on the overlay", Args: cobra.NoArgs}
	addRequiredString(command, &service, "service", "`NAME` of the service")
	addRequiredString(command, &options.Target, "target", "`HOST:PORT` of the server")
	flags := command.Flags()
	flags.StringVar(&instance, "instance", "", "`NAME` that distinguishes this identity's hosts of one service")
	flags.DurationVar(&options.HealthInterval, "health-interval", 2*time.Second, "time between health checks; 0 disables them")
	flags.StringVar(&options.HealthURL, "health-url", "", "check health with a GET of this `URL` instead of a TCP connect to the target")
	a.setOverlayRun(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		if err := checkHostOptions(options); err != nil {
			return err
		}
		options.Logger = a.newLogger().With("service", service)
		options.Listen = func(ctx context.Context) (net.Listener, error) {
			return overlay.Listen(ctx, service, sdk.WithInstance(instance))
		}
		return tunnel.Host(ctx, options)
	})
	return command
}

func checkHostOptions(options tunnel.HostOptions) error {
	if options.HealthInterval < 0 {
		return newUsageError("--health-interval=%s is negative", options.HealthInterval)
	}
	if options.HealthURL != "" {
		if parsed, err := url.Parse(options.HealthURL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return newUsageError("--health-url=%q, expected an http or https URL", options.HealthURL)
		}
	}
	return checkAddress("target", options.Target)
}
