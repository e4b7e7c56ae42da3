package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const defaultDrainTimeout = 30 * time.Second

// flagUse is one occurrence of a flag.
type flagUse struct{ name, value string }

// orderedFlag appends its occurrences to a list that several flags share.
type orderedFlag struct {
	name     string
	isSwitch bool
	uses     *[]flagUse
}

func (orderedFlag) String() string { return "" }

func (f orderedFlag) Type() string {
	if f.isSwitch {
		return "bool"
	}
	return "stringArray"
}

func (f orderedFlag) Set(value string) error {
	if f.isSwitch {
		isSet, err := strconv.ParseBool(value)
		if err != nil {
			return err
		}
		value = strconv.FormatBool(isSet)
	}
	*f.uses = append(*f.uses, flagUse{f.name, value})
	return nil
}

func (a *application) newHostCommand() *cobra.Command {
	var (
		uses                             []flagUse
		backends                         []relay.Options
		serviceNames                     []string
		instance, region, metricsAddress string
		healthInterval, drainTimeout     time.Duration
	)
	command := &cobra.Command{
		Use: "host --service NAME (--target [udp://]HOST:PORT | --forward)", Short: "Host servers and subnets on the overlay", Args: cobra.NoArgs,
		Long: "Host servers and subnets on the overlay.\n\nRepeat --service to host several services. --proxy-protocol and --health-url apply to\n" +
			"the --service that they follow, or to every service if they precede the first.",
		Example: "  holdfast host --service wms --target 127.0.0.1:8080 --proxy-protocol \\\n" +
			"                --service clock --target udp://10.0.0.5:123 --service printers --forward",
	}
	flags := command.Flags()
	for name, usage := range map[string]string{
		"service":    "`NAME` of the service (repeatable)",
		"target":     "`HOST:PORT` or udp://HOST:PORT of the server; a service may have one of each",
		"health-url": "check health with a GET of this `URL` instead of a TCP handshake with the target",
	} {
		flags.Var(orderedFlag{name: name, uses: &uses}, name, usage)
	}
	for name, usage := range map[string]string{
		"forward":        "connect to the address and port that the client dialed, if the service covers them",
		"proxy-protocol": "send a PROXY protocol v2 header that names the caller",
	} {
		flags.VarPF(orderedFlag{name: name, isSwitch: true, uses: &uses}, name, "", usage).NoOptDefVal = "true"
	}
	_ = command.MarkFlagRequired("service")
	command.MarkFlagsOneRequired("target", "forward")
	flags.StringVar(&region, "region", "", "`REGION` of this machine, for cluster status and what-if (default that of its nearest router)")
	flags.StringVar(&instance, "instance", "", "`NAME` that distinguishes this identity's hosts of one service")
	flags.StringVar(&metricsAddress, "metrics-listen", "", "`HOST:PORT` for /metrics and /ready (default none)")
	flags.DurationVar(&healthInterval, "health-interval", relay.DefaultHealthInterval, "time between health checks; 0 disables them")
	flags.DurationVar(&drainTimeout, "drain-timeout", defaultDrainTimeout, "time that open connections get to finish after SIGTERM")
	a.setOverlayRun(command, func(ctx context.Context, overlay *sdk.Client, _ []string) error {
		logger := a.newQueuedLogger()
		listenOptions := []sdk.ListenOption{sdk.WithInstance(instance), sdk.WithRegion(region)}
		services, states, err := a.newHostedServices(overlay, backends, listenOptions, logger)
		if err != nil {
			return err
		}
		stopMonitor, err := startHostMonitor(ctx, metricsAddress, states, logger)
		if err != nil {
			return err
		}
		defer stopMonitor()
		prepareServerProcess()
		drainContext, cancel := context.WithCancel(context.Background())
		defer cancel()
		context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, cancel) })
		if err := tunnel.Host(ctx, services, drainTimeout, logger); err != nil {
			return explainServiceDenial(err, serviceNames)
		}
		// The end of a reply may still be on its way to a slow client.
		if err := overlay.Shutdown(drainContext); err != nil {
			logger.Warn("clients did not receive all data", "error", err)
		}
		return nil
	}, manualAckOption)
	prependCheck(command, func() (err error) {
		if healthInterval < 0 || drainTimeout < 0 {
			return fmt.Errorf("--health-interval=%s or --drain-timeout=%s is negative", healthInterval, drainTimeout)
		}
		backends, err = parseBackends(uses, healthInterval)
		if metricsAddress != "" {
			err = cmp.Or(err, checkAddress("metrics-listen", metricsAddress))
		}
		for _, use := range uses {
			if use.name == "service" {
				serviceNames, err = append(serviceNames, use.value), cmp.Or(err, checkServiceName(use.value))
			}
		}
		return err
	})
	return command
}

// parseBackends pairs the services with the --target and --forward flags in order.
// A single service takes every target, and a single --forward serves every service.
func parseBackends(uses []flagUse, healthInterval time.Duration) ([]relay.Options, error) {
	common := relay.Options{HealthInterval: healthInterval}
	// services has an entry for each --service flag.
	var services []*relay.Options
	// targets has "" for --forward.
	var targets []string
	// current holds what a flag applies to: the entries so far of the service that it follows.
	current, byName := []*relay.Options{&common}, map[string][]*relay.Options{}
	for _, use := range uses {
		switch {
		case use.value == "" && use.name != "health-url":
			return nil, fmt.Errorf("--%s is empty", use.name)
		case use.name == "service":
			added := new(common)
			current = append(byName[use.value], added)
			// A service has one health, however many targets it has.
			added.Service, added.HealthURL = use.value, current[0].HealthURL
			services, byName[use.value] = append(services, added), current
		case use.name == "target":
			targets = append(targets, use.value)
		case use.name == "forward" && use.value == "true":
			targets = append(targets, "")
		case use.name == "proxy-protocol":
			for _, entry := range current {
				entry.ProxyProtocol = use.value == "true"
			}
		case use.name == "health-url" && current[0].HealthURL != "" && current[0].HealthURL != use.value:
			return nil, fmt.Errorf("--health-url=%q follows %q for the same service", redactURL(use.value), redactURL(current[0].HealthURL))
		case use.name == "health-url":
			for _, entry := range current {
				entry.HealthURL = use.value
			}
		}
	}
	isForwardingAll := slices.Equal(targets, []string{""})
	if len(targets) == 0 || len(services) != 1 && len(services) != len(targets) && !isForwardingAll {
		return nil, fmt.Errorf("%d --service flags have %d --target or --forward flags, expected one for each", len(services), len(targets))
	}
	backends := make([]relay.Options, max(len(services), len(targets)))
	for index := range backends {
		backend := *services[index%len(services)]
		backend.Target = targets[index%len(targets)]
		backend.Forward = backend.Target == ""
		if err := checkBackend(backend, backends[:index]); err != nil {
			return nil, fmt.Errorf("service %q: %w", backend.Service, err)
		}
		backends[index] = backend
	}
	return backends, nil
}

func checkBackend(backend relay.Options, earlier []relay.Options) error {
	if backend.HealthURL != "" {
		if parsed, err := url.Parse(backend.HealthURL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return fmt.Errorf("--health-url=%q, expected an http or https URL", redactURL(backend.HealthURL))
		}
		if backend.HealthInterval == 0 {
			return fmt.Errorf("--health-url=%q has no effect with --health-interval=0", redactURL(backend.HealthURL))
		}
	}
	if _, err := address.ParseTarget(backend.Target); err != nil && !backend.Forward {
		return fmt.Errorf("--target=%w", err)
	}
	for _, other := range earlier {
		if other.Service == backend.Service && (other.Forward || backend.Forward || isUDPTarget(other) == isUDPTarget(backend)) {
			return fmt.Errorf("a host takes --forward, or at most one TCP and one UDP --target")
		}
	}
	return nil
}

// redactURL hides what may be a password, also in a URL that does not parse.
func redactURL(text string) string {
	if end := strings.LastIndex(text, "@"); end >= 0 {
		return "xxxxx" + text[end:]
	}
	return text
}

func isUDPTarget(backend relay.Options) bool {
	network, _, _ := address.SplitScheme(backend.Target)
	return network == address.UDP
}

// findOnlyProtocol returns "" if the backends of service take both protocols.
func findOnlyProtocol(backends []relay.Options, service string) string {
	own := slices.DeleteFunc(slices.Clone(backends), func(backend relay.Options) bool { return backend.Service != service })
	if len(own) != 1 || own[0].Forward {
		return ""
	}
	protocol, _, _ := address.SplitScheme(own[0].Target)
	return protocol
}

// newHostedServices joins the backends of each service.
func (a *application) newHostedServices(
	overlay *sdk.Client, backends []relay.Options, listenOptions []sdk.ListenOption, logger *slog.Logger,
) (services []tunnel.HostedService, states []*serviceState, err error) {
	listenOptions = append(listenOptions, sdk.WithManualAccept(), sdk.WithDatagrams())
	portFile := relay.NewPortFile(a.identityFile+".ports", a.identityFile, logger)
	for _, options := range backends {
		state := &serviceState{name: options.Service}
		options.Logger, options.PortFile = logger, portFile
		options.GetRanges = func() (addresses, ports []string) {
			service := state.listener.Load().Service()
			return service.Addresses, service.Ports
		}
		backend, err := relay.NewBackend(options)
		if err != nil {
			return nil, nil, err
		}
		index := slices.IndexFunc(services, func(service tunnel.HostedService) bool { return service.Name == options.Service })
		switch {
		case index >= 0 && isUDPTarget(options):
			services[index].Datagrams = backend
		case index >= 0:
			services[index].Streams = backend
		default:
			listen := func(ctx context.Context, isHealthy bool) (tunnel.Listener, error) {
				onlyProtocol := sdkhook.WithTargetProtocol[sdk.ListenOption](findOnlyProtocol(backends, options.Service))
				bound, err := overlay.Listen(ctx, options.Service, append(slices.Clip(listenOptions), sdk.WithHealth(isHealthy), onlyProtocol)...)
				if err != nil {
					return nil, err
				}
				state.listener.Store(bound)
				return hostListener{bound, state}, nil
			}
			states = append(states, state)
			services = append(services, tunnel.HostedService{Name: options.Service, Listen: listen, Streams: backend, Datagrams: backend})
		}
	}
	return services, states, nil
}
