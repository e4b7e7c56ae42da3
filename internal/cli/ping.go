package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// pingTimeout outlasts a silent name server. nameTimeout bounds the lookup of router names.
	pingTimeout  = 15 * time.Second
	nameTimeout  = 5 * time.Second
	pingInterval = 200 * time.Millisecond
	maxPingCount = 1000
)

type pingReply struct {
	Path []string `json:"path"`
	// ConnectMilliseconds includes the controller's authorization, and in the first reply the login.
	ConnectMilliseconds   float64 `json:"connect_ms"`
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
}

func (a *application) newPingCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ping SERVICE", Short: "Open circuits to a service and show their path and round trip", Args: cobra.ExactArgs(1),
		Long: "Open circuits to a service and show their path and round trip. SERVICE is a name, or a destination as [udp://]HOST:PORT.",
	}
	count := command.Flags().IntP("count", "c", 3, "number of circuits")
	route := command.Flags().Int("route", 0, "test only route 1 or 2 (default: the faster one)")
	host := command.Flags().String("host", "", "name of the `HOST` of an addressable service")
	command.PreRun = func(*cobra.Command, []string) { a.setDefaultLogLevel(slog.LevelWarn) }
	a.setOverlayRun(command, func(ctx context.Context, overlay *sdk.Client, arguments []string) error {
		if *count < 1 || *count > maxPingCount {
			return newUsageError("--count=%d, expected 1 to %d", *count, maxPingCount)
		}
		if *route < 0 || *route > 2 {
			return newUsageError("--route=%d, expected 1 or 2", *route)
		} else if *route > 0 {
			ctx = sdk.WithOneRoute(ctx, *route == 2)
		}
		if err := checkName("--host", *host); err != nil && command.Flags().Changed("host") {
			return err
		}
		api, err := apiclient.Open(a.identityFile, apiclient.Options{Controller: a.controller})
		if err != nil {
			return err
		}
		defer api.Close()
		replies := make([]pingReply, *count)
		var target pingTarget
		if target, replies[0], err = pingArgument(ctx, overlay, api, arguments[0], *host); err != nil {
			return err
		}
		for index := 1; index < len(replies); index++ {
			time.Sleep(pingInterval)
			if replies[index], err = pingService(ctx, overlay, api, target); err != nil {
				return err
			}
		}
		return a.writeResult(map[string][]pingReply{"replies": replies}, func(text *output.Text) {
			text.WriteHeader("PATH ROUND_TRIP CONNECT")
			for _, reply := range replies {
				text.WriteRow(formatPath(reply.Path), fmt.Sprintf("%.2f ms", reply.RoundTripMilliseconds), fmt.Sprintf("%.2f ms", reply.ConnectMilliseconds))
			}
		})
	})
	return command
}

// pingArgument makes the first probe. A service's name needs no list of services, unless the name is denied.
func pingArgument(ctx context.Context, overlay *sdk.Client, api *apiclient.Client, text, host string) (pingTarget, pingReply, error) {
	named := pingTarget{address.Route{Service: text, Identity: host}, address.TCP}
	var denial error
	if store.ValidateName("SERVICE", text) == nil && !strings.Contains(text, ":") {
		reply, err := pingService(ctx, overlay, api, named)
		if !errors.Is(err, sdk.ErrPermissionDenied) {
			return named, reply, err
		}
		denial = err
	}
	table, err := fetchTable(ctx, overlay, signedTable{}, pingTimeout)
	if err != nil {
		return named, pingReply{}, cmp.Or(denial, err)
	}
	target, err := resolvePingTarget(table.Table, text)
	if host != "" && target.Identity != "" {
		return target, pingReply{}, newUsageError("%q names a host, so it takes no --host", text)
	}
	target.Identity += host
	if err != nil || target == named && denial != nil {
		return target, pingReply{}, cmp.Or(err, denial)
	}
	reply, err := pingService(ctx, overlay, api, target)
	return target, reply, err
}

func pingService(ctx context.Context, overlay *sdk.Client, api *apiclient.Client, target pingTarget) (pingReply, error) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := target.dial(ctx, overlay)
	if err != nil {
		return pingReply{}, err
	}
	defer conn.Close()
	reply := pingReply{ConnectMilliseconds: toMilliseconds(time.Since(startTime)), RoundTripMilliseconds: toMilliseconds(conn.Route().RoundTrip)}
	// A device may reach routers only. IDs stand in for names that it cannot look up.
	path := conn.Route().Path
	ctx, cancel = context.WithTimeout(ctx, nameTimeout)
	defer cancel()
	names, _ := api.ResolveRouterNames(ctx, path)
	for _, id := range path {
		reply.Path = append(reply.Path, cmp.Or(names[id], fmt.Sprintf("#%d", id)))
	}
	return reply, nil
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
