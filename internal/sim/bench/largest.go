package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"github.com/wirrin-logistics/holdfast/scenarios"
)

// The largest users at size 1. The online identities, the live circuits and the rate of circuits are largestScale times the reference scenario's.
const (
	largestScale       = 5
	largestCircuitRate = 75_000
	largestLoginRate   = 15_000
	// largestHostDialRate is that of dials which name the host of an addressable listener.
	largestHostDialRate = 1000
	largestServiceCount = 100_000
	largestHostCount    = 12_000
	// The connected routers are as many as a scenario can have. The others are only enrolled.
	largestAccessCount, largestHostingCount, largestTransitCount = 13_200, 1200, 600
	largestOfflineRouterCount                                    = 25_000
	largestOfflineIdentityCount                                  = 1_500_000
	largestAddressableCount                                      = 1_000_000

	kindLargest        = "largest"
	nameHostDials      = "host dials"
	addressableService = "devices"
	// presenceBatchLength is that of a real router's report.
	presenceBatchLength = 1024
)

// largestResult holds the figures that only the largest users have.
type largestResult struct {
	Services             int      `json:"services"`
	AddressableListeners int      `json:"addressable_listeners"`
	OfflineRouters       int      `json:"offline_routers"`
	OfflineIdentities    int      `json:"offline_identities"`
	HostDialP99Ms        *float64 `json:"host_dial_p99_ms"`
	// StatusMs is the time of one GetStatus after the measurement.
	StatusMs int64 `json:"status_ms"`
}

func newLargestCommand() *cobra.Command {
	settings := options{kind: kindLargest, survivorCount: 1, circuitCount: -1, missShare: defaultMissShare, overloadFactor: 1}
	command := &cobra.Command{
		Use: kindLargest, Short: "Offer one controller the whole load of the largest users at once", Args: cobra.NoArgs,
		Long: "At --size 1: 40,000 routers of which 15,000 are connected, 3 million identities of which half are online, a million\n" +
			"addressable listeners, 100,000 services and policies, 10 million live circuits, and 75,000 circuits and 15,000 logins a second.",
		PreRunE: func(*cobra.Command, []string) error {
			if !(settings.size >= minScale && settings.size <= 1) {
				return fmt.Errorf("--size=%v must be between %v and 1", settings.size, minScale)
			}
			settings.scale, settings.rate = largestScale*settings.size, largestCircuitRate*settings.size
			return settings.validate()
		},
	}
	settings.bindRun(command, (*benchmark).measureHoldfast)
	settings.bindCommonFlags(command, "processors for the controller")
	settings.bindProfileFlag(command)
	command.Flags().Float64Var(&settings.size, "size", 1, "multiplies every count and rate")
	command.Flags().Uint64Var(&settings.seed, "seed", 1, "seed of the population and the arrivals")
	return command
}

func buildLargestPlan(size float64, seed uint64) (*plan.Plan, error) {
	source, err := scenario.Parse(scenarios.RegionFire)
	if err != nil {
		return nil, err
	}
	routers, population := &source.Topology.Routers, &source.Population
	routers.Access, routers.Hosting, routers.Transit = largestAccessCount, largestHostingCount, largestTransitCount
	population.Identities *= largestScale
	population.Hosts, population.Services[0].Count, population.Policies.Count = largestHostCount, largestServiceCount, largestServiceCount
	return plan.Build(source, size, seed)
}

func (b *benchmark) scaleCount(count int) int { return int(math.Round(float64(count) * b.size)) }

// loadLargestConfiguration adds what the plan lacks: the offline routers and identities, and the addressable service.
func (b *benchmark) loadLargestConfiguration(ctx context.Context) error {
	c, figures := b.cluster, &largestResult{
		Services: len(b.cluster.plan.Services), OfflineRouters: b.scaleCount(largestOfflineRouterCount), OfflineIdentities: b.scaleCount(largestOfflineIdentityCount),
	}
	b.result.Largest = figures
	members, service := &apiv1.Selector{AnyOf: []string{"member"}}, &apiv1.Selector{Names: []string{addressableService}}
	objects := store.Put(&apiv1.Service{Name: addressableService, Addressable: true},
		&apiv1.Policy{Name: "members-bind-devices", Action: apiv1.Action_ACTION_BIND, Identities: members, Services: service},
		&apiv1.Policy{Name: "members-dial-devices", Action: apiv1.Action_ACTION_DIAL, Identities: members, Services: service}).Puts
	for index := range figures.OfflineRouters {
		router := store.NewObject(&apiv1.Router{Name: fmt.Sprint("offline-", index), Region: c.plan.RegionName(c.plan.Routers[index%len(c.plan.Routers)]), Attributes: []string{string(scenario.Access)}})
		bootstrap.SetKey(router, c.DeriveKey(pki.RoleRouter, math.MaxUint32-uint32(index)))
		objects = append(objects, router)
	}
	for index := range figures.OfflineIdentities {
		// Nothing signs with these keys.
		objects = append(objects, store.NewObject(&apiv1.Identity{Name: fmt.Sprint("offline-", index), Attributes: []string{"member"}, PublicKey: fmt.Appendf(nil, "%032d", index)}))
	}
	for batch := range slices.Chunk(objects, bulkBatchLength) {
		if err := c.applyBatch(ctx, batch); err != nil {
			return fmt.Errorf("apply the offline objects and the addressable service: %w", err)
		}
	}
	return nil
}

// describeListener returns the presence of member's listener of the addressable service, without its proof.
func describeListener(member *device) *wirev1.Presence {
	handshakeKey := fmt.Appendf(nil, "%065d", member.Identity)
	return &wirev1.Presence{
		HostId: uint32(member.Identity), HostKey: member.getPublicKey(), HandshakeKey: handshakeKey, Instance: member.Name(),
		Binding: uint64(protocol.DeriveBinding(member.getPublicKey(), handshakeKey)), Online: true, IsAddressable: true,
	}
}

// bindDevices gives each of the first count devices a listener at its router.
func (f *fleet) bindDevices(ctx context.Context, count int) error {
	listed, err := f.cluster.admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, Name: addressableService})
	if err != nil {
		return err
	}
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		hostCount, _ := slices.BinarySearch(r.devices, int32(count))
		for batch := range slices.Chunk(r.devices[:hostCount], presenceBatchLength) {
			report := new(wirev1.PresenceReport)
			for _, index := range batch {
				member := &f.devices[index]
				presence := describeListener(member)
				presence.ServiceId = listed.Objects[0].GetService().Id
				presence.Proof = token.SignListener(member.key, f.cluster.Root.ClusterID, addressableService, ids.Binding(presence.Binding), presence.HandshakeKey)
				report.Terminators = append(report.Terminators, presence)
			}
			r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: report}})
		}
		_, err := r.call(ctx, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}})
		return err
	})
}

// newHostDialBuilder dials one of the first count devices by name, and requires a ticket for exactly its listener.
func (f *fleet) newHostDialBuilder(count int) requestBuilder {
	return func(member *device, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
		host := &f.devices[random.IntN(count)]
		dial := &wirev1.DialRequest{Device: f.describeDevice(member), Token: member.token, Service: addressableService, Host: host.Name(), MinIndex: f.configurationIndex}
		return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: dial}}, func(reply *wirev1.ControllerMessage, err error) error {
			listeners := reply.GetDial().GetTicket().GetListeners()
			isRight := len(listeners) == 1 && listeners[0].Binding == describeListener(host).Binding
			if err == nil && (!isRight || listeners[0].Egresses[0].RouterId != host.router.id()) {
				return fmt.Errorf("listeners=%v, expected that of %s at router_id=%d", listeners, host.Name(), host.router.id())
			}
			return err
		}
	}
}

func (b *benchmark) measureLargest(ctx context.Context, routers *fleet, offered load) error {
	figures := b.result.Largest
	figures.AddressableListeners = b.scaleCount(largestAddressableCount)
	if err := routers.bindDevices(ctx, figures.AddressableListeners); err != nil {
		return err
	}
	if err := b.waitForRecords(ctx); err != nil {
		return err
	}
	offered.measured = routers.newCircuitStream(b.missShare)
	offered.background[slices.IndexFunc(offered.background, func(other backgroundStream) bool { return other.name == kindLogin })].rate = largestLoginRate * b.size
	hostDials := routers.newRequestStream(nameHostDials, routers.newHostDialBuilder(figures.AddressableListeners))
	offered.background = append(offered.background, backgroundStream{nameHostDials, hostDials, largestHostDialRate * b.size})
	if err := b.measureController(ctx, offered); err != nil {
		return err
	}
	startedAt := time.Now()
	if _, err := b.cluster.admin.GetStatus(ctx); err != nil {
		return err
	}
	figures.StatusMs = time.Since(startedAt).Milliseconds()
	return routers.verifyRecords(ctx)
}

// waitForRecords returns once the log has the hosts' terminators, which a running cluster would have committed long ago.
func (b *benchmark) waitForRecords(ctx context.Context) error {
	expectedCount := 2 * len(b.cluster.plan.Services)
	return retryUntilSuccess(ctx, func() error {
		recordCount := 0
		err := b.cluster.admin.VisitPages(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_TERMINATOR_RECORD}}, func(page *apiv1.ListResponse) error {
			recordCount += len(page.Objects)
			return nil
		})
		if err == nil && recordCount < expectedCount {
			return fmt.Errorf("record_count=%d, expected %d", recordCount, expectedCount)
		}
		return err
	})
}
