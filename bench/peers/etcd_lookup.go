package main

import (
	"bytes"
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newEtcdLookupCommand() *cobra.Command {
	return newEtcdCommand("etcd-lookup", "Serializable reads of one key from one etcd member", 1, setUpEtcdLookups)
}

// setUpEtcdLookups stores each team's view as one value, which is the least work that etcd can do for a lookup.
func setUpEtcdLookups(ctx context.Context, environment *bench.Environment, clients etcdClients) (bench.Workload, error) {
	views := make([]*etcdserverpb.PutRequest, len(environment.Plan.Teams))
	var minRevision int64
	for team := range views {
		var view wirev1.ServiceView
		for _, name := range environment.Plan.ListServiceNames(team) {
			view.Services = append(view.Services, &wirev1.ServiceEntry{Name: name})
		}
		encoded, err := view.MarshalVT()
		if err != nil {
			return bench.Workload{}, err
		}
		views[team] = &etcdserverpb.PutRequest{Key: []byte(formatViewName(team)), Value: encoded}
		response, err := clients[0].Put(ctx, views[team])
		if err != nil {
			return bench.Workload{}, fmt.Errorf("put %s: %w", views[team].Key, err)
		}
		minRevision = response.Header.Revision
	}
	return bench.Workload{InitialRate: 2 * initialLookupRate, Call: func(random uint64) (func() error, error) {
		expected := views[drawTeam(environment.Plan, random)]
		response, err := clients.pickClient(random).Range(ctx, &etcdserverpb.RangeRequest{Key: expected.Key, Serializable: true})
		return func() error {
			if len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, expected.Value) || response.Header.Revision < minRevision {
				return fmt.Errorf("read of %s: response=%v, expected value=%q and revision>=%d", expected.Key, response, expected.Value, minRevision)
			}
			return nil
		}, err
	}}, nil
}
