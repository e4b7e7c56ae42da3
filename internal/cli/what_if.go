package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newWhatIfCommand() *cobra.Command {
	var regions, routers []string
	command := &cobra.Command{
		Use: "what-if [--region NAME]... [--router NAME]...", Short: "Show what the loss of regions or routers would do", Args: cobra.NoArgs,
		Long: "Show what the loss of regions or routers would do, from live state, with or without quorum. The flags describe one loss.\n" +
			"With no flag, each region is tried twice: its controllers and transit routers, and all of it.",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			response, err := api.PredictLoss(ctx, regions, routers)
			if err != nil {
				return err
			}
			return a.writeResult(output.Object{response}, func(text *output.Text) { writePredictions(text, response) })
		}),
	}
	command.Flags().StringArrayVar(&regions, "region", nil, "lose the controllers, routers and hosts of the region with this `NAME` (repeatable)")
	command.Flags().StringArrayVar(&routers, "router", nil, "lose the router with this `NAME` (repeatable)")
	return command
}

func writePredictions(text *output.Text, response *apiv1.PredictLossResponse) {
	text.WriteHeader("LOSS KEEPS_QUORUM CUT_OFF_ROUTERS LOST_SERVICES DISPLACED_DEVICES STRANDED_DEVICES SATURATED_ROUTERS")
	for _, item := range response.Items {
		text.WriteRow(item.Loss, item.KeepsQuorum, len(item.CutOffRouters), len(item.LostServices), item.DisplacedDeviceCount, item.StrandedDeviceCount, len(item.SaturatedRouters))
	}
	for _, item := range response.Items {
		writeNames := func(label string, names []string) {
			if len(names) > 0 {
				text.WriteLine("Without %s, %s: %s", item.Loss, label, strings.Join(names, ", "))
			}
		}
		writeNames("cut off", item.CutOffRouters)
		writeNames("lost", item.LostServices)
		writeNames("lost if their hosts are there", item.PossiblyLostServices)
		writeNames("saturated (an estimate)", item.SaturatedRouters)
	}
	writePlacementAdvice(text, response.PlacementAdvice)
	text.WriteLine("(controller %s, index %d)", response.Controller, response.Index)
}
