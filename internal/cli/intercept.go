package cli

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/internal/resources"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/intercept"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// excludingNetwork keeps a tunnel from intercepting the connections that carry it.
type excludingNetwork struct{ netdial.Dialer }

// Listen is never called by a client.
func (*excludingNetwork) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func (a *application) newTunnelCommand() *cobra.Command {
	var (
		options intercept.Options
		network excludingNetwork
		opened  *intercept.Tunnel
	)
	command := &cobra.Command{
		Use: "tunnel", Short: "Reach every permitted service by its usual name or address, through a TUN device", Args: cobra.NoArgs,
		Example: "  sudo holdfast tunnel --identity laptop.pem &\n  curl http://wms.holdfast.internal/",
	}
	flags := command.Flags()
	flags.StringVar(&options.Interface, "interface", intercept.DefaultInterface, "`NAME` of the TUN device")
	flags.TextVar(&options.DNSListen, "dns-listen", netip.AddrPort{}, "serve DNS at `IP:PORT` and leave the system's resolver settings alone")
	flags.TextVar(&options.Range, "range", intercept.DefaultRange, "unused IPv4 `SUBNET` from which names get addresses")
	shouldRestore := flags.Bool("restore-dns", false, "only remove what a killed tunnel left in resolv.conf, and exit")
	command.MarkFlagsMutuallyExclusive("restore-dns", "dns-listen")
	a.setOverlayRun(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return opened.Serve(ctx, newDialFunc(overlay)) })
		group.Go(func() error {
			return watchTable(ctx, overlay, options.Logger, func(table *address.Table) {
				opened.SetTable(table)
				options.Logger.Info("intercepting", "interface", options.Interface, "service_count", table.CountServices())
			})
		})
		return group.Wait()
	}, sdk.WithNetwork(&network))

	runWithOverlay := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.Check(); err != nil {
			return asUsageError(err)
		}
		if flags.Changed("dns-listen") && !options.DNSListen.IsValid() {
			return newUsageError("--dns-listen is empty")
		}
		if *shouldRestore {
			return intercept.RestoreResolver(options.Interface)
		}
		if err := a.requireIdentity(); err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.RestoreCommand = []string{executable, "tunnel", "--restore-dns", "--interface=" + options.Interface}
		options.NamesFile = a.identityFile + ".names"
		resources.Reserve()
		options.Logger = a.newQueuedLogger()
		if opened, err = intercept.Open(options); err != nil {
			return err
		}
		network.BeforeLookup = opened.ExcludeName
		network.BeforeConnect = opened.ExcludeAddress
		return errors.Join(runWithOverlay(command, arguments), opened.Close())
	}
	return command
}
