package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/client"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// droppedEventType counts lost events, so no filter hides it.
const droppedEventType = "dropped"

func (a *application) newAuditCommand() *cobra.Command {
	var types []string
	command := &cobra.Command{
		Use: "audit", Short: "Stream the reachable controllers' audit events", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *client.Client, _ []string) error {
			err := api.WatchAudit(ctx, func(event *apiv1.AuditEvent) error {
				if len(types) > 0 && !slices.Contains(types, event.Type) && event.Type != droppedEventType {
					return nil
				}
				return a.printAuditEvent(event)
			})
			return ignoreInterrupt(ctx, err)
		}),
	}
	command.Flags().StringSliceVar(&types, "type", nil, "show only this `TYPE`, such as write, login, denial or takeover (repeatable)")
	return command
}

// printAuditEvent writes one line of text or JSON, or one YAML document.
func (a *application) printAuditEvent(event *apiv1.AuditEvent) error {
	switch a.format {
	case output.JSON:
		return json.NewEncoder(a.stdout).Encode(output.Object{event})
	case output.YAML:
		fmt.Fprintln(a.stdout, "---")
	}
	return a.writeSummary(output.Object{event}, "%s %s %s actor=%q target=%q index=%d count=%d error=%q detail=%q",
		formatTime(event.TimeMs), event.Controller, event.Type, event.Actor, event.Target, event.Index, event.Count, event.ErrorCode, event.Detail)
}

// ignoreInterrupt makes a signal the normal end of a long-running command.
func ignoreInterrupt(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	return nil
}
