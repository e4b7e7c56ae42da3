package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newAuditCommand() *cobra.Command {
	var (
		filter   apiv1.AuditFilter
		since    time.Duration
		isFinite bool
	)
	command := &cobra.Command{
		Use: "audit", Short: "Search and follow circuits, logins, denials and changes", Args: cobra.NoArgs,
		Long: "Search and follow the audit events of all reachable controllers. With no --since, --limit or --no-follow,\n" +
			"only new events are shown. Output is one JSON object a line, unless it goes to a terminal or --output is given.",
		Example: "  holdfast audit --subject scanner-0001 --since 1h --no-follow\n  holdfast audit --type denial",
		PreRunE: func(command *cobra.Command, _ []string) error {
			flags := command.Flags()
			file, isFile := a.stdout.(*os.File)
			isTerminal := isFile && term.IsTerminal(int(file.Fd()))
			if !flags.Changed("output") && !isTerminal {
				a.format = output.JSON
			}
			filter.SinceMs = since.Milliseconds()
			filter.Types = slices.Compact(slices.Sorted(slices.Values(filter.Types)))
			switch {
			case flags.Changed("since") && filter.SinceMs <= 0:
				return fmt.Errorf("--since=%s, expected at least 1ms", since)
			case flags.Changed("subject") && filter.Subject == "":
				return errors.New("--subject is empty")
			case isFinite && slices.Equal(filter.Types, []string{routerapi.AuditLogin}):
				return errors.New("logins are not stored: omit --no-follow to see new ones, or run `holdfast explain IDENTITY` to see a device's session")
			}
			if err := audit.CheckFilter(&filter); err != nil {
				return errors.New(apierror.ToProto(err).Message)
			}
			return nil
		},
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			request := &apiv1.ReadAuditRequest{Filter: &filter, Stored: isFinite || since != 0 || filter.Limit != 0, Follow: !isFinite}
			if since != 0 && filter.Subject != "" && (len(filter.Types) == 0 || slices.Contains(filter.Types, audit.TypeCircuit)) {
				a.reportSpanningCircuits(ctx, api, &filter)
			}
			err := api.ReadAudit(ctx, request, a.newAuditHandlers())
			if isFinite {
				return err
			}
			return ignoreInterrupt(ctx, err)
		}),
	}
	flags := command.Flags()
	flags.StringSliceVar(&filter.Types, "type", nil, "show only this `TYPE`, such as circuit, denial, login or write (repeatable)")
	flags.StringVar(&filter.Subject, "subject", "", "show only events of the identity, service or router with this `NAME`")
	flags.DurationVar(&since, "since", 0, "first show the stored events of the last `DURATION`, such as 15m or 48h")
	flags.Uint32Var(&filter.Limit, "limit", 0, "first show the newest `N` stored events")
	flags.BoolVar(&isFinite, "no-follow", false, "show stored events, and exit")
	_ = command.RegisterFlagCompletionFunc("type", cobra.FixedCompletions(audit.Types, cobra.ShellCompDirectiveNoFileComp))
	return command
}

// reportSpanningCircuits warns of the circuits that have no event in the period of filter. ReadAudit reports any failure.
func (a *application) reportSpanningCircuits(ctx context.Context, api *apiclient.Client, filter *apiv1.AuditFilter) {
	response, _ := api.ListCallers(ctx, &apiv1.ListCallersRequest{Filter: filter, Limit: 1})
	if count := response.GetSpanningCircuitCount(); count > 0 {
		first := response.SpanningCircuits[0]
		fmt.Fprintf(a.stderr, "holdfast: warning: circuits that opened before --since and are still open have no event in it: "+
			"count=%d, such as that of identity %q to service %q; see holdfast get circuits\n", count, first.Identity, first.Service)
	}
}

func (a *application) newAuditHandlers() apiclient.AuditHandlers {
	buffered := bufio.NewWriterSize(a.stdout, 64<<10)
	isReported := map[string]bool{}
	return apiclient.AuditHandlers{
		HandleGap: func(gap string) {
			if !isReported[gap] {
				isReported[gap] = true
				fmt.Fprintln(a.stderr, "holdfast: warning:", gap)
			}
		},
		HandleEvents: func(events []*apiv1.AuditEvent) error {
			for _, event := range events {
				if err := a.writeAuditEvent(buffered, event); err != nil {
					return err
				}
			}
			return buffered.Flush()
		},
		HandleUnreached: func(controllers []string) {
			fmt.Fprintf(a.stderr, "holdfast: warning: events are missing from controllers that were not reached: %s\n", strings.Join(controllers, ", "))
		},
		HandleDeletion: func(controller string, untilMs int64) {
			fmt.Fprintf(a.stderr, "holdfast: warning: the log of controller %s is complete only after %s; access_log_size bounds it\n", controller, formatTime(untilMs))
		},
	}
}

// auditLine has the fields that every type but circuit shows even if they are empty, then those of the event that are set.
type auditLine struct {
	TimeMs     int64  `json:"time_ms"`
	Controller string `json:"controller"`
	Type       string `json:"type"`
	Actor      string `json:"actor"`
	Target     string `json:"target"`
	ErrorCode  string `json:"error_code"`
	Detail     string `json:"detail"`
	Index      uint64 `json:"index"`
	Count      uint64 `json:"count"`
	*apiv1.AuditEvent
}

// writeAuditEvent writes one line of text or JSON, or one YAML document.
func (a *application) writeAuditEvent(destination io.Writer, event *apiv1.AuditEvent) error {
	var document any = event
	if event.Type != audit.TypeCircuit {
		document = auditLine{event.TimeMs, event.Controller, event.Type, event.Actor, event.Target, event.ErrorCode, event.Detail, event.Index, event.Count, event}
	}
	switch a.format {
	case output.JSON:
		return json.NewEncoder(destination).Encode(document)
	case output.YAML:
		fmt.Fprintln(destination, "---")
	}
	return a.format.Write(destination, document, func(text *output.Text) { text.WriteLine("%s", formatAuditEvent(event)) })
}

func formatAuditEvent(event *apiv1.AuditEvent) string {
	line := fmt.Sprintf("%s %s %s", formatTime(event.TimeMs), event.Controller, event.Type)
	if event.Type == audit.TypeCircuit {
		line += fmt.Sprintf(" %s identity=%q service=%q host=%q source_address=%q router=%q",
			event.Phase, event.Identity, event.Service, event.Host, event.SourceAddress, event.Router)
		if event.Phase == audit.PhaseEnd {
			line += fmt.Sprintf(" duration=%s sent_bytes=%d received_bytes=%d reason=%s",
				time.Duration(event.GetDurationMs())*time.Millisecond, event.GetSentBytes(), event.GetReceivedBytes(), event.Reason)
		}
		return line
	}
	line += fmt.Sprintf(" index=%d", event.Index)
	if event.Count != 0 {
		line += fmt.Sprintf(" count=%d", event.Count)
	}
	for _, field := range [][2]string{{"actor", event.Actor}, {"target", event.Target}, {"host", event.Host}, {"error", event.ErrorCode}, {"detail", event.Detail}} {
		if field[1] != "" {
			line += fmt.Sprintf(" %s=%q", field[0], field[1])
		}
	}
	return line
}
