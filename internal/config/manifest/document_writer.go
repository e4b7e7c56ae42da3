package manifest

import (
	"bytes"
	"io"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// documentStart begins each document of WriteDocuments, and occurs nowhere else.
const documentStart = "---\nkind:"

// DocumentWriter is WriteDocuments for several calls. Until Close its output ends with a document that has no kind,
// so that `apply --prune` refuses what an export has written before it failed or was killed.
type DocumentWriter struct {
	Writer io.Writer
	// pending holds the rest of the last document.
	pending bytes.Buffer
}

// WriteObjects writes the next objects.
func (w *DocumentWriter) WriteObjects(objects []*apiv1.Object) error {
	if len(objects) == 0 {
		return nil
	}
	if err := WriteDocuments(&w.pending, objects); err != nil {
		return err
	}
	_, err := w.Writer.Write(w.pending.Next(bytes.LastIndex(w.pending.Bytes(), []byte(documentStart)) + len(documentStart)))
	return err
}

// Close completes the last document.
func (w *DocumentWriter) Close() error {
	_, err := w.pending.WriteTo(w.Writer)
	return err
}

// Abort names the failure in place of the last document's kind.
func (w *DocumentWriter) Abort() {
	if w.pending.Len() > 0 {
		_, _ = io.WriteString(w.Writer, " the export has failed, and is incomplete\n")
	}
}
