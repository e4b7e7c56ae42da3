package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listing is the output of a read.
type listing struct {
	Index     uint64           `json:"index"`
	Items     []json.Marshaler `json:"items"`
	Truncated bool             `json:"truncated,omitempty"`
	// MissingOwners and UnansweredControllers are as in ListCircuitsResponse.
	MissingOwners         []string `json:"missing_owners,omitempty"`
	UnansweredControllers []string `json:"unanswered_controllers,omitempty"`

	// formatRow returns the table cells of Items[index].
	formatRow func(index int) []any
}

func newListing[Item proto.Message](index uint64, items []Item, formatRow func(Item) []any) listing {
	result := listing{Index: index, Items: make([]json.Marshaler, len(items))}
	for index, item := range items {
		result.Items[index] = output.Object{item}
	}
	result.formatRow = func(index int) []any { return formatRow(items[index]) }
	return result
}

func (l listing) withTruncated(truncated bool) listing {
	l.Truncated = truncated
	return l
}

// printListing takes the table's column names separated by spaces.
func (a *application) printListing(result listing, header string) error {
	return a.writeResult(result, func(text *output.Text) {
		text.WriteHeader(header)
		result.writeRows(text)
		result.writeFooter(text)
	})
}

func (l listing) writeRows(text *output.Text) {
	for index := range l.Items {
		text.WriteRow(l.formatRow(index)...)
	}
}

func (l listing) writeFooter(text *output.Text) {
	if l.Truncated {
		text.WriteLine("(truncated by --limit; index %d)", l.Index)
	} else {
		text.WriteLine("(index %d)", l.Index)
	}
}

func addLinearizableFlag(command *cobra.Command, linearizable *bool) {
	command.Flags().BoolVar(linearizable, "linearizable", false, "include every acknowledged write; requires quorum")
}

func (a *application) newGetCommand() *cobra.Command {
	request := listRequest{ListRuntimeRequest: &apiv1.ListRuntimeRequest{}}
	command := &cobra.Command{
		Use: "get KIND [NAME]", Short: "List objects or runtime state", Args: cobra.RangeArgs(1, 2),
		Long:              "List objects or runtime state. KIND, singular or plural, is one of:\n  " + strings.Join(listKindNames(), ", "),
		ValidArgsFunction: completeKind,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			kind, err := findKind(arguments[0])
			if err != nil {
				return err
			}
			if len(arguments) == 2 {
				if request.Name = arguments[1]; request.Name == "" {
					return newUsageError("NAME is empty")
				}
			}
			if request.router != "" && kind.plural != "devices" {
				return newUsageError("--router applies only to devices, not to %s", kind.plural)
			}
			if err := request.filter.prepare(kind.plural); err != nil {
				return err
			}
			if kind.list == nil {
				return a.printPages(kind.listStored(ctx, api, request), kind.header)
			}
			limit := request.Limit
			request.Limit = request.filter.getRequestLimit(limit)
			result, err := kind.list(ctx, api, request)
			result = result.withLimit(limit)
			if err != nil {
				return err
			}
			isNameFound := request.Name != "" && len(result.Items) > 0
			if len(result.UnansweredControllers) > 0 && !isNameFound {
				fmt.Fprintf(a.stderr, "holdfast: warning: no list from %s, so circuits are omitted if their ingress reaches no other controller\n",
					strings.Join(result.UnansweredControllers, ", "))
			}
			if len(result.MissingOwners) > 0 && !isNameFound {
				return cmp.Or[error](a.printListing(result, kind.header), apierror.New(apierror.Unavailable,
					"the list is incomplete, because these controllers may own more circuits: %s", strings.Join(result.MissingOwners, ", ")))
			}
			if request.Name != "" && request.router == "" && request.filter.isEmpty() && len(result.Items) == 0 {
				return apierror.New(apierror.NotFound, "%s %.256q does not exist", kind.singular, request.Name).WithIndex(result.Index)
			}
			return a.printListing(result, kind.header)
		}),
	}
	addLinearizableFlag(command, &request.Linearizable)
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "list at most `N` items (default all)")
	command.Flags().StringVar(&request.router, "router", "", "list only the devices that are, or last were, at the router with this `NAME`")
	request.filter.addFlags(command)
	return command
}
