package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var auditTypes = []string{
	audit.TypeWrite, audit.TypeEnrollment, gateway.AuditLogin, audit.TypeDenial, gateway.AuditTakeover, gateway.AuditRevocation,
	audit.TypeBlock, audit.TypeBackup, audit.TypeRecovery, audit.TypeDropped,
}

func (a *application) newAuditCommand() *cobra.Command {
	var types []string
	command := &cobra.Command{
		Use: "audit", Short: "Stream the reachable controllers' audit events", Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			for _, name := range types {
				if !slices.Contains(auditTypes, name) {
					return fmt.Errorf("unknown --type %q, expected one of: %s", name, strings.Join(auditTypes, ", "))
				}
			}
			return nil
		},
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			err := api.WatchAudit(ctx, func(event *apiv1.AuditEvent) error {
				// No filter hides the count of lost events.
				if len(types) > 0 && !slices.Contains(types, event.Type) && event.Type != audit.TypeDropped {
					return nil
				}
				return a.printAuditEvent(event)
			})
			return ignoreInterrupt(ctx, err)
		}),
	}
	command.Flags().StringSliceVar(&types, "type", nil, "show only this `TYPE`, such as write, login, denial or takeover (repeatable)")
	_ = command.RegisterFlagCompletionFunc("type", cobra.FixedCompletions(auditTypes, cobra.ShellCompDirectiveNoFileComp))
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
	line := fmt.Sprintf("%s %s %s index=%d", formatTime(event.TimeMs), event.Controller, event.Type, event.Index)
	if event.Count != 0 {
		line += fmt.Sprintf(" count=%d", event.Count)
	}
	for _, field := range [][2]string{{"actor", event.Actor}, {"target", event.Target}, {"error", event.ErrorCode}, {"detail", event.Detail}} {
		if field[1] != "" {
			line += fmt.Sprintf(" %s=%q", field[0], field[1])
		}
	}
	return a.writeSummary(output.Object{event}, "%s", line)
}
