package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newExplainCommand() *cobra.Command {
	var host string
	command := &cobra.Command{
		Use: "explain IDENTITY [SERVICE]", Short: "Show whether a device can connect now, and if not, why", Args: cobra.RangeArgs(1, 2),
		Long: "Show whether a device can connect now, and if not, why. SERVICE is a name, or a destination as [udp://]HOST:PORT.",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			if slices.Contains(arguments, "") {
				return newUsageError("IDENTITY or SERVICE is empty")
			}
			if host != "" && len(arguments) == 1 {
				return newUsageError("--host needs SERVICE")
			}
			identity, service := arguments[0], strings.Join(arguments[1:], "")
			response, err := api.ExplainHost(ctx, identity, service, host)
			if err != nil {
				return err
			}
			return a.writeResult(output.Object{response}, func(text *output.Text) { writeExplanation(text, response, identity, service, host) })
		}),
	}
	command.Flags().StringVar(&host, "host", "", "name of the `HOST` of an addressable service")
	return command
}

func writeExplanation(text *output.Text, response *apiv1.ExplainResponse, identity, service, host string) {
	cause := strings.ReplaceAll(response.Cause, "_", " ")
	if response.Service != "" && response.Service != service {
		service = fmt.Sprintf("%s (service %s)", service, response.Service)
	}
	if host != "" {
		service = fmt.Sprintf("host %s of %s", host, service)
	}
	switch {
	case service == "" && response.Connectable:
		text.WriteLine("%s is online.", identity)
	case !response.Connectable && response.Verdict.GetSeverity() == apiv1.Severity_SEVERITY_WARNING:
		text.WriteLine("Allowed by policy, but no controller can confirm that %s can connect now. Cause: %s.", identity, cause)
	case service == "":
		text.WriteLine("%s cannot connect now. Cause: %s.", identity, cause)
	case response.Connectable:
		text.WriteLine("Allowed: %s can connect to %s.", identity, service)
	case response.Allowed:
		text.WriteLine("Allowed by policy, but %s cannot connect to %s now. Cause: %s.", identity, service, cause)
	default:
		text.WriteLine("Denied: %s may not dial %s. Cause: %s.", identity, service, cause)
	}
	var nextSteps []string
	if verdict := response.Verdict; verdict != nil {
		text.WriteLine("Verdict: %s.", verdict.Headline)
		nextSteps = slices.DeleteFunc([]string{verdict.NextStep}, func(step string) bool { return step == "" })
	}
	if len(response.UnreachableServices) > 0 {
		text.WriteLine("Cannot reach: %s", strings.Join(response.UnreachableServices, ", "))
	}
	if len(response.DeniedServices) > 0 {
		text.WriteLine("Denied in the last hour: %s", strings.Join(response.DeniedServices, ", "))
	}
	text.WriteHeader("CHECK RESULT DETAIL")
	for _, step := range response.Steps {
		result := "FAIL"
		if step.Passed {
			result = "ok"
		}
		text.WriteRow(step.Name, result, step.Detail)
		if step.NextStep != "" && !slices.Contains(nextSteps, step.NextStep) {
			nextSteps = append(nextSteps, step.NextStep)
		}
	}
	for _, nextStep := range nextSteps {
		text.WriteLine("Next: %s", nextStep)
	}
	text.WriteLine("(controller %s, index %d)", response.Controller, response.Index)
}

func (a *application) newBlockCommand() *cobra.Command {
	return &cobra.Command{
		Use: "block IDENTITY", Short: "Deny an identity and close its circuits, with or without quorum", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			response, err := api.Block(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.writeResult(output.Object{response}, func(text *output.Text) {
				names := strings.Join(response.Identities, ", ")
				if response.Committed {
					text.WriteLine("Blocked %s. The block is committed at index %d.", cmp.Or(names, arguments[0]), response.Index)
					if !response.RegionDurable {
						text.WriteLine(regionWarning)
					}
				} else if controllers := strings.Join(response.Controllers, ", "); names == "" {
					text.WriteLine("Warning: no reachable controller knows an identity %q. Check the spelling.", arguments[0])
					text.WriteLine("The name is blocked at %s, whose state is behind. The block takes effect only if a newer identity has this name.", controllers)
				} else {
					text.WriteLine("Blocked %s at %s.", names, controllers)
					text.WriteLine("The block is not yet committed. It survives restarts, and is committed when quorum returns.")
				}
				for _, name := range response.Unsaved {
					text.WriteLine("Warning: %s enforces the block but could not store it on disk.", name)
				}
			})
		}),
	}
}

func (a *application) newUnblockCommand() *cobra.Command {
	return &cobra.Command{
		Use: "unblock IDENTITY", Short: "Lift a block; requires quorum", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			response, err := api.Unblock(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.writeResult(output.Object{response}, func(text *output.Text) {
				text.WriteLine("Unblocked %s at index %d.", arguments[0], response.Index)
				if !response.RegionDurable {
					text.WriteLine(regionWarning)
				}
				if len(response.UnaskedControllers) > 0 {
					text.WriteLine("Warning: %s did not answer. A block that no other controller has heard of is not lifted, and needs another unblock.",
						strings.Join(response.UnaskedControllers, ", "))
				}
			})
		}),
	}
}
