package command

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/admin"
	"github.com/wirrin-logistics/holdfast/internal/sim/node"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/traffic"
)

const childCommandName = "child"

// newChildCommand is what a supervisor starts. NAME only labels the process in listings.
func newChildCommand() *cobra.Command {
	return &cobra.Command{
		Use:    childCommandName + " NAME",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, _ []string) error {
			child, err := process.NewChild(os.Stdin, os.NewFile(process.ReportDescriptor, "reports"))
			if err != nil {
				return err
			}
			role, err := createRole(child)
			if err != nil {
				return err
			}
			return child.Run(command.Context(), role)
		},
	}
}

func createRole(child *process.Child) (process.Role, error) {
	cluster, err := provision.NewCluster(child.Deployment)
	if err != nil {
		return nil, err
	}
	switch child.Process.Role {
	case scenario.Controller:
		return node.NewController(child, cluster)
	case plan.RoleAdmin:
		return admin.New(child, cluster)
	case scenario.Site:
		return traffic.NewDevices(child, cluster), nil
	case scenario.Host:
		return traffic.NewHosts(child, cluster), nil
	default:
		return node.NewRouters(child, cluster), nil
	}
}
