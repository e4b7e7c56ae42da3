package report

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
)

// WriteBrief says in sentences what happened. It names no target, since targets assume full scale.
func (r *Report) WriteBrief(output io.Writer) error {
	var text bytes.Buffer
	text.WriteString("What the devices saw:\n")
	for _, window := range r.ListWindows() {
		warm, cold := window.Warm, window.Cold
		fmt.Fprintf(&text, "  %s: %d of %d connects failed.", strings.ReplaceAll(window.Name, "_", " "), warm.Failed+cold.Failed, warm.Count+cold.Count)
		if warm.P50Ms != nil && warm.MaxMs != nil {
			fmt.Fprintf(&text, " A logged-in device waited %s for its reply at the median, and %s at most.", formatFigure(warm.P50Ms), formatFigure(warm.MaxMs))
		}
		text.WriteString("\n")
	}
	for _, gap := range r.DataGaps {
		fmt.Fprintf(&text, "  %d of %d watched streams were lost when their %s router died.", gap.Failed, gap.Count, gap.Position)
		if gap.MaxMs != nil {
			fmt.Fprintf(&text, " The longest wait for data was %s.", formatFigure(gap.MaxMs))
		}
		text.WriteString("\n")
	}
	if r.Refusal.MaxMs != nil {
		fmt.Fprintf(&text, "  %d requests needed quorum while there was none. Each got its answer within %s.\n", r.Refusal.Count, formatFigure(r.Refusal.MaxMs))
	}
	text.WriteString("\nWhat was checked against the record of every request:\n")
	for _, result := range r.Checks {
		if result.Status != check.NotRun {
			fmt.Fprintf(&text, "  %s: %s (%d events).\n", result.Status, result.Promise, result.EventCount)
		}
	}
	r.appendVerdict(&text)
	_, err := text.WriteTo(output)
	return err
}
