// Package output renders a command's result as a table, JSON or YAML.
package output

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// Format is the value of the --output flag.
type Format string

// The supported formats.
const (
	Table Format = "table"
	JSON  Format = "json"
	YAML  Format = "yaml"
)

// Set implements pflag.Value.
func (f *Format) Set(value string) error {
	switch format := Format(value); format {
	case Table, JSON, YAML:
		*f = format
		return nil
	}
	return fmt.Errorf("expected %s", f.Type())
}

// Type implements pflag.Value.
func (f *Format) Type() string { return "table|json|yaml" }

func (f *Format) String() string { return string(*f) }

// Write encodes document as JSON or YAML, or calls writeText for a table.
func (f *Format) Write(destination io.Writer, document any, writeText func(*Text)) error {
	if *f == Table {
		buffered := bufio.NewWriter(destination)
		text := &Text{tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)}
		writeText(text)
		_ = text.writer.Flush() // buffered retains the error.
		return buffered.Flush()
	}
	encoded, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	if *f == YAML {
		return writeYAML(destination, bytes.NewReader(encoded))
	}
	_, err = destination.Write(append(encoded, '\n'))
	return err
}

// Text is output for a terminal. Consecutive rows are aligned in columns.
type Text struct{ writer *tabwriter.Writer }

// WriteRow writes one cell for each value. Lists are joined with commas.
func (t *Text) WriteRow(values ...any) {
	cells := make([]string, len(values))
	for index, value := range values {
		cell := fmt.Sprint(value)
		if list, ok := value.([]string); ok {
			cell = strings.Join(list, ",")
		}
		if cell == "" {
			cell = "-"
		}
		cells[index] = escapeControls(cell)
	}
	fmt.Fprintln(t.writer, strings.Join(cells, "\t"))
}

// WriteLine writes one formatted line.
func (t *Text) WriteLine(format string, arguments ...any) {
	fmt.Fprintln(t.writer, escapeControls(fmt.Sprintf(format, arguments...)))
}

// EndBlock writes the rows so far, so that they need no more memory. Later rows are aligned on their own.
func (t *Text) EndBlock() { _ = t.writer.Flush() } // Format.Write reports the error.

// escapeControls keeps stored text from injecting rows or terminal commands.
func escapeControls(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

// WriteHeader writes a row of column names, which spaces separate in names.
func (t *Text) WriteHeader(names string) {
	fmt.Fprintln(t.writer, strings.ReplaceAll(names, " ", "\t"))
}
