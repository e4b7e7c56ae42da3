package linkbench

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// residentLoad describes the clients that use the router under test before a herd arrives. They run in a
// process of their own, because the herd saturates this one, and their latency would be that of its run queue.
type residentLoad struct {
	IdentityFiles []string `json:"identity_files"`
	Router        string   `json:"router"`
	Services      []string `json:"services"`
	Seed          uint64   `json:"seed"`
	// The load starts at once, and is measured for Duration from MeasuredFrom.
	MeasuredFrom time.Time     `json:"measured_from"`
	Duration     time.Duration `json:"duration"`
}

type residentResult struct {
	Connects workload.Latencies    `json:"connects"`
	LagP99Ms workload.Milliseconds `json:"lag_p99_ms"`
}

// runResidents offers load from a new process.
func (n *roleNetwork) runResidents(ctx context.Context, load residentLoad) (residentResult, error) {
	// An infinite latency is encoded as null, which leaves its field unchanged.
	infinite := workload.Milliseconds(math.Inf(1))
	result := residentResult{Connects: workload.Latencies{P50: infinite, P99: infinite, Max: infinite}}
	simulator, pathErr := os.Executable()
	encoded, encodeErr := json.Marshal(load)
	if err := errors.Join(pathErr, encodeErr); err != nil {
		return result, err
	}
	output, err := n.namespace.Run(ctx, simulator, "bench", "herd-residents", string(encoded))
	if err == nil {
		err = json.Unmarshal([]byte(output), &result)
	}
	return result, err
}

func newResidentsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "herd-residents JSON", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var load residentLoad
			if err := json.Unmarshal([]byte(arguments[0]), &load); err != nil {
				return err
			}
			result, err := load.offer(command.Context())
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
		},
	}
}

func (l residentLoad) offer(ctx context.Context) (result residentResult, err error) {
	clients := make([]*sdk.Client, len(l.IdentityFiles))
	for index, identityFile := range l.IdentityFiles {
		if clients[index], err = sdk.Open(ctx, identityFile, sdk.WithRouters(l.Router)); err == nil {
			err = clients[index].Connect(ctx)
		}
		if err != nil {
			return result, err
		}
	}
	load := newConnectLoad(clients, l.Services, rand.NewPCG(l.Seed, 0))
	outcomes := load.offer(ctx, loadPhase{residentRate, time.Until(l.MeasuredFrom)}, loadPhase{residentRate, l.Duration})[1]
	result.LagP99Ms = findLagP99(outcomes)
	result.Connects, err = summarize(outcomes)
	return result, err
}
