package report

import (
	"bytes"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
)

// Verdict returns PASS, FAIL or VOID.
func (r *Report) Verdict() string {
	switch {
	case len(r.Failures) > 0:
		return "FAIL"
	case r.Void:
		return "VOID"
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
	fmt.Fprintln(table, "\nWindow\tConnects\tAttempted\tFailed\tIneligible\tp50\tp99\tp99.9")
	for _, row := range r.ListLatencies() {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", row.Window, row.Kind, row.Attempted, row.Failed, row.Ineligible,
			formatFigure(row.P50Ms), formatFigure(row.P99Ms), formatFigure(row.P999Ms))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(&text, "\nGenerator lag p99: %.1f ms\n", r.GeneratorLagP99Ms)
	for _, result := range r.Checks {
		for _, rule := range result.Rules {
			if rule.Status == check.Fail {
				fmt.Fprintf(&text, "\n%s, %q: %d violations\n", result.Name, rule.Name, rule.ViolationCount)
			}
			for _, example := range rule.Examples {
				fmt.Fprintf(&text, "  %s\n", example)
			}
		}
	}
	fmt.Fprintf(&text, "\n%s\n", r.Verdict())
	for _, reason := range r.Failures {
		fmt.Fprintf(&text, "  %s\n", reason)
	}
	for _, reason := range r.VoidReasons {
		fmt.Fprintf(&text, "  void: %s\n", reason)
	}
	_, err := text.WriteTo(output)
	return err
}

// LatencyRow is one line of the table of windows.
type LatencyRow struct {
	Window, Kind string
	Latency
}

// ListLatencies returns the nonempty rows of the named windows, then of the whole run.
func (r *Report) ListLatencies() []LatencyRow {
	var rows []LatencyRow
	add := func(name string, window Window) {
		for _, row := range []LatencyRow{{name, "warm", window.Warm}, {name, "cold", window.Cold}} {
			if row.Count > 0 {
				rows = append(rows, row)
			}
		}
	}
	for _, window := range r.analysis.Run().Windows {
		add(window.Name, r.Windows[window.Name])
	}
	add("whole run", r.Total)
	return rows
}
