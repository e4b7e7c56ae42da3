// Package admin plays the administrators: it applies a run's configuration,
// and then writes, reads and revokes through the API while recording each answer.
package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// operatorCount is the number of clients that each keep their own highest index.
	operatorCount = 4
	// identityBatchSize is the size of set-up's transactions.
	identityBatchSize = 10_000
	// finalReadTimeout bounds the attempts at the read that ends the run.
	finalReadTimeout = 3 * time.Second
)

// Admin is the process.Role of the administrators' process.
type Admin struct {
	child      *process.Child
	cluster    *provision.Cluster
	operators  []*operator
	operations process.Operations
}

// New returns the role of child.
func New(child *process.Child, cluster *provision.Cluster) (*Admin, error) {
	a := &Admin{child: child, cluster: cluster}
	for index := range operatorCount {
		next, err := newOperator(child, cluster, uint32(index+1))
		if err != nil {
			return nil, err
		}
		a.operators = append(a.operators, next)
	}
	return a, nil
}

// SetUp applies the configuration, and moves the leader to the scenario's region.
func (a *Admin) SetUp(ctx context.Context) error {
	identities, err := a.cluster.BuildIdentities(ctx)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(identities, identityBatchSize))
	batches = append(batches, buildRegisters(listAllKeys(), 0), a.cluster.BuildNetwork())
	api := a.operators[0].clients[anyController]
	for index, batch := range batches {
		request := &apiv1.ApplyRequest{RequestId: fmt.Sprintf("set-up-%d", index), Transaction: &apiv1.Transaction{Puts: batch}}
		err := a.child.Retry(ctx, "apply the configuration", func(ctx context.Context) error {
			_, err := api.Apply(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
	}
	a.child.Logger.Info("the configuration is applied", "index", api.Index())
	for _, current := range a.operators {
		current.clients[anyController].ObserveIndex(api.Index())
		if err := a.child.Retry(ctx, "connect to every controller", current.connect); err != nil {
			return err
		}
	}
	return a.child.Retry(ctx, "move the leader", func(ctx context.Context) error { return a.transferLeader(ctx, api) })
}

// transferLeader fails until the voters are placed, because the ground truth assumes that they are.
func (a *Admin) transferLeader(ctx context.Context, api *apiclient.Client) error {
	status, err := api.GetStatus(ctx)
	if err != nil {
		return err
	}
	topology, hasVoter := &a.child.Plan.Scenario.Topology, map[string]bool{}
	var candidates []string
	for _, member := range status.Members {
		if !member.Voter {
			continue
		}
		if topology.VoterPlacement == scenario.VotersPerRegion && hasVoter[member.Region] {
			return fmt.Errorf("region %s has more than one voter", member.Region)
		}
		if hasVoter[member.Region] = true; topology.LeaderRegion == "" || topology.LeaderRegion == member.Region {
			candidates = append(candidates, member.Name)
		}
	}
	if len(candidates) == 0 {
		return fmt.Errorf("leader_region=%q has no voter", topology.LeaderRegion)
	}
	if !slices.Contains(candidates, status.Leader) {
		_, err = api.TransferLeader(ctx, candidates[0])
	}
	return err
}

// RunTraffic returns after the last answer.
func (a *Admin) RunTraffic(ctx context.Context) {
	source := a.child.Plan.Scenario
	load := &source.Traffic.Admin
	read := func(linearizable bool) startFunc {
		return func(random *rand.Rand) func() {
			reader, target := a.drawOperator(random)
			return func() { _ = reader.read(ctx, target, linearizable) }
		}
	}
	write := func(random *rand.Rand) func() {
		writer, target := a.drawOperator(random)
		keys := drawKeys(random)
		return func() { writer.write(ctx, target, keys) }
	}
	a.generatePoisson(ctx, "writes", load.WriteRate, write)
	drawChange := a.cluster.NewChangeSource()
	a.generatePoisson(ctx, "changes", load.ChangeRate, func(random *rand.Rand) func() {
		writer, target := a.drawOperator(random)
		keys, change := drawKeys(random), drawChange(random)
		return func() { writer.write(ctx, target, keys, change) }
	})
	a.generatePoisson(ctx, "reads", load.ReadRate, read(false))
	a.generatePoisson(ctx, "linearizable reads", load.LinearizableReadRate, read(true))
	for index, burst := range load.Bursts {
		a.operations.Go(func() {
			random := a.child.Plan.NewRandom("admin burst", index)
			for count := 0; count < burst.Writes && a.child.SleepUntil(ctx, burst.At+burst.Over*time.Duration(count)/time.Duration(burst.Writes)); count++ {
				a.operations.Go(write(random))
			}
		})
	}
	for index := range source.Traffic.Revocations {
		a.operations.Go(func() { a.revoke(ctx, index) })
	}
	for index := range source.Traffic.Grants {
		a.operations.Go(func() { a.grant(ctx, index) })
	}
	// A leader election during the rest of set-up may have moved the leader.
	if a.child.SleepUntil(ctx, -time.Second/2) {
		if err := a.transferLeader(ctx, a.operators[0].clients[anyController]); err != nil {
			a.child.Logger.Warn("the leader may be outside leader_region", "error", err)
		}
	}
	a.child.SleepUntil(ctx, source.Duration)
	a.operations.Wait()
	a.readFinalState(ctx)
	a.recordFinalStates(ctx)
}

// startFunc draws an operation's parameters, and returns the operation.
type startFunc func(*rand.Rand) func()

func (a *Admin) generatePoisson(ctx context.Context, purpose string, rate float64, start startFunc) {
	random, duration := a.child.Plan.NewRandom("admin "+purpose, 0), a.child.Plan.Scenario.Duration
	a.operations.Go(func() {
		// A rate of 0 puts the first arrival at infinity.
		for seconds := random.ExpFloat64() / rate; seconds < duration.Seconds(); seconds += random.ExpFloat64() / rate {
			if !a.child.SleepUntil(ctx, time.Duration(seconds*float64(time.Second))) {
				return
			}
			a.operations.Go(start(random))
		}
	})
}

// drawOperator returns an operator and the controller that it asks. Half of the
// requests, and those drawn for a controller that is down, let the client choose.
func (a *Admin) drawOperator(random *rand.Rand) (*operator, target) {
	p := a.child.Plan
	drawn, index := a.operators[random.IntN(len(a.operators))], random.IntN(2*len(p.Controllers))
	if index >= len(p.Controllers) || !a.child.Truth.IsRunning(p.Controllers[index], a.child.Now()) {
		return drawn, anyController
	}
	return drawn, target(p.Nodes[p.Controllers[index]].ObjectID)
}

// readFinalState shows whether every acknowledged write survived, if there is quorum at the end.
func (a *Admin) readFinalState(ctx context.Context) {
	deadline := time.Now().Add(finalReadTimeout)
	for a.operators[0].read(ctx, anyController, true) != nil && time.Now().Before(deadline) && process.Sleep(ctx, retryDelay) {
	}
}

// Measure returns nothing, because no fault targets the administrators.
func (a *Admin) Measure(context.Context) timeline.Scores { return nil }

// AddTotals adds nothing, because every operation records itself.
func (a *Admin) AddTotals(*process.Sample) {}

// Finish does nothing, because every operation records itself.
func (a *Admin) Finish() {}
