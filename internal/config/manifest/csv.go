package manifest

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxHeaderLine is the last line on which the header may be. Title rows may precede it.
	maxHeaderLine = 20
	// maxRowCount is the height of a spreadsheet. Empty rows count.
	maxRowCount = 1 << 20
	maxRowSize  = 256 << 10
)

// scientificNotation matches what a spreadsheet makes of a long serial number.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// totalLabel matches the label of a spreadsheet's total row.
var totalLabel = regexp.MustCompile(`^(?i:(sub-?)?totals?|sum):?$`)

// csvHeader describes the header row.
type csvHeader struct {
	delimiter rune
	// line is the header's last line.
	line int
	// cellCount includes the empty cells at its end.
	cellCount int
	// labels ends with the last column that has one.
	labels                       []string
	nameColumn, attributesColumn int
}

// ParseCSV returns an identity for each row of a file with the columns name and
// attributes. It ignores other columns and empty rows. Errors are INVALID_ARGUMENT
// and start with FILE:LINE. The identities leave admin, blocked and keys unset, so
// that an import keeps the stored values.
func ParseCSV(fileName string, data []byte) ([]*apiv1.Object, error) {
	file, err := decodeText(fileName, data, MaxFileSize)
	if err != nil {
		return nil, err
	}
	header, rows, err := findHeader(file)
	if err != nil {
		return nil, err
	}
	if err := checkRowLimits(file, rows); err != nil {
		return nil, err
	}
	var objects []*apiv1.Object
	for reader := newCSVReader(rows, header.delimiter); ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, file.NewError(header.line+parseError.StartLine, "invalid CSV: %v", parseError.Err)
		}
		line, _ := reader.FieldPos(0)
		object, err := parseRow(file, header, header.line+line, cells)
		if err != nil {
			return nil, err
		}
		if object == nil {
			continue
		}
		if isTerminated := rows[reader.InputOffset()-1] == '\n'; !isTerminated && len(cells) < len(header.labels) {
			return nil, file.NewError(header.line+line, "the file ends after %d of this row's %d cells, so it may be truncated", len(cells), len(header.labels))
		}
		if objects = append(objects, object); isValidationDue(len(objects)) {
			if err := store.ValidatePuts(objects); err != nil {
				return nil, err
			}
		}
	}
	if len(objects) == 0 {
		return nil, file.NewError(header.line, "no row follows the header")
	}
	if err := store.ValidatePuts(objects); err != nil {
		return nil, err
	}
	return objects, nil
}

// MayEndWithinCell reports whether a file that ParseCSV accepts ends in a name or attributes
// with neither a line ending nor a closing quote, so that this cell may be truncated.
func MayEndWithinCell(data []byte) bool {
	file, err := decodeText("", data, MaxFileSize)
	if err != nil || bytes.HasSuffix(file.Text, []byte("\n")) || bytes.HasSuffix(file.Text, []byte(`"`)) {
		return false
	}
	header, rows, err := findHeader(file)
	if err != nil {
		return false
	}
	for reader := newCSVReader(rows, header.delimiter); ; {
		if cells, err := reader.Read(); err != nil || reader.InputOffset() == int64(len(rows)) {
			return len(cells)-1 == max(header.nameColumn, header.attributesColumn) && slices.ContainsFunc(cells, hasText)
		}
	}
}

// checkRowLimits runs before the CSV reader, which takes 40 bytes for each cell of a row. rows ends file.Text.
func checkRowLimits(file *textfile.File, rows []byte) error {
	var start, rowCount int
	isQuoted := false
	for offset, character := range rows {
		if character == '"' {
			isQuoted = !isQuoted
		} else if character == '\n' && !isQuoted {
			start = offset + 1
			rowCount++
		}
		if offset-start < maxRowSize && rowCount <= maxRowCount {
			continue
		}
		line := file.FindLine(len(file.Text) - len(rows) + start)
		if rowCount > maxRowCount {
			return file.NewError(line, "the file exceeds the limit of %d rows; import it in parts", maxRowCount)
		}
		return file.NewError(line, "the row exceeds the limit of %d KiB, or has an unmatched double quote", maxRowSize>>10)
	}
	return nil
}

func newCSVReader(data []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	// With a tab delimiter, trimming would swallow empty cells.
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

func isCell(expected string) func(string) bool {
	return func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), expected) }
}

// findHeader returns the first line that has both columns under some delimiter, and the text after it.
func findHeader(file *textfile.File) (header csvHeader, rows []byte, err error) {
	data := file.Text
	for line := 1; line <= maxHeaderLine; line++ {
		start := data
		var text []byte
		text, data, _ = bytes.Cut(data, []byte("\n"))
		if len(text) > maxRowSize {
			return header, nil, file.NewError(line, "the row exceeds the limit of %d KiB", maxRowSize>>10)
		}
		for _, delimiter := range ",;\t|" {
			// A quoted cell may continue on later lines.
			reader := newCSVReader(start[:min(len(start), maxRowSize+1)], delimiter)
			cells, err := reader.Read()
			cellCount, size := len(cells), reader.InputOffset()
			for len(cells) > 0 && !hasText(cells[len(cells)-1]) {
				cells = cells[:len(cells)-1]
			}
			lastLine := line + bytes.Count(bytes.TrimSuffix(start[:size], []byte("\n")), []byte("\n"))
			header = csvHeader{delimiter, lastLine, cellCount, cells, slices.IndexFunc(cells, isCell("name")), slices.IndexFunc(cells, isCell("attributes"))}
			if err != nil || size > maxRowSize || len(text) == 0 || header.nameColumn < 0 || header.attributesColumn < 0 {
				continue
			}
			if slices.ContainsFunc(cells[header.nameColumn+1:], isCell("name")) || slices.ContainsFunc(cells[header.attributesColumn+1:], isCell("attributes")) {
				return header, nil, file.NewError(line, "the header has two columns called name or two called attributes")
			}
			return header, start[size:], nil
		}
	}
	return header, nil, file.NewError(1, "no header with the columns name and attributes in the first %d lines of UTF-8 or UTF-16 text", maxHeaderLine)
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

// isBetweenDittoMarks reports whether cell spans rows because two cells each hold one double quote.
func (h csvHeader) isBetweenDittoMarks(cell string) bool {
	cell, separators := strings.Trim(cell, " "), string(h.delimiter)+"\n"
	return strings.Contains(cell, "\n") && strings.ContainsRune(cell, h.delimiter) && strings.IndexAny(cell, separators) == 0 && strings.TrimRight(cell, separators) != cell
}

// parseRow returns nil for an empty row or a repeated header.
func parseRow(file *textfile.File, header csvHeader, line int, cells []string) (*apiv1.Object, error) {
	readCell := func(column int) string {
		if column >= len(cells) {
			return ""
		}
		return strings.TrimSpace(cells[column])
	}
	name, attributes := readCell(header.nameColumn), readCell(header.attributesColumn)
	switch {
	case !slices.ContainsFunc(cells, hasText), isCell("name")(name) && isCell("attributes")(attributes):
		return nil, nil
	case slices.ContainsFunc(cells, isCell("name")) && slices.ContainsFunc(cells, isCell("attributes")):
		return nil, file.NewError(line, "the row is a header with other columns than that on line %d; import each table by itself", header.line)
	case len(cells) <= max(header.nameColumn, header.attributesColumn):
		return nil, file.NewError(line, "the row has %d cells and ends before its name or attributes; the file may be truncated, and an empty cell needs its %q", len(cells), header.delimiter)
	case slices.ContainsFunc(cells, header.isBetweenDittoMarks):
		return nil, file.NewError(line, "a lone double quote joins this row with a later one; replace each ditto mark with its value")
	case len(cells) > len(header.labels) && slices.ContainsFunc(cells[len(header.labels):], hasText),
		// An unquoted delimiter among the attributes may have moved an empty cell beyond the header.
		len(cells) > header.cellCount && header.attributesColumn+1 != header.nameColumn && hasText(readCell(header.attributesColumn+1)):
		return nil, file.NewError(line, "the row has %d cells and the header has %d; put a cell that contains %q in double quotes", len(cells), len(header.labels), header.delimiter)
	case hasText(readCell(header.attributesColumn+1)) && !hasText(header.labels[header.attributesColumn+1]):
		return nil, file.NewError(line, "the cell after attributes has no header; put a cell that contains %q in double quotes, or name that column", header.delimiter)
	case !utf8.ValidString(name) || !utf8.ValidString(attributes):
		return nil, file.NewError(line, "the row is not valid UTF-8; save the file as CSV UTF-8")
	case !strings.ContainsFunc(attributes, unicode.IsLetter) && totalLabel.MatchString(name):
		return nil, file.NewError(line, "name %q with no attribute is a spreadsheet's total row; delete the row, or define that identity with apply", name)
	case strings.Contains(name, "+") && scientificNotation.MatchString(name):
		return nil, file.NewError(line, "name %.64q is a number that a spreadsheet rounded; format the column as text", name)
	}
	object := store.NewObject(&apiv1.Identity{Name: name, Attributes: strings.FieldsFunc(attributes, func(character rune) bool {
		return character == ',' || character == ';' || unicode.IsSpace(character)
	})})
	object.Source = file.FormatSource(line)
	if err := cmp.Or(CheckPunctuation("name", name), CheckPunctuation("attributes", attributes)); err != nil {
		return nil, file.NewError(line, "%v", err)
	}
	return object, nil
}
