package cli

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// proxyEntry is one --listen flag.
type proxyEntry struct {
	// service is empty if the clients name it, by SOCKS5 or HTTP.
	service string
	// host is empty unless the service is addressable.
	host             string
	network, address string
}

func (a *application) newProxyCommand() *cobra.Command {
	var (
		services, hosts, addresses []string
		entries                    []proxyEntry
	)
	command := &cobra.Command{
		Use: "proxy (--service NAME [--host HOST] | --socks5 | --http) --listen [udp://]HOST:PORT", Short: "Make services local ports, or all services a SOCKS5 or HTTP proxy", Args: cobra.NoArgs,
		Example: "  holdfast proxy --service wms --listen 127.0.0.1:8080 --service clock --listen udp://127.0.0.1:1123\n" +
			"  holdfast proxy --service printers --host label-3 --listen 127.0.0.1:9100\n" +
			"  holdfast proxy --socks5 --listen 127.0.0.1:1080   # curl -x socks5h://127.0.0.1:1080 http://wms/\n" +
			"  holdfast proxy --http --listen 127.0.0.1:3128     # curl -x http://127.0.0.1:3128 http://wms/",
	}
	command.Flags().StringArrayVar(&services, "service", nil, "`NAME` of the service (repeatable, one for each --listen)")
	command.Flags().StringArrayVar(&hosts, "host", nil, "name of the `HOST` of an addressable service (repeatable, one for each --listen)")
	socks5 := command.Flags().Bool("socks5", false, "serve SOCKS5, with services' names and addresses as hosts")
	isHTTP := command.Flags().Bool("http", false, "serve as an HTTP proxy, with CONNECT and absolute URLs, for the same hosts as --socks5")
	command.Flags().StringArrayVar(&addresses, "listen", nil, "local `HOST:PORT` or udp://HOST:PORT (repeatable); whoever can reach it acts as this identity")
	_ = command.MarkFlagRequired("listen")
	command.MarkFlagsOneRequired("service", "socks5", "http")
	command.MarkFlagsMutuallyExclusive("service", "socks5", "http")
	command.MarkFlagsMutuallyExclusive("host", "socks5", "http")
	a.setOverlayRun(command, a.addServeFlag(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		prepareServerProcess()
		serveRequests := tunnel.ServeSOCKS5
		if *isHTTP {
			serveRequests = tunnel.ServeHTTP
		}
		return serveProxy(ctx, overlay, entries, serveRequests, a.newQueuedLogger())
	}), manualAckOption)
	prependCheck(command, func() (err error) {
		entries, err = parseProxyEntries(services, addresses, *socks5 || *isHTTP)
		return cmp.Or(err, assignHosts(entries, hosts))
	})
	return command
}

// prependCheck makes command call check before it runs.
func prependCheck(command *cobra.Command, check func() error) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := check(); err != nil {
			return asUsageError(err)
		}
		return run(command, arguments)
	}
}

// parseProxyEntries pairs services and addresses in order. A single service takes every address.
func parseProxyEntries(services, addresses []string, servesAll bool) ([]proxyEntry, error) {
	if servesAll {
		services = []string{""}
	} else if len(services) == 0 || slices.Contains(services, "") {
		return nil, newUsageError("--service is empty")
	}
	for _, service := range services {
		if err := checkServiceName(service); err != nil && !servesAll {
			return nil, err
		}
	}
	if len(services) != 1 && len(services) != len(addresses) {
		return nil, newUsageError("%d --service flags have %d --listen flags, expected one for each", len(services), len(addresses))
	}
	entries := make([]proxyEntry, len(addresses))
	for index, text := range addresses {
		network, hostPort, err := address.SplitScheme(text)
		if err != nil {
			return nil, newUsageError("--listen=%v", err)
		}
		if err := checkAddress("listen", hostPort); err != nil {
			return nil, err
		}
		if servesAll && network == address.UDP {
			return nil, newUsageError("--socks5 and --http serve TCP only, but --listen=%q", text)
		}
		entries[index] = proxyEntry{service: services[index%len(services)], network: network, address: hostPort}
	}
	return entries, nil
}

// assignHosts pairs hosts and entries in order. A single host takes every entry.
func assignHosts(entries []proxyEntry, hosts []string) error {
	if len(hosts) > 1 && len(hosts) != len(entries) {
		return newUsageError("%d --host flags have %d --listen flags, expected one for each", len(hosts), len(entries))
	}
	for index := 0; index < len(entries) && len(hosts) > 0; index++ {
		entries[index].host = hosts[index%len(hosts)]
		if err := checkName("--host", entries[index].host); err != nil {
			return err
		}
	}
	return nil
}

// checkHost returns a usage error unless the entry names a host exactly if service is addressable.
func (e proxyEntry) checkHost(service *address.Service) error {
	switch {
	case service.IsAddressable && e.host == "":
		return newUsageError("service %q is addressable, so it needs --host", e.service)
	case !service.IsAddressable && e.host != "":
		return newUsageError("service %q is not addressable, so it takes no --host=%q", e.service, e.host)
	}
	return nil
}

// proxyServer serves the entries of one proxy command.
type proxyServer struct {
	dial     tunnel.DialFunc
	logger   *slog.Logger
	overlay  *sdk.Client
	services *serviceTable
	// serveRequests serves the entries with no service.
	serveRequests tunnel.ServeFunc
}

func serveProxy(ctx context.Context, overlay *sdk.Client, entries []proxyEntry, serveRequests tunnel.ServeFunc, logger *slog.Logger) error {
	p := &proxyServer{serveRequests: serveRequests, overlay: overlay, dial: newDialFunc(overlay), logger: logger, services: newServiceTable()}
	// Every socket is bound before any is announced, so that a conflict serves nothing.
	sockets := make([]io.Closer, len(entries))
	for index, entry := range entries {
		var err error
		if entry.network == address.UDP {
			sockets[index], err = net.ListenPacket(entry.network, entry.address)
		} else {
			sockets[index], err = relay.ListenTCP(ctx, entry.address)
		}
		if err != nil {
			return err
		}
		defer sockets[index].Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, entry := range entries {
		group.Go(func() error {
			return p.serve(ctx, address.Route{Service: entry.service, Identity: entry.host}, sockets[index])
		})
	}
	group.Go(func() error { return p.followServices(ctx, overlay, entries) })
	return group.Wait()
}

func (p *proxyServer) serve(ctx context.Context, route address.Route, socket io.Closer) error {
	attributes := []any{"service", route.Service}
	if route.Identity != "" {
		attributes = append(attributes, "host", route.Identity)
	}
	announce := func(local string) { p.logger.Info("listening", append([]any{"address", local}, attributes...)...) }
	if datagrams, ok := socket.(*net.UDPConn); ok {
		announce(address.UDP + "://" + datagrams.LocalAddr().String())
		return tunnel.ForwardDatagrams(ctx, datagrams, route, p.dial, p.logger)
	}
	listener := transport.LogAcceptErrors(socket.(net.Listener), p.logger)
	if route.Service == "" {
		p.logger.Info("listening", "address", listener.Addr().String())
		return p.serveRequests(ctx, listener, p.getTable, p.dial, p.logger)
	}
	announce(listener.Addr().String())
	return tunnel.Forward(ctx, listener, route, p.dial, p.logger)
}

// followServices keeps the table current for SOCKS5 and HTTP. Fixed services need it once, to warn about a misspelled name.
func (p *proxyServer) followServices(ctx context.Context, overlay *sdk.Client, entries []proxyEntry) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var usageError error
	err := watchTable(ctx, overlay, p.logger, func(table signedTable) {
		p.services.setTable(table)
		for _, entry := range entries {
			if entry.service == "" {
				return
			}
			if found := table.FindService(entry.service); found == nil || found.Name != entry.service {
				// A service whose own name has a port may be granted later.
				if name, _, err := net.SplitHostPort(entry.service); err == nil && table.FindService(name) != nil {
					usageError = cmp.Or(usageError, checkLacksPort(entry.service))
				}
				p.logger.Warn("the service does not exist or no policy lets this identity dial it: see holdfast services", "service", entry.service)
			} else {
				usageError = cmp.Or(usageError, entry.checkHost(found))
			}
		}
		cancel()
	})
	return cmp.Or(err, usageError)
}

// getTable is a tunnel.TableFunc.
func (p *proxyServer) getTable(ctx context.Context, mustRefresh bool) (*address.Table, error) {
	if mustRefresh {
		return p.services.fetchTable(ctx, p.overlay)
	}
	return p.services.waitForTable(ctx)
}
