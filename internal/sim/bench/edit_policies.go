package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	teamSize = 300
	// Each group has groupSize services. A team's policy selects one group, and until its edit also the extra one.
	groupCount, groupSize = 1000, 5
	// wideEditCount policies select every identity.
	wideEditCount    = 10
	connectPeriod    = 5 * time.Millisecond
	revocationPeriod = 500 * time.Millisecond
)

type policiesResult struct {
	Identities int `json:"identities"`
	Policies   int `json:"policies"`
	// WideEdits each take five services from every identity, and Edits from one team.
	WideEdits       workload.Latencies    `json:"wide_edits"`
	Edits           workload.Latencies    `json:"edits"`
	OtherWrites     workload.Latencies    `json:"other_writes"`
	Revocations     workload.Latencies    `json:"revocations"`
	Connects        workload.Latencies    `json:"connects"`
	ControllerCPUMs workload.Milliseconds `json:"controller_cpu_ms"`
}

type policiesBenchmark struct {
	identityCount, policyCount, ingressCount, deviceCount, editRate int
}

func newPoliciesCommand() *cobra.Command {
	var p policiesBenchmark
	return newEditCommand("policies", "Measure narrowing policy edits, and revocations beside them", []countFlag{
		{&p.identityCount, "identities", 300_000, teamSize, "offline identities, in teams of 300"},
		{&p.policyCount, "policies", 10_000, 1, "dial policies of teams; each is edited at most once"},
		{&p.ingressCount, "routers", 20, 1, "ingresses"},
		{&p.deviceCount, "devices", 1000, 1, "connected devices"},
		{&p.editRate, "rate", 100, 1, "narrowing edits a second"},
	}, p.measure)
}

func (p *policiesBenchmark) formatTeam(number int) string {
	return fmt.Sprint("team-", number%(p.identityCount/teamSize))
}

// buildPolicy returns a team's policy, which selects extraGroups too.
func (p *policiesBenchmark) buildPolicy(number int, extraGroups ...string) *apiv1.Object {
	return newDialPolicy(fmt.Sprint("team-policy-", number), p.formatTeam(number), append(extraGroups, fmt.Sprint("group-", number%groupCount))...)
}

func buildWidePolicy(number int, extraGroups ...string) *apiv1.Object {
	return newDialPolicy(fmt.Sprint("wide-policy-", number), clientAttribute, append(extraGroups, commonAttribute)...)
}

// loadConfiguration gives each policy an extra group of its own, so that each edit takes access away.
func (p *policiesBenchmark) loadConfiguration(ctx context.Context, n *editNetwork, editCount int) (firstDevice int, err error) {
	listAttributes := func(offset int) []string { return []string{clientAttribute, p.formatTeam(offset)} }
	if _, err := n.createIdentities(ctx, p.identityCount, false, listAttributes); err != nil {
		return 0, err
	}
	n.logger.Info("identities are committed", "count", p.identityCount)
	extraCount := wideEditCount + editCount
	err = n.createObjects(ctx, (extraCount+groupCount)*groupSize, func(number int) *apiv1.Object {
		group := fmt.Sprint("extra-", number/groupSize)
		if number/groupSize >= extraCount {
			group = fmt.Sprint("group-", number/groupSize-extraCount)
		}
		return store.NewObject(&apiv1.Service{Name: formatService(number), Attributes: []string{group}})
	})
	if err != nil {
		return 0, err
	}
	err = n.createObjects(ctx, wideEditCount+p.policyCount, func(number int) *apiv1.Object {
		if number < wideEditCount {
			return buildWidePolicy(number, fmt.Sprint("extra-", number))
		}
		return p.buildPolicy(number-wideEditCount, fmt.Sprint("extra-", number))
	})
	if err != nil {
		return 0, err
	}
	return n.createIdentities(ctx, p.deviceCount, true, listAttributes)
}

// openStreams returns count new identities' names, each with an open stream.
func openStreams(ctx context.Context, n *editNetwork, count int) (names []string, streams []workload.Echo, err error) {
	first, err := n.createClients(ctx, count)
	if err != nil {
		return nil, nil, err
	}
	clients, err := n.connectClients(ctx, first, count)
	if err != nil {
		return nil, nil, err
	}
	for offset, client := range clients {
		stream, err := workload.OpenEcho(ctx, newDialFunc(client, echoService))
		if err != nil {
			return nil, nil, err
		}
		names, streams = append(names, formatIdentity(first+offset)), append(streams, stream)
	}
	return names, streams, nil
}

// revokeIdentity deletes the identity, and returns once its stream has ended.
func revokeIdentity(ctx context.Context, n *editNetwork, name string, stream workload.Echo) error {
	if err := stream.Exchange(workload.RequestTimeout); err != nil {
		return fmt.Errorf("the stream of %s has ended before its revocation: %w", name, err)
	}
	deadline := time.Now().Add(workload.RequestTimeout)
	if err := n.deleteObject(ctx, apiv1.Kind_KIND_IDENTITY, name); err != nil {
		return err
	}
	_ = stream.SetReadDeadline(deadline)
	if _, err := stream.Read(make([]byte, 1)); err == nil || !time.Now().Before(deadline) {
		return fmt.Errorf("the stream of %s is open %s after its revocation", name, workload.RequestTimeout)
	}
	return nil
}

// measureNumbered calls request with 0, 1 and so on, once in each period of duration.
func measureNumbered(ctx context.Context, period, duration time.Duration, request func(ctx context.Context, number int) error) (workload.Latencies, error) {
	var next atomic.Int64
	return workload.MeasureRequests(ctx, workload.Schedule{Period: period, Duration: duration}, func(ctx context.Context) error {
		return request(ctx, int(next.Add(1)-1))
	})
}

func (p *policiesBenchmark) measure(ctx context.Context, n *editNetwork) (any, error) {
	editPeriod := time.Second / time.Duration(p.editRate)
	editCount := int(n.duration / editPeriod)
	if editCount > p.policyCount {
		return nil, fmt.Errorf("--rate and --duration give %d edits, expected at most --policies=%d", editCount, p.policyCount)
	}
	firstDevice, err := p.loadConfiguration(ctx, n, editCount)
	if err != nil {
		return nil, err
	}
	if err := n.startNetwork(ctx, p.ingressCount); err != nil {
		return nil, err
	}
	clients, err := n.connectClients(ctx, firstDevice, p.deviceCount)
	if err != nil {
		return nil, err
	}
	names, streams, err := openStreams(ctx, n, int(n.duration/revocationPeriod))
	if err != nil {
		return nil, err
	}
	// The first device loses these through the first wide edit, and the first edit of its team.
	lostServices := []string{formatService(0), formatService(wideEditCount * groupSize)}
	for _, service := range lostServices {
		if err := verifyListed(ctx, clients[0], service); err != nil {
			return nil, err
		}
	}

	measured := &policiesResult{Identities: n.identityCount, Policies: wideEditCount + p.policyCount}
	var group errgroup.Group
	startStream := func(latencies *workload.Latencies, period time.Duration, request func(context.Context, int) error) {
		group.Go(func() (err error) {
			*latencies, err = measureNumbered(ctx, period, n.duration, request)
			return err
		})
	}
	commitObject := func(ctx context.Context, object *apiv1.Object) error {
		return n.commit(ctx, &apiv1.Transaction{Puts: []*apiv1.Object{object}})
	}
	measured.ControllerCPUMs, err = measureCPU(n.cluster.servers, func() error {
		startStream(&measured.WideEdits, n.duration/wideEditCount, func(ctx context.Context, number int) error { return commitObject(ctx, buildWidePolicy(number)) })
		startStream(&measured.Edits, editPeriod, func(ctx context.Context, number int) error { return commitObject(ctx, p.buildPolicy(number)) })
		startStream(&measured.OtherWrites, time.Second/referenceWriteRate, func(ctx context.Context, number int) error {
			return n.commit(ctx, store.Put(&apiv1.Identity{Name: fmt.Sprint(writtenNamePrefix, number)}))
		})
		startStream(&measured.Revocations, revocationPeriod, func(ctx context.Context, number int) error {
			return revokeIdentity(ctx, n, names[number], streams[number])
		})
		startStream(&measured.Connects, connectPeriod, func(ctx context.Context, number int) error {
			return newDialFunc(clients[number%len(clients)], echoService).Connect(ctx)
		})
		return group.Wait()
	})
	for _, service := range lostServices {
		if err == nil {
			err = verifyDenial(ctx, clients[0], service)
		}
	}
	return measured, err
}
