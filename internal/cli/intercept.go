package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/login"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/intercept"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/names"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// maxRequestDuration exceeds the timeout of a call to the OIDC provider.
	maxRequestDuration = 2 * time.Minute
	// The interval of lookups grows between these values while the views are unsigned, or behind the saved services.
	minStaleViewInterval, maxStaleViewInterval = time.Second, 30 * time.Second
)

// excludingNetwork keeps a tunnel from intercepting the connections that carry it.
type excludingNetwork struct {
	// tunnel is set before the first call.
	tunnel *intercept.Tunnel
}

// Dial excludes nothing for other programs, because a router may have supplied address.
func (n *excludingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return netdial.DialWith(ctx, n.tunnel.DialOutside, address)
}

func (n *excludingNetwork) exemptServer(hostPort string, isNeeded func() bool) {
	if server, err := netip.ParseAddrPort(hostPort); err == nil {
		n.tunnel.ExemptWhile(server, isNeeded)
	}
}

// Listen is never called by a client.
func (*excludingNetwork) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// traceRequests returns a context whose HTTP requests are excluded until it ends, or for maxRequestDuration.
func (n *excludingNetwork) traceRequests(ctx context.Context) context.Context {
	startRequest := func() (isNeeded func() bool) {
		startedAt := time.Now()
		return func() bool { return ctx.Err() == nil && time.Since(startedAt) < maxRequestDuration }
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart:     func(lookup httptrace.DNSStartInfo) { n.tunnel.ExcludeName(lookup.Host, startRequest()) },
		ConnectStart: func(_, resolved string) { n.exemptServer(resolved, startRequest()) },
	})
}

func (a *application) newTunnelCommand() *cobra.Command {
	var (
		options  intercept.Options
		network  excludingNetwork
		opened   *intercept.Tunnel
		gateways []string
	)
	command := &cobra.Command{
		Use: "tunnel", Short: "Reach every permitted service by its usual name or address, through a TUN device", Args: cobra.NoArgs,
		Example: "  sudo holdfast tunnel --identity laptop.pem &\n  curl http://wms.holdfast.internal/",
	}
	flags := command.Flags()
	flags.StringVar(&options.Interface, "interface", intercept.DefaultInterface, "`NAME` of the TUN device")
	flags.TextVar(&options.DNSListen, "dns-listen", netip.AddrPort{}, "serve DNS at `IP:PORT` and leave the system's resolver settings alone")
	flags.TextVar(&options.Range, "range", intercept.DefaultRange, "unused IPv4 `SUBNET` from which names get addresses")
	flags.StringSliceVar(&gateways, "gateways", nil, "every gateway of this LAN, including this one, as `IDENTITY=IP,...`; they divide --range")
	flags.StringSliceVar(&options.Exempt, "exempt", nil,
		"leave a covered `HOST:PORT` or udp://HOST:PORT, such as a router's, to the ordinary network; HOST may be a subnet; repeatable")
	flags.StringSliceVar(&options.UDPServers, "udp-server", nil,
		"let the UDP server at `PORT` or FIRST-LAST answer covered addresses over the ordinary network; repeatable")
	shouldRestore := flags.Bool("restore-dns", false, "only remove what a killed tunnel left in resolv.conf, and exit")
	hasExternalResolver := flags.Bool("external-resolver", false, "leave it to a service manager to run holdfast tunnel resolver")
	shouldRemove := flags.Bool("remove", false, "only end the resolver process of a stopped tunnel, unblock what it covered, and exit")
	command.MarkFlagsMutuallyExclusive("restore-dns", "remove", "dns-listen")
	flags.StringVar(&options.ParentSocket, "tun-socket", "",
		"get the TUN device from a parent process, such as an app's VpnService, at the Unix socket `PATH`; needs no privilege")
	for _, name := range []string{"interface", "dns-listen", "gateways", "exempt", "udp-server", "restore-dns", "external-resolver", "remove"} {
		command.MarkFlagsMutuallyExclusive("tun-socket", name)
	}
	a.setOverlayRun(command, a.addServeFlag(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		return serveTunnel(ctx, opened, overlay, options)
	}), sdk.WithNetwork(&network), manualAckOption).prepareProviderCall = network.traceRequests

	command.AddCommand(a.newResolverCommand())

	runWithOverlay := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.Check(); err != nil {
			return asUsageError(err)
		}
		switch {
		case flags.Changed("dns-listen") && !options.DNSListen.IsValid():
			return newUsageError("--dns-listen is empty")
		case flags.Changed("tun-socket") && options.ParentSocket == "":
			return newUsageError("--tun-socket is empty")
		case *shouldRestore:
			return intercept.RestoreResolvConf(options.Interface)
		case *shouldRemove:
			defer warnOfAbandonedTunnels(a.newLogger(), options.Interface)
			return intercept.Remove(options.Interface)
		}
		if err := a.requireIdentity(); err != nil {
			return err
		}
		credentials, err := pki.LoadCredentials(a.identityFile)
		if err != nil {
			return err
		}
		if options.Gateways, err = names.ParseGroup(gateways, credentials.Name); err != nil {
			return newUsageError("--gateways: %v", err)
		}
		options.ClusterID, options.ListOwnHosts = credentials.ClusterID, a.listOwnHosts
		options.LoadCredentials = func() (*pki.Credentials, error) { return pki.LoadCredentials(a.identityFile) }
		ownsResolver := !*hasExternalResolver && options.ParentSocket == ""
		if ownsResolver {
			if options.ResolverCommand, err = a.buildResolverCommand(options.Interface); err != nil {
				return err
			}
		}
		options.NamesFile, options.ServicesFile = a.identityFile+".names", a.identityFile+".services"
		prepareServerProcess()
		options.Logger = a.newQueuedLogger()
		if ownsResolver && os.Getenv("NOTIFY_SOCKET") != "" {
			options.Logger.Warn("systemd ends the resolver process with this unit, so no name will resolve while the unit is stopped: " +
				"install this release's holdfast-tunnel.service and holdfast-resolver.service")
		}
		if opened, err = intercept.Open(options); err != nil {
			return err
		}
		network.tunnel = opened
		if options.ParentSocket != "" {
			// A parent exempts sockets, not destinations, so it must get those to the OIDC provider too.
			http.DefaultTransport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
				return opened.DialOutside(ctx, address)
			}
			return errors.Join(runWithOverlay(command, arguments), opened.Close())
		}
		warnOfAbandonedTunnels(options.Logger, options.Interface)
		err = errors.Join(runWithOverlay(command, arguments), opened.Close())
		message := "covered addresses and names stay blocked until the next start"
		if !options.DNSListen.IsValid() {
			message += ", and every other name too if the resolver process ends"
		}
		options.Logger.Info(message, "to_unblock", formatRemoveCommand(options.Interface))
		return err
	}
	return command
}

// listOwnHosts returns the identity's HTTP proxy, OIDC provider, controllers and routers, which other commands on this machine use too.
func (a *application) listOwnHosts() (intercept.OwnHosts, error) {
	credentials, err := pki.LoadCredentials(a.identityFile)
	if err != nil {
		return intercept.OwnHosts{}, err
	}
	hosts := intercept.OwnHosts{Trusted: login.ListProviderAddresses(a.identityFile), Controllers: credentials.Controllers}
	for _, router := range credentials.Routers {
		hosts.Routers = append(hosts.Routers, router.Address)
	}
	nodes := slices.Concat(hosts.Controllers, hosts.Routers)
	if a.controller != "" {
		hosts.Trusted, nodes = append(hosts.Trusted, a.controller), append(nodes, a.controller)
	}
	for _, node := range nodes {
		if proxy := netdial.FindProxyAddress(node); proxy != "" && !slices.Contains(hosts.Trusted, proxy) {
			hosts.Trusted = append(hosts.Trusted, proxy)
		}
	}
	return hosts, nil
}

// followControllers applies a new view if the tunnel misses a controller, and the signed controllers have changed.
func followControllers(ctx context.Context, opened *intercept.Tunnel, overlay *sdk.Client) {
	for applied := []string(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-opened.ViewRequests():
		}
		if view, err := overlay.Services(ctx); err == nil && !slices.Equal(sdkhook.ListViewControllers(view), applied) {
			applied = sdkhook.ListViewControllers(view)
			opened.SetView(convertView(view))
		}
	}
}

func serveTunnel(ctx context.Context, opened *intercept.Tunnel, overlay *sdk.Client, options intercept.Options) error {
	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan struct{})
	group.Go(func() error { return opened.Serve(ctx, newDialFunc(overlay), func() { close(ready) }) })
	select {
	case <-ready:
		notifyServiceManager()
	case <-ctx.Done():
		return group.Wait()
	}
	group.Go(func() error {
		followControllers(ctx, opened, overlay)
		return nil
	})
	applyView := func(view intercept.View) bool {
		isCurrent := opened.SetView(view)
		if isCurrent {
			options.Logger.Info("intercepting", "interface", options.Interface, "service_count", len(view.Services))
		}
		return isCurrent
	}
	// A watch reports no newer index while the content stays the same.
	pollRequests := make(chan struct{}, 1)
	group.Go(func() error {
		for limiter := rate.NewLimiter(rate.Every(minStaleViewInterval), 1); ; {
			select {
			case <-ctx.Done():
				return nil
			case <-pollRequests:
			}
			options.Logger.Warn("intercepting the saved services, because the reachable controllers have older or unsigned ones", "path", options.ServicesFile)
			for interval := minStaleViewInterval; limiter.Wait(ctx) == nil; interval = min(2*interval, maxStaleViewInterval) {
				limiter.SetLimit(rate.Every(interval))
				if view, err := overlay.Services(ctx); err == nil && applyView(convertView(view)) {
					break
				}
			}
		}
	})
	group.Go(func() error {
		return watchServices(ctx, overlay, options.Logger, func(view intercept.View) {
			if !applyView(view) {
				select {
				case pollRequests <- struct{}{}:
				default:
				}
			}
		})
	})
	return group.Wait()
}

// notifyServiceManager lets systemd go on to start the network. See sd_notify(3).
func notifyServiceManager() {
	if conn, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET")); err == nil {
		_, _ = conn.Write([]byte("READY=1"))
		conn.Close()
	}
}
