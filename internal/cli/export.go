package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newExportCommand() *cobra.Command {
	request := &apiv1.ListRequest{Kinds: manifest.SelectionKinds}
	command := &cobra.Command{
		Use: "export", Short: "Print the configuration as a file that apply accepts", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			if a.format == output.JSON {
				return a.format.Stream(a.stdout, func(writer *bufio.Writer) error { return a.exportJSON(ctx, api, request, writer) })
			}
			writer := manifest.DocumentWriter{Writer: a.stdout}
			if err := a.visitExported(ctx, api, request, writer.WriteObjects); err != nil {
				return err
			}
			return writer.Close()
		}),
	}
	addLinearizableFlag(command, &request.Linearizable)
	return command
}

// visitExported passes the objects of an export to visit, in order and in several calls.
func (a *application) visitExported(ctx context.Context, api *apiclient.Client, request *apiv1.ListRequest, visit func([]*apiv1.Object) error) error {
	var selection manifest.Selection
	var index uint64
	err := api.VisitPages(ctx, request, func(page *apiv1.ListResponse) error {
		index = page.Index
		return visit(selection.AddPage(page.Objects))
	})
	if err != nil {
		return err
	}
	// On standard output, the index would make two exports of one configuration differ.
	_, _ = fmt.Fprintf(a.stderr, "# index %d\n", index)
	return visit(selection.Finish())
}

func (a *application) exportJSON(ctx context.Context, api *apiclient.Client, request *apiv1.ListRequest, writer *bufio.Writer) error {
	array := output.ArrayWriter{Writer: writer}
	err := a.visitExported(ctx, api, request, func(objects []*apiv1.Object) error {
		values, err := manifest.EncodeValues(objects)
		for index := 0; index < len(values) && err == nil; index++ {
			err = array.WriteElement(values[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(array.Close(), writer.WriteByte('\n'))
}
