package output

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
)

// Stream is Write for a document that does not fit in memory. writeJSON must indent it as Write does. The format is not Table.
func (f *Format) Stream(destination io.Writer, writeJSON func(*bufio.Writer) error) error {
	writeBuffered := func(writer io.Writer) error {
		buffered := bufio.NewWriter(writer)
		err := writeJSON(buffered)
		return cmp.Or(err, buffered.Flush())
	}
	if *f != YAML {
		return writeBuffered(destination)
	}
	reader, writer := io.Pipe()
	converted := make(chan error, 1)
	go func() {
		err := writeYAML(destination, reader)
		if err == nil {
			_, err = io.Copy(io.Discard, reader)
		}
		reader.CloseWithError(err)
		converted <- err
	}()
	err := writeBuffered(writer)
	writer.CloseWithError(err)
	return cmp.Or(err, <-converted)
}

// ArrayWriter writes a JSON array one element at a time, in the layout of Write.
type ArrayWriter struct {
	Writer *bufio.Writer
	// Indent is that of the line on which the array starts.
	Indent     string
	hasElement bool
}

// WriteElement writes the next element.
func (a *ArrayWriter) WriteElement(element any) error {
	encoded, err := json.MarshalIndent(element, a.Indent+"  ", "  ")
	if err != nil {
		return err
	}
	separator := "[\n  "
	if a.hasElement {
		separator = ",\n  "
	}
	a.hasElement = true
	_, _ = a.Writer.WriteString(separator + a.Indent) // Writer retains the error.
	_, err = a.Writer.Write(encoded)
	return err
}

// Close ends the array.
func (a *ArrayWriter) Close() (err error) {
	if a.hasElement {
		_, err = a.Writer.WriteString("\n" + a.Indent + "]")
	} else {
		_, err = a.Writer.WriteString("[]")
	}
	return err
}
