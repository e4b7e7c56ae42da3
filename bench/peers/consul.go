package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

// consulConfigFormat takes the data directory and three ports. The server listens on loopback only and calls no other host.
const consulConfigFormat = `{
  "server": true, "bootstrap_expect": 1, "node_name": "server", "data_dir": %q, "log_level": "err",
  "bind_addr": "127.0.0.1", "client_addr": "127.0.0.1",
  "ports": {"http": %d, "server": %d, "serf_lan": %d, "serf_wan": -1, "dns": -1, "grpc": -1},
  "disable_update_check": true, "disable_anonymous_signature": true, "disable_coordinates": true,
  "performance": {"raft_multiplier": 1}, "limits": {"http_max_conns_per_client": 10000}
}`

const registrationConcurrency = 16

func newConsulLookupCommand() *cobra.Command {
	var executable string
	var connectionCount int
	command := bench.NewExternalCommand("consul-lookup", "Stale catalog reads of one service from one Consul server",
		func(ctx context.Context, environment *bench.Environment) (bench.Workload, error) {
			if connectionCount < 1 {
				return bench.Workload{}, fmt.Errorf("--connections=%d must be at least 1", connectionCount)
			}
			client, err := startConsul(ctx, environment, executable, connectionCount)
			if err != nil {
				return bench.Workload{}, err
			}
			return setUpConsulLookups(ctx, environment, client)
		})
	command.Flags().StringVar(&executable, "consul", "consul", "path of the Consul executable")
	command.Flags().IntVar(&connectionCount, "connections", 128, "limit on HTTP/1.1 connections, and so on requests in flight")
	return command
}

type consulClient struct {
	transport *http.Transport
	baseURL   string
}

func startConsul(ctx context.Context, environment *bench.Environment, executable string, connectionCount int) (*consulClient, error) {
	allocateAddress := func() netip.AddrPort { return netip.MustParseAddrPort(environment.Ports.NextAddress()) }
	httpAddress, configFile := allocateAddress(), filepath.Join(environment.Directory, "consul.json")
	config := fmt.Appendf(nil, consulConfigFormat, filepath.Join(environment.Directory, "consul"), httpAddress.Port(), allocateAddress().Port(), allocateAddress().Port())
	if err := os.WriteFile(configFile, config, 0o600); err != nil {
		return nil, err
	}
	if err := environment.StartServer(ctx, executable, "agent", "-config-file", configFile); err != nil {
		return nil, err
	}
	client := &consulClient{
		transport: &http.Transport{MaxConnsPerHost: connectionCount, MaxIdleConnsPerHost: connectionCount, DisableCompression: true},
		baseURL:   "http://" + httpAddress.String(),
	}
	return client, environment.WaitUntilReady(ctx, func() error {
		_, err := client.sendRequest(ctx, http.MethodGet, "/v1/catalog/nodes?consistent", nil)
		return err
	})
}

func (c *consulClient) sendRequest(ctx context.Context, method, path string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status=%d, body=%q", method, path, response.StatusCode, content)
	}
	return content, err
}

func formatLookupPath(name string) string { return "/v1/catalog/service/" + name + "?stale" }

// registerView stores a view as the tags of one service instance, and returns the verified reply to a lookup of it.
func (c *consulClient) registerView(ctx context.Context, name string, serviceNames []string) ([]byte, error) {
	type service struct {
		Service string
		Tags    []string
	}
	registration, err := json.Marshal(struct {
		Node, Address string
		Service       service
	}{name, "127.0.0.1", service{name, serviceNames}})
	if err != nil {
		return nil, err
	}
	if _, err := c.sendRequest(ctx, http.MethodPut, "/v1/catalog/register", bytes.NewReader(registration)); err != nil {
		return nil, err
	}
	reply, err := c.sendRequest(ctx, http.MethodGet, formatLookupPath(name), nil)
	if err != nil {
		return nil, err
	}
	var instances []struct{ ServiceTags []string }
	if err := json.Unmarshal(reply, &instances); err != nil {
		return nil, err
	}
	if len(instances) != 1 || !slices.Equal(instances[0].ServiceTags, serviceNames) {
		return nil, fmt.Errorf("service %s has instances=%v, expected one with tags=%v", name, instances, serviceNames)
	}
	return reply, nil
}

func setUpConsulLookups(ctx context.Context, environment *bench.Environment, client *consulClient) (bench.Workload, error) {
	replies := make([][]byte, len(environment.Plan.Teams))
	err := process.RunParallel(ctx, len(replies), registrationConcurrency, func(ctx context.Context, team int) (err error) {
		replies[team], err = client.registerView(ctx, formatViewName(team), environment.Plan.ListServiceNames(team))
		return err
	})
	return bench.Workload{InitialRate: initialLookupRate, Call: func(random uint64) (func() error, error) {
		team := drawTeam(environment.Plan, random)
		reply, err := client.sendRequest(ctx, http.MethodGet, formatLookupPath(formatViewName(team)), nil)
		return func() error {
			if !bytes.Equal(reply, replies[team]) {
				return fmt.Errorf("reply=%s, expected %s", reply, replies[team])
			}
			return nil
		}, err
	}}, err
}
