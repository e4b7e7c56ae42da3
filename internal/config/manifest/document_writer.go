package manifest

import (
	"bytes"
	"cmp"
	"io"

	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Most prefixes of a YAML stream are valid YAML, so two comment lines delimit an export.
// An edit may remove the first, so each document also has documentMarker.
// No other line of it starts with a marker, because a value's line breaks are escaped.
const (
	beginMarker    = "# BEGIN holdfast export v1"
	endMarker      = "# END holdfast export v1"
	documentMarker = "# exported"
	beginLine      = beginMarker + ". Keep the END line below, without which this file is refused as truncated.\n"
)

// DocumentWriter writes an export as YAML. Parse refuses its output until Close has succeeded.
type DocumentWriter struct {
	Writer     io.Writer
	hasStarted bool
}

// WriteObjects writes the next objects.
func (w *DocumentWriter) WriteObjects(objects []*apiv1.Object) error {
	if !w.hasStarted {
		if _, err := io.WriteString(w.Writer, beginLine); err != nil {
			return err
		}
		w.hasStarted = true
	}
	return writeDocuments(w.Writer, "---\n"+documentMarker+"\n", objects)
}

// Close marks the export as complete.
func (w *DocumentWriter) Close() error {
	_, err := io.WriteString(w.Writer, endMarker+"\n")
	return err
}

// checkExportComplete refuses a file that ends within its first beginMarker, or has one without an endMarker of its own.
func checkExportComplete(file *textfile.File) error {
	line, beginLineNumber := 0, 0
	if len(file.Text) > 0 && bytes.HasPrefix([]byte(beginMarker), file.Text) {
		beginLineNumber = 1
	}
	for text := range bytes.Lines(file.Text) {
		line++
		// An export that follows a cut within a line starts on that line.
		start, hasBeginLine := bytes.CutSuffix(text, []byte(beginLine))
		isEnd := bytes.HasPrefix(start, []byte(endMarker))
		if isEnd {
			beginLineNumber = 0
		} else if hasBeginLine && len(start) > len("# ") && bytes.HasPrefix([]byte(beginLine), start) {
			beginLineNumber = cmp.Or(beginLineNumber, line)
		}
		if hasBeginLine && (isEnd || beginLineNumber != 0) || bytes.HasPrefix(text, []byte(beginMarker)) {
			if beginLineNumber != 0 {
				break
			}
			beginLineNumber = line
		}
	}
	if beginLineNumber == 0 {
		return nil
	}
	return file.NewError(beginLineNumber, "the export is truncated: it lacks its last line, %q; export again, or delete line %d if you have shortened the file on purpose", endMarker, beginLineNumber)
}

// CheckPrunable refuses a file that Parse accepts, if it may be the rest of a truncated export whose beginMarker an edit has removed or moved.
// Without a prune such a file is allowed, because it may be an excerpt.
func CheckPrunable(fileName string, data []byte) error {
	file, err := decodeManifest(fileName, data)
	if err != nil {
		return err
	}
	line, markerLineNumber := 0, 0
	for text := range bytes.Lines(file.Text) {
		line++
		if text = bytes.TrimSpace(text); bytes.HasPrefix(text, []byte(endMarker)) {
			markerLineNumber = 0
		} else if string(text) == documentMarker {
			markerLineNumber = line
		}
	}
	if markerLineNumber == 0 {
		return nil
	}
	return file.NewError(markerLineNumber, "this document is from an export, and no line %q follows, so the file may be truncated; "+
		"before --prune, export again, or append that line if the file is complete", endMarker)
}
