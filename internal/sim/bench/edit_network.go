package bench

import (
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// Every device has clientAttribute, and may dial the services with commonAttribute, of which echoService is one.
	clientAttribute, commonAttribute = "client", "common"
	echoService                      = "echo"
	// firstIdentityID follows that of the admin.
	firstIdentityID = 100
	// The routers are a transit router, the hosts' router, and then the ingresses.
	egressIndex, firstIngressIndex = 1, 2
	// maxIngressCount fits in a dev.PortBlock.
	maxIngressCount   = 50
	deviceConcurrency = 32
	maxEditFlagValue  = 10_000_000
)

// editNetwork is real controllers and routers, each in a process, with real devices in this one.
// It serves the benchmarks that measure what an edit of the configuration costs.
type editNetwork struct {
	*benchmark
	routers     []*routerServer
	routerPorts *dev.PortBlock
	// identityCount numbers the identities from 0.
	identityCount int
	echoes        workload.Server

	// mutex guards clients.
	mutex   sync.Mutex
	clients []*sdk.Client
}

// countFlag is a flag that takes a count of at least minimum.
type countFlag struct {
	value                 *int
	name                  string
	defaultValue, minimum int
	usage                 string
}

// newEditCommand returns a command that calls measure with a network that has controllers, and nothing else yet.
func newEditCommand(name, summary string, counts []countFlag, measure func(context.Context, *editNetwork) (any, error)) *cobra.Command {
	settings := &options{kind: name, scale: minScale, survivorCount: 1, overloadFactor: 1}
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	counts = append(counts, countFlag{&settings.controllerCount, "controllers", 1, 1, "controllers, at most 5"})
	for _, count := range counts {
		command.Flags().IntVar(count.value, count.name, count.defaultValue, count.usage)
	}
	settings.bindCommonFlags(command, "processors for the controllers and routers")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, count := range counts {
			if *count.value < count.minimum || *count.value > maxEditFlagValue {
				return fmt.Errorf("--%s=%d must be between %d and %d", count.name, *count.value, count.minimum, maxEditFlagValue)
			}
		}
		if err := settings.validate(); err != nil {
			return err
		}
		var measured any
		_, err := runBenchmark(command, settings, func(b *benchmark, ctx context.Context) (err error) {
			network := &editNetwork{benchmark: b}
			if network.routerPorts, err = dev.ReservePorts(); err != nil {
				return err
			}
			defer network.routerPorts.Release()
			if b.cluster, err = b.startCluster(ctx); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(ctx)
			defer network.close()
			defer cancel()
			measured, err = measure(ctx, network)
			return err
		})
		if err != nil {
			return err
		}
		return writeResult(command.OutOrStdout(), settings.format, measured)
	}
	return command
}

func (n *editNetwork) close() {
	var closers sync.WaitGroup
	for _, client := range n.clients {
		closers.Go(func() { _ = client.Close() })
	}
	closers.Wait()
	for _, running := range n.routers {
		running.stop()
		_ = running.reports.Close()
	}
	n.cluster.close()
}

func selectAny(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }

func newDialPolicy(name, identityAttribute string, serviceAttributes ...string) *apiv1.Object {
	return store.NewObject(&apiv1.Policy{Name: name, Action: apiv1.Action_ACTION_DIAL, Identities: selectAny(identityAttribute), Services: selectAny(serviceAttributes...)})
}

func formatIdentity(number int) string { return fmt.Sprint("device-", number) }
func formatService(number int) string  { return fmt.Sprint("service-", number) }

// commit makes one attempt.
func (n *editNetwork) commit(ctx context.Context, transaction *apiv1.Transaction) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	_, err := n.cluster.admin.Apply(ctx, &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: transaction})
	return err
}

func (n *editNetwork) deleteObject(ctx context.Context, kind apiv1.Kind, name string) error {
	return n.commit(ctx, &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}})
}

// createObjects commits the objects that build returns for the numbers below count.
func (n *editNetwork) createObjects(ctx context.Context, count int, build func(number int) *apiv1.Object) error {
	for first := 0; first < count; first += bulkBatchLength {
		batch := make([]*apiv1.Object, min(bulkBatchLength, count-first))
		for offset := range batch {
			batch[offset] = build(first + offset)
		}
		if err := n.cluster.applyBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// createIdentities returns the number of the first. Only those that connect need a real key, which takes most of the time.
func (n *editNetwork) createIdentities(ctx context.Context, count int, connects bool, listAttributes func(offset int) []string) (first int, err error) {
	first = n.identityCount
	n.identityCount += count
	return first, n.createObjects(ctx, count, func(offset int) *apiv1.Object {
		identity := &apiv1.Identity{Id: uint32(firstIdentityID + first + offset), Name: formatIdentity(first + offset), Attributes: listAttributes(offset)}
		object := store.NewObject(identity)
		if connects {
			bootstrap.SetKey(object, n.cluster.DeriveKey(pki.RoleIdentity, identity.Id))
		} else {
			key := sha512.Sum512([]byte(identity.Name))
			bootstrap.SetKey(object, ed25519.PrivateKey(key[:]))
		}
		return object
	})
}

func (n *editNetwork) createClients(ctx context.Context, count int) (first int, err error) {
	return n.createIdentities(ctx, count, true, func(int) []string { return []string{clientAttribute} })
}

// startNetwork starts the routers, and a host of echoService.
func (n *editNetwork) startNetwork(ctx context.Context, ingressCount int) error {
	all := &apiv1.Selector{All: true}
	objects := []*apiv1.Object{
		store.NewObject(&apiv1.Policy{Name: "use-routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all}),
		store.NewObject(&apiv1.Policy{Name: "hosts-bind", Action: apiv1.Action_ACTION_BIND, Identities: selectAny("host"), Services: all}),
		newDialPolicy("clients-dial-common", clientAttribute, commonAttribute),
		store.NewObject(&apiv1.Service{Name: echoService, Attributes: []string{commonAttribute}}),
	}
	if ingressCount > maxIngressCount {
		return fmt.Errorf("--routers=%d must be at most %d", ingressCount, maxIngressCount)
	}
	nodes := make([]plan.Node, firstIngressIndex+ingressCount)
	for index := range nodes {
		nodes[index] = plan.Node{ObjectID: uint32(1 + index), Name: fmt.Sprint("router-", 1+index)}
		object := store.NewObject(&apiv1.Router{Id: nodes[index].ObjectID, Name: nodes[index].Name, Region: "east", Transit: index == 0})
		bootstrap.SetKey(object, n.cluster.DeriveKey(pki.RoleRouter, nodes[index].ObjectID))
		objects = append(objects, object)
	}
	if err := n.cluster.applyBatch(ctx, objects); err != nil {
		return err
	}
	for index := range nodes {
		credentials, err := n.cluster.IssueRouter(&nodes[index])
		if err != nil {
			return err
		}
		started, err := n.startRouterServer(credentials, n.routerPorts.NextAddress())
		if err != nil {
			return err
		}
		n.routers = append(n.routers, started)
	}
	for _, running := range n.routers {
		if err := running.waitUntilReady(ctx); err != nil {
			return err
		}
	}
	n.logger.Info("routers are ready", "count", len(n.routers))
	return n.startHosts(ctx, [][]string{{echoService}})
}

// startHosts starts one host for each list of services.
func (n *editNetwork) startHosts(ctx context.Context, services [][]string) error {
	first, err := n.createIdentities(ctx, len(services), true, func(int) []string { return []string{"host"} })
	if err != nil {
		return err
	}
	return process.RunParallel(ctx, len(services), deviceConcurrency, func(_ context.Context, index int) error {
		host, err := n.openClient(first+index, n.routers[egressIndex])
		if err != nil {
			return err
		}
		for _, service := range services[index] {
			bindContext, cancel := context.WithTimeout(ctx, setUpTimeout)
			listener, err := host.Listen(bindContext, service)
			cancel()
			if err != nil {
				return err
			}
			go n.echoes.Serve(ctx, listener)
		}
		return nil
	})
}

func (n *editNetwork) openClient(number int, edge *routerServer) (*sdk.Client, error) {
	credentials, err := n.cluster.IssueIdentity(uint32(firstIdentityID+number), formatIdentity(number), nil)
	if err != nil {
		return nil, err
	}
	credentials.Routers = []pki.RouterAddress{edge.RouterAddress}
	client, err := sdk.New(credentials.Encode(), sdk.WithRouters(edge.Name))
	if err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.clients = append(n.clients, client)
	}
	return client, err
}

// connectClients spreads count identities from first on over the ingresses. Each has connected to echoService once.
func (n *editNetwork) connectClients(ctx context.Context, first, count int) ([]*sdk.Client, error) {
	clients, ingresses := make([]*sdk.Client, count), n.routers[firstIngressIndex:]
	return clients, process.RunParallel(ctx, count, deviceConcurrency, func(ctx context.Context, index int) (err error) {
		if clients[index], err = n.openClient(first+index, ingresses[index%len(ingresses)]); err != nil {
			return err
		}
		return retryUntilSuccess(ctx, func() error { return newDialFunc(clients[index], echoService).Connect(ctx) })
	})
}

func newDialFunc(client *sdk.Client, service string) workload.DialFunc {
	return func(ctx context.Context) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, workload.RequestTimeout)
		defer cancel()
		conn, err := client.Dial(ctx, service)
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

// verifyDenial requires that policy forbids client to dial service.
func verifyDenial(ctx context.Context, client *sdk.Client, service string) error {
	if err := newDialFunc(client, service).Connect(ctx); !errors.Is(err, sdk.ErrPermissionDenied) {
		return errors.Join(fmt.Errorf("%w: the dial of %s was not denied", errWrongAnswer, service), err)
	}
	return nil
}

// verifyListed requires that the list of client has service.
func verifyListed(ctx context.Context, client *sdk.Client, service string) error {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	view, err := client.Services(ctx)
	if err == nil && !slices.ContainsFunc(view.Services, func(listed sdk.Service) bool { return listed.Name == service }) {
		err = fmt.Errorf("%w: the list at index=%d lacks %s", errWrongAnswer, view.Index, service)
	}
	return err
}

// measureCPU returns the processor time that servers use during run.
func measureCPU(servers []*server, run func() error) (workload.Milliseconds, error) {
	before, err := readUsage(servers)
	if err != nil {
		return 0, err
	}
	if err := run(); err != nil {
		return 0, err
	}
	after, err := readUsage(servers)
	return toMilliseconds(after.cpuTime - before.cpuTime), err
}

// measureDuration returns the time that run takes.
func measureDuration(run func() error) (workload.Milliseconds, error) {
	startedAt := time.Now()
	err := run()
	return toMilliseconds(time.Since(startedAt)), err
}

func toMilliseconds(duration time.Duration) workload.Milliseconds {
	return workload.Milliseconds(float64(duration.Microseconds()) / 1000)
}
