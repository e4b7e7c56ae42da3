package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
)

// etcdServerArgument makes this executable an etcd server, with etcd's own flags.
const etcdServerArgument = "etcd-server"

// flowControlWindow keeps HTTP/2 flow control from limiting a reply.
const flowControlWindow = 4 << 20

func runEtcdServer(arguments []string) { etcdmain.Main(arguments) }

// etcdClients holds one gRPC connection to the leader each.
type etcdClients []etcdserverpb.KVClient

func (c etcdClients) pickClient(random uint64) etcdserverpb.KVClient {
	return c[(random>>32)%uint64(len(c))]
}

type etcdSetUp func(context.Context, *bench.Environment, etcdClients) (bench.Workload, error)

func newEtcdCommand(name, summary string, memberCount int, setUp etcdSetUp) *cobra.Command {
	var connectionCount int
	command := bench.NewExternalCommand(name, summary, func(ctx context.Context, environment *bench.Environment) (bench.Workload, error) {
		if connectionCount < 1 {
			return bench.Workload{}, fmt.Errorf("--connections=%d must be at least 1", connectionCount)
		}
		leaderAddress, err := startEtcdCluster(ctx, environment, memberCount)
		if err != nil {
			return bench.Workload{}, err
		}
		var clients etcdClients
		for range connectionCount {
			conn, err := dialEtcd(ctx, leaderAddress)
			if err != nil {
				return bench.Workload{}, err
			}
			clients = append(clients, etcdserverpb.NewKVClient(conn))
		}
		return setUp(ctx, environment, clients)
	})
	command.Flags().IntVar(&connectionCount, "connections", 8, "gRPC connections; fewer let gRPC batch more requests in one system call")
	return command
}

// dialEtcd returns a connection that closes when ctx ends.
func dialEtcd(ctx context.Context, address string) (*grpc.ClientConn, error) {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(flowControlWindow), grpc.WithInitialConnWindowSize(flowControlWindow))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

func startEtcdCluster(ctx context.Context, environment *bench.Environment, memberCount int) (leaderAddress string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	members := make([]string, memberCount)
	for index := range members {
		members[index] = fmt.Sprintf("member-%d=http://%s", index, environment.Ports.NextAddress())
	}
	connections := map[string]*grpc.ClientConn{}
	for _, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		address := environment.Ports.NextAddress()
		// A separate HTTP listener lets gRPC serve its port without a multiplexer.
		err := environment.StartServer(ctx, executable, etcdServerArgument, "--name", name, "--data-dir", filepath.Join(environment.Directory, name),
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
			"--listen-client-http-urls", "http://"+environment.Ports.NextAddress(),
			"--quota-backend-bytes", fmt.Sprint(8<<30), "--log-level", "error")
		if err != nil {
			return "", err
		}
		if connections[address], err = dialEtcd(ctx, address); err != nil {
			return "", err
		}
	}
	err = environment.WaitUntilReady(ctx, func() error {
		for address, conn := range connections {
			conn.ResetConnectBackoff()
			status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
			if err != nil {
				return fmt.Errorf("read the status of etcd member %s: %w", address, err)
			}
			if status.Leader == status.Header.MemberId {
				leaderAddress = address
			}
		}
		if leaderAddress == "" {
			return errors.New("etcd has no leader")
		}
		return nil
	})
	return leaderAddress, err
}
