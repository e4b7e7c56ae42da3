package cli

import (
	"bufio"
	"cmp"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

// pageSource passes at least one page of a listing to visit. All have the same index.
type pageSource func(visit func(listing) error) error

// printPages is printListing in the memory of one page. After an error the output lacks its end.
func (a *application) printPages(visitPages pageSource, header string) (err error) {
	if a.format != output.Table {
		return a.format.Stream(a.stdout, func(writer *bufio.Writer) error { return writePagesAsJSON(writer, visitPages) })
	}
	writeError := a.writeResult(nil, func(text *output.Text) {
		var last *listing
		err = visitPages(func(page listing) error {
			if last == nil {
				text.WriteHeader(header)
			}
			last = &page
			page.writeRows(text)
			text.EndBlock()
			return nil
		})
		if err == nil {
			last.writeFooter(text)
		}
	})
	return cmp.Or(err, writeError)
}

func writePagesAsJSON(writer *bufio.Writer, visitPages pageSource) error {
	var last *listing
	items := output.ArrayWriter{Writer: writer, Indent: "  "}
	err := visitPages(func(page listing) error {
		if last == nil {
			fmt.Fprintf(writer, "{\n  \"index\": %d,\n  \"items\": ", page.Index)
		}
		last = &page
		for _, item := range page.Items {
			if err := items.WriteElement(item); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err = items.Close(); last.Truncated {
		fmt.Fprint(writer, ",\n  \"truncated\": true")
	}
	fmt.Fprint(writer, "\n}\n")
	return err
}
