package command

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const maxShardCount = 1000

func newPlanCommand() *cobra.Command {
	spec := process.Spec{BasePort: workerBasePort}
	command := &cobra.Command{
		Use:   "plan SCENARIO.yaml [--shards N]",
		Short: "Validate a scenario, and show what each shard would run",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if count := spec.Layout.ShardCount; count < 1 || count > maxShardCount {
				return inputError{fmt.Errorf("--shards %d must be from 1 to %d", count, maxShardCount)}
			}
			spec.Hosts = slices.Repeat([]string{"localhost"}, spec.Layout.ShardCount)
			deployment, err := loadDeployment(spec, arguments[0])
			if err != nil {
				return err
			}
			return writeShardTable(deployment, command.OutOrStdout())
		},
	}
	addPlanFlags(command, &spec)
	addPlacementFlags(command, &spec)
	command.Flags().IntVar(&spec.Layout.ShardCount, "shards", 1, "divide the run among `N` machines")
	return command
}

type shardSummary struct {
	controllers               []string
	roleCounts                map[scenario.Role]int
	processCount, deviceCount int
	// serviceShare is the fraction of all connects that end at the shard's hosts with no fault, and peakServiceShare after an outage.
	serviceShare, peakServiceShare float64
}

func writeShardTable(deployment *process.Deployment, output io.Writer) error {
	p, layout := deployment.Plan, deployment.Layout
	summaries := make([]shardSummary, len(layout.ShardRegions))
	for index := range summaries {
		summaries[index].roleCounts = map[scenario.Role]int{}
	}
	for _, planned := range layout.Processes {
		summaries[planned.Shard].processCount++
	}
	loads, peakLoads := p.EstimateLoads(func(plan.NodeID) bool { return false }), p.EstimatePeakLoads()
	for _, node := range p.Nodes {
		summary := &summaries[layout.NodeShards[node.ID]]
		summary.roleCounts[node.Role]++
		if node.Role == scenario.Controller {
			summary.controllers = append(summary.controllers, node.Name)
		}
		if node.Role == scenario.Host {
			summary.serviceShare += loads[node.ID]
			summary.peakServiceShare += peakLoads[node.ID]
		}
	}
	for _, device := range p.Devices {
		summaries[layout.NodeShards[device.Site]].deviceCount++
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tREGION\tPROCESSES\tCONTROLLERS\tTRANSIT\tHOSTING\tACCESS\tDEVICES\tSERVED\tPEAK\tCORES")
	for shard, summary := range summaries {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%d\t%d\t%d\t%d\t%.1f%%\t%.1f%%\t%.1f\n", shard, cmp.Or(layout.ShardRegions[shard], "-"), summary.processCount,
			cmp.Or(strings.Join(summary.controllers, ","), "-"), summary.roleCounts[scenario.Transit], summary.roleCounts[scenario.Hosting],
			summary.roleCounts[scenario.Access], summary.deviceCount, 100*summary.serviceShare, 100*summary.peakServiceShare, layout.ShardCores[shard])
	}
	return table.Flush()
}
