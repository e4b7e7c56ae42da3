package console

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// formFileName is the file in the sources of an edit's manifest.
	formFileName = "form.json"
	// comparisonTimeout bounds the search for an edit's gains, and that for its losses.
	comparisonTimeout = 3 * time.Second
)

func checkEditableKind(kind apiv1.Kind) error {
	if kind != apiv1.Kind_KIND_SERVICE && kind != apiv1.Kind_KIND_POLICY {
		return apierror.New(apierror.InvalidArgument, "kind=%s, expected KIND_SERVICE or KIND_POLICY", kind)
	}
	return nil
}

// computeVersion returns "" for nil.
func computeVersion(object *apiv1.Object) (string, error) {
	if object == nil {
		return "", nil
	}
	encoded, err := object.MarshalVT()
	return strconv.FormatUint(xxhash.Sum64(encoded), 16), err
}

// EncodeDocument returns a service or a policy as a form edits it.
func EncodeDocument(object *apiv1.Object, index uint64) (*apiv1.Document, error) {
	kind, _ := store.UnwrapObject(object)
	if err := checkEditableKind(kind); err != nil {
		return nil, err
	}
	values, err := manifest.EncodeValues([]*apiv1.Object{object})
	if err != nil {
		return nil, err
	}
	version, err := computeVersion(object)
	return &apiv1.Document{Index: index, Json: string(values[0]), Version: version}, err
}

// buildTransaction parses edit as `holdfast apply` parses a file. It gives no identity a role or a key.
func buildTransaction(edit *apiv1.Edit) (*apiv1.Transaction, error) {
	reference := edit.GetObject()
	isNewIdentity := reference.GetKind() == apiv1.Kind_KIND_IDENTITY && edit.Json != "" && edit.Version == ""
	if err := checkEditableKind(reference.GetKind()); err != nil && !isNewIdentity {
		return nil, err
	}
	if edit.Json == "" {
		return &apiv1.Transaction{Deletes: []*apiv1.Reference{reference}}, nil
	}
	transaction, err := manifest.Parse(formFileName, []byte(edit.Json))
	if err != nil {
		return nil, removeSource(err)
	}
	if len(transaction.Puts) != 1 || len(transaction.Assertions) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "json has %d objects and %d assertions, expected one object", len(transaction.Puts), len(transaction.Assertions))
	}
	object := transaction.Puts[0]
	if kind, _ := store.UnwrapObject(object); kind != reference.Kind || store.ObjectName(object) != reference.Name {
		return nil, apierror.New(apierror.InvalidArgument, "json defines %s %q, expected %s %.256q", store.KindName(kind), store.ObjectName(object), store.KindName(reference.Kind), reference.Name)
	}
	if identity := object.GetIdentity(); identity != nil {
		device := &apiv1.Identity{Name: identity.Name, Attributes: identity.Attributes, Admin: new(false), Role: apiv1.Role_ROLE_UNSPECIFIED.Enum()}
		if !proto.Equal(identity, device) {
			return nil, apierror.New(apierror.InvalidArgument, "identity %q has other fields than name and attributes; use holdfast apply", identity.Name)
		}
	}
	return transaction, nil
}

// removeSource removes FILE:LINE from the message of err, because a form has neither.
func removeSource(err error) error {
	failure := apierror.ToProto(err)
	failure.Message = strings.ReplaceAll(failure.Message, formFileName+":1: ", "")
	return apierror.FromProto(failure)
}

func checkVersion(snapshot *store.Snapshot, edit *apiv1.Edit) error {
	version, err := computeVersion(snapshot.Get(edit.Object.Kind, edit.Object.Name))
	if err != nil || version == edit.Version {
		return err
	}
	reason := "was changed after this form was opened"
	if edit.Version == "" {
		reason = "already exists"
	} else if version == "" {
		reason = "was deleted after this form was opened"
	}
	return apierror.New(apierror.Conflict, "%s %.256q %s", store.KindName(edit.Object.Kind), edit.Object.Name, reason).WithIndex(snapshot.Index())
}

// DryRun evaluates a transaction as a dry run of ConfigService.Apply does, and also returns the state that would result.
type DryRun func(*apiv1.Transaction) (*store.Snapshot, *apiv1.ApplyResponse, error)

// PreviewEdit returns the effect of edit on snapshot, which dryRun must evaluate against.
func PreviewEdit(ctx context.Context, snapshot *store.Snapshot, edit *apiv1.Edit, dryRun DryRun) (*apiv1.EditPreview, error) {
	transaction, err := buildTransaction(edit)
	if err != nil {
		return nil, err
	}
	if err := checkVersion(snapshot, edit); err != nil {
		return nil, err
	}
	next, response, err := dryRun(transaction)
	if err != nil {
		return nil, removeSource(err)
	}
	changes, changeCount := selectPage(response.Result.Changes, 0)
	var diff strings.Builder
	if err := manifest.WriteDiff(&diff, changes); err != nil {
		return nil, err
	}
	listGains := func(from, to *store.Snapshot) ([]*apiv1.AccessChange, error) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		return to.ListAccessGains(ctx, from, edit.Object)
	}
	gains, gainError := listGains(snapshot, next)
	losses, lossError := listGains(next, snapshot)
	return &apiv1.EditPreview{
		Index: snapshot.Index(), Diff: diff.String(), ChangeCount: changeCount, Warnings: response.Warnings,
		Gains: gains, Losses: losses, IsIncomplete: errors.Is(cmp.Or(gainError, lossError), context.DeadlineExceeded),
	}, ctx.Err()
}
