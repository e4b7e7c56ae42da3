package report

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
)

// Verdict returns PASS, FAIL or VOID. A void run proves nothing about the product, whatever its checks say.
func (r *Report) Verdict() string {
	switch {
	case r.Void:
		return "VOID"
	case len(r.Failures) > 0:
		return "FAIL"
	}
	return "PASS"
}

// WriteSummary writes the verdicts and the main figures as plain text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Scenario %s, scale %g, seed %d\n\n", r.Scenario, r.Scale, r.Seed)
	for _, result := range r.Checks {
		fmt.Fprintf(table, "%s\t%s\t%d events\t%s\n", result.Name, result.Status, result.EventCount, result.Promise)
	}
	fmt.Fprintln(table)
	for _, target := range r.Targets {
		if target.Figure != "" {
			fmt.Fprintf(table, "%s\t%s\t%s: %s\n", target.Name, target.Status, target.Subject, target.Figure)
		}
	}
	fmt.Fprintln(table, "\nWindow\tConnects\tAttempted\tFailed\tRetries\tIneligible\tp50\tp99\tp99.9")
	for _, row := range r.ListLatencies() {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n", row.Window, row.Kind, row.Attempted, row.Failed, row.SimulatorRetries, row.Ineligible,
			formatFigure(row.P50Ms), formatFigure(row.P99Ms), formatFigure(row.P999Ms))
	}
	fmt.Fprintln(table, "\nWindow\tDials/connect\tConnections/connect\tWrites/connect\tCPU ms/connect\tTransfers Mbit/s\tCores")
	for _, row := range r.ListWindows() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%.1f\t%s\n", row.Name, formatRatio(row.Load.DialsPerConnect), formatRatio(row.Load.ConnectionAttemptsPerConnect),
			formatRatio(row.Load.SocketWritesPerConnect), formatRatio(row.Load.CPUMsPerConnect), row.Load.TransferMbit, row.Load.DescribeCores())
	}
	if len(r.DataGaps) > 0 {
		fmt.Fprintln(table, "\nData gap\tStreams\tLost\tp50\tp99\tmax")
	}
	for _, gap := range r.DataGaps {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\n", gap.DescribeCase(), gap.Count, gap.Failed, formatFigure(gap.P50Ms), formatFigure(gap.P99Ms), formatFigure(gap.MaxMs))
	}
	if len(r.FailedConnects) > 0 {
		fmt.Fprintln(table, "\nFailed connects\tCode\tFrom\tUntil\tp99 wait\tExcuse")
	}
	for _, group := range r.FailedConnects {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", group.TimeToFailure.Count, group.Code, formatSeconds(group.FirstMs), formatSeconds(group.LastMs),
			formatFigure(group.TimeToFailure.P99Ms), group.Exemption)
	}
	if r.Transfers.Count > 0 {
		fmt.Fprintf(table, "\nTransfers: %d of %d failed\n", r.Transfers.Failed, r.Transfers.Count)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(&text, "\nGenerator lag p99: %.1f ms\n", r.GeneratorLagP99Ms)
	r.appendVerdict(&text)
	_, err := text.WriteTo(output)
	return err
}

// appendVerdict appends the violations, the verdict and its reasons.
func (r *Report) appendVerdict(text *bytes.Buffer) {
	for _, result := range r.Checks {
		for _, rule := range result.Rules {
			if rule.Status == check.Fail {
				fmt.Fprintf(text, "\n%s, %q: %d violations\n", result.Name, rule.Name, rule.ViolationCount)
			}
			for _, example := range rule.Examples {
				fmt.Fprintf(text, "  %s\n", example)
			}
		}
	}
	fmt.Fprintf(text, "\n%s\n", r.Verdict())
	for _, reason := range r.Failures {
		fmt.Fprintf(text, "  %s\n", reason)
	}
	for _, reason := range r.VoidReasons {
		fmt.Fprintf(text, "  void: %s\n", reason)
	}
}

// LatencyRow is one line of the table of windows.
type LatencyRow struct {
	Window, Kind string
	Latency
}

// ListLatencies returns the nonempty rows of the named windows, then of the whole run.
func (r *Report) ListLatencies() []LatencyRow {
	var rows []LatencyRow
	for _, window := range r.ListWindows() {
		for _, row := range []LatencyRow{{window.Name, "warm", window.Warm}, {window.Name, "cold", window.Cold}} {
			if row.Attempted > 0 {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// NamedWindow is a window of the scenario, or the whole run.
type NamedWindow struct {
	Name string
	Window
	Load Load
}

// ListWindows returns the named windows in the scenario's order, and then the whole run.
func (r *Report) ListWindows() (windows []NamedWindow) {
	for _, window := range r.analysis.Run().Windows {
		windows = append(windows, NamedWindow{window.Name, r.Windows[window.Name], r.Loads[window.Name]})
	}
	return append(windows, NamedWindow{"whole run", r.Total, r.TotalLoad})
}

// DescribeCores returns the total, each role's part and the steal time.
func (l Load) DescribeCores() string {
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(l.Cores)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", role, l.Cores[role]))
	}
	return fmt.Sprintf("%.2f (%s), steal %.2f", l.TotalCores, strings.Join(parts, ", "), l.StealCores)
}

func formatRatio(ratio *float64) string {
	if ratio == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f", *ratio)
}

func formatSeconds(milliseconds float64) string { return fmt.Sprintf("%.1f s", milliseconds/1000) }
