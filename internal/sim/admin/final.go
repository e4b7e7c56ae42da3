package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxFinalRounds bounds the attempts to read every controller at one index.
	maxFinalRounds    = 3
	finalStateTimeout = 10 * time.Second
)

var comparedKinds = []apiv1.Kind{
	apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_ROUTER,
	apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_CONTROLLER,
}

// recordFinalStates records a digest of the configuration of each running controller.
func (a *Admin) recordFinalStates(ctx context.Context) {
	p, reader := a.child.Plan, a.operators[0]
	var states []history.FinalState
	for _, id := range p.Controllers {
		if a.child.Truth.IsRunning(id, a.child.Now()) {
			states = append(states, history.FinalState{Controller: ids.Controller(p.Nodes[id].ObjectID)})
		}
	}
	for round := 1; ; round++ {
		var reads sync.WaitGroup
		for index := range states {
			reads.Go(func() { states[index] = reader.readState(ctx, states[index].Controller) })
		}
		reads.Wait()
		isBehind := func(state history.FinalState) bool {
			return state.Code == apierror.StaleReplica || state.Code == 0 && state.Index < reader.clients[anyController].Index()
		}
		if round == maxFinalRounds || !slices.ContainsFunc(states, isBehind) || !process.Sleep(ctx, retryDelay) {
			break
		}
	}
	for _, state := range states {
		history.Append(a.child.Recorder, state)
	}
}

func (o *operator) readState(ctx context.Context, controller ids.Controller) history.FinalState {
	ctx, cancel := context.WithTimeout(ctx, finalStateTimeout)
	defer cancel()
	state := history.FinalState{Start: o.child.Now(), Controller: controller}
	response, err := o.clients[controller].List(ctx, &apiv1.ListRequest{Kinds: comparedKinds, MinIndex: o.clients[anyController].Index()})
	state.End = o.child.Now()
	if err == nil {
		var encoded []byte
		encoded, err = proto.MarshalOptions{Deterministic: true}.Marshal(response)
		state.Index = response.Index
		state.Digest = xxhash.Sum64(encoded)
		o.clients[anyController].ObserveIndex(response.Index)
	}
	if state.Code = apierror.CodeOf(err); err != nil {
		o.logUnexpected("final read", target(controller), err)
	}
	return state
}
