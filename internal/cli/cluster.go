package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const memberSyntax = "NAME,REGION,HOST:PORT"

var placementsByName = map[string]apiv1.Placement{"all": apiv1.Placement_PLACEMENT_ALL, "per_region": apiv1.Placement_PLACEMENT_PER_REGION}

func (a *application) newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Create, inspect and change the set of controllers",
		a.newInitCommand(), a.addLocalSocketFlag(a.newStatusCommand()), a.addLocalSocketFlag(a.newWhatIfCommand()),
		a.newAddCommand(), a.newRemoveCommand(), a.newTransferLeaderCommand(),
		a.newRecoverCommand(), a.newTrustDiskCommand(), a.newStepTimeCommand(),
		a.newRotateSigningKeyCommand(), a.newRotateCACommand(), a.newRetireCACommand())
}

func parseMember(text, metricsAddress string) (bootstrap.Member, error) {
	fields := strings.Split(text, ",")
	if len(fields) != 3 || !nodeconfig.IsAddress(fields[2]) {
		return bootstrap.Member{}, newUsageError("--member=%q, expected %s", text, memberSyntax)
	}
	member := bootstrap.Member{Name: fields[0], Region: fields[1], Address: fields[2]}
	if metricsAddress == "off" {
		return member, nil
	}
	member.MetricsAddress = metricsAddress
	return member, checkAddress("metrics-listen", metricsAddress)
}

func addMetricsFlag(command *cobra.Command) *string {
	return command.Flags().String("metrics-listen", nodeconfig.DefaultMetricsAddress, "`HOST:PORT` for metrics in the new config files, or off")
}

func (a *application) newInitCommand() *cobra.Command {
	var (
		plan            bootstrap.Plan
		members         []string
		outputDirectory string
	)
	command := &cobra.Command{
		Use: "init --out DIR --member " + memberSyntax + "...", Short: "Create a new cluster's CA, controller directories and admin identity, offline", Args: cobra.NoArgs,
	}
	addRequiredString(command, &outputDirectory, "out", "`DIR` to write to")
	command.Flags().StringArrayVar(&members, "member", nil, "a controller, as `"+memberSyntax+"` (repeatable)")
	_ = command.MarkFlagRequired("member")
	addLimitFlags(command, &plan.SessionTTL, &plan.MaxIsolation)
	metricsAddress := addMetricsFlag(command)
	placement := command.Flags().String("voter-placement", "all", "which controllers vote: all, or per_region for one in each of at least three regions")
	command.RunE = func(*cobra.Command, []string) error {
		if plan.VoterPlacement = placementsByName[*placement]; plan.VoterPlacement == apiv1.Placement_PLACEMENT_UNSPECIFIED {
			return newUsageError("--voter-placement=%q, expected all or per_region", *placement)
		}
		for _, text := range members {
			member, err := parseMember(text, *metricsAddress)
			if err != nil {
				return err
			}
			plan.Members = append(plan.Members, member)
		}
		cluster, err := bootstrap.NewCluster(plan)
		if err != nil {
			return err
		}
		files, err := cluster.Save(outputDirectory)
		if err != nil {
			return err
		}
		return a.printClusterFiles(plan, files)
	}
	return command
}

func (a *application) printClusterFiles(plan bootstrap.Plan, files bootstrap.Files) error {
	var regions []string
	for _, member := range plan.Members {
		regions = append(regions, member.Region)
	}
	placementAdvice := advice.ComparePlacements(regions, plan.VoterPlacement)
	paths := map[string]string{"root_key_file": files.RootKeyFile, "admin_identity": files.AdminIdentity, "ca_file": files.CAFile}
	if placementAdvice != "" {
		paths["placement_advice"] = placementAdvice
	}
	return a.writeResult(paths, func(text *output.Text) {
		text.WriteRow(files.RootKeyFile, "root CA key: keep it offline")
		text.WriteRow(files.AdminIdentity, "admin identity, for --identity")
		text.WriteRow(files.CAFile, "root CA certificate (public)")
		for index, member := range plan.Members {
			text.WriteRow(files.Controllers[index].Directory, "move to "+member.Address)
		}
		if len(regions) > 1 && plan.VoterPlacement != apiv1.Placement_PLACEMENT_PER_REGION {
			for _, share := range advice.ListCriticalRegions(regions) {
				text.WriteLine("Warning: %s", share.FormatWarning())
			}
		}
		writePlacementAdvice(text, placementAdvice)
		text.WriteLine("On each controller's host, run: holdfast controller run --config DIRECTORY/controller.yaml")
	})
}

func (a *application) newAddCommand() *cobra.Command {
	var memberText, rootKeyFile, outputDirectory string
	command := &cobra.Command{
		Use: "add --member " + memberSyntax + " --root-key FILE --out DIR", Short: "Add a controller and write its directory", Args: cobra.NoArgs,
	}
	addRequiredString(command, &memberText, "member", "the controller, as `"+memberSyntax+"`")
	addRequiredString(command, &rootKeyFile, "root-key", "the root CA key `FILE` from cluster init")
	addRequiredString(command, &outputDirectory, "out", "`DIR` in which to create the directory NAME")
	metricsAddress := addMetricsFlag(command)
	command.RunE = a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
		member, err := parseMember(memberText, *metricsAddress)
		if err != nil {
			return err
		}
		files, err := bootstrap.AddController(ctx, api, rootKeyFile, member, outputDirectory)
		if err != nil {
			return err
		}
		a.refreshControllers(ctx, api)
		return a.writeResult(map[string]string{"directory": files.Directory, "config_file": files.ConfigFile}, func(text *output.Text) {
			text.WriteLine("Added %s. Move %s to %s and start it there. It votes once it has caught up, unless voter_placement makes it a standby.", member.Name, files.Directory, member.Address)
			if files.LacksSecondRegion {
				text.WriteLine(regionWarning)
			}
		})
	})
	return command
}

func (a *application) newRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "remove NAME", Short: "Remove a controller and distrust its keys", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			transaction := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: arguments[0]}}}
			response, err := api.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction})
			if err != nil {
				return err
			}
			if err := api.WaitForRemoval(ctx, arguments[0], response.Index); err != nil {
				return err
			}
			a.refreshControllers(ctx, api)
			return a.writeResult(output.Object{response}, func(text *output.Text) {
				text.WriteLine("Removed %s at index %d. Its records are missing from `holdfast audit` and the console from now on.", arguments[0], response.Index)
				if !response.RegionDurable {
					text.WriteLine(regionWarning)
				}
			})
		}),
	}
}

func (a *application) newTransferLeaderCommand() *cobra.Command {
	return &cobra.Command{
		Use: "transfer-leader NAME", Short: "Make a controller the leader", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			response, err := api.TransferLeader(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.writeSummary(output.Object{response}, "%s is the leader.", response.Leader)
		}),
	}
}
