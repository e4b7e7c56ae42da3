package console

import (
	"context"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// Editor is the part of the API that the forms need. *apiclient.Client is one.
type Editor interface {
	apiv1connect.EditorServiceHandler
	List(context.Context, *apiv1.ListRequest) (*apiv1.ListResponse, error)
	Apply(context.Context, *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error)
	ResolveRequest(ctx context.Context, requestID string) (*apiv1.ResolveRequestResponse, error)
	CreateEnrollment(context.Context, *apiv1.CreateEnrollmentRequest) (*apiv1.CreateEnrollmentResponse, error)
}

// AddEditor adds the routes of admin.html to next. The controllers authorize each call. Like those
// of AddActions, the routes that have an effect take only a POST from the console's own origin.
func AddEditor(next http.Handler, editor Editor) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET "+Path+"data/objects", newDataHandler(editor.FindObjects))
	mux.Handle("GET "+Path+"data/document", newDataHandler(editor.GetDocument))
	mux.Handle("POST "+Path+"data/preview", newDataHandler(editor.PreviewEdit))
	mux.Handle("POST "+Path+"data/apply", newDataHandler(func(ctx context.Context, request *apiv1.ApplyEditRequest) (*apiv1.ApplyResponse, error) {
		return applyEdit(ctx, editor, request)
	}))
	mux.Handle("POST "+Path+"data/resolve", newDataHandler(func(ctx context.Context, request *apiv1.ResolveRequestRequest) (*apiv1.ResolveRequestResponse, error) {
		return editor.ResolveRequest(ctx, request.RequestId)
	}))
	mux.Handle("POST "+Path+"data/token", newDataHandler(func(ctx context.Context, request *apiv1.CreateEnrollmentRequest) (*apiv1.CreateEnrollmentResponse, error) {
		return createDeviceToken(ctx, editor, request.GetName(), request.TtlMs)
	}))
	return http.NewCrossOriginProtection().Handler(mux)
}

func applyEdit(ctx context.Context, editor Editor, request *apiv1.ApplyEditRequest) (*apiv1.ApplyResponse, error) {
	if request.ExpectedIndex == 0 || request.RequestId == "" {
		return nil, apierror.New(apierror.InvalidArgument, "expected_index and request_id are required")
	}
	transaction, err := buildTransaction(request.Edit)
	if err != nil {
		return nil, err
	}
	if request.Edit.Object.Kind == apiv1.Kind_KIND_IDENTITY {
		// A put would remove the role of an identity that exists.
		if err := checkDevice(ctx, editor, request.Edit.Object.Name); err != nil && apierror.CodeOf(err) != apierror.NotFound {
			return nil, err
		}
	}
	transaction.ExpectedIndex, transaction.HasNarrowCondition = request.ExpectedIndex, request.HasNarrowCondition
	return editor.Apply(ctx, &apiv1.ApplyRequest{RequestId: request.RequestId, Transaction: transaction})
}

// checkDevice refuses an identity that has a role, so that a browser's session cannot obtain credentials that operate the cluster.
func checkDevice(ctx context.Context, editor Editor, name string) error {
	if name == "" {
		return apierror.New(apierror.InvalidArgument, "name is empty")
	}
	listed, err := editor.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: name, Linearizable: true})
	for _, object := range listed.GetObjects() {
		if identity := object.GetIdentity(); identity.GetAdmin() || identity.GetRole() != apiv1.Role_ROLE_UNSPECIFIED {
			return apierror.New(apierror.PermissionDenied, "identity %q has a role, and the console manages only devices; an admin can use the command line", name)
		}
	}
	return err
}

func createDeviceToken(ctx context.Context, editor Editor, name string, ttlMs uint64) (*apiv1.CreateEnrollmentResponse, error) {
	if err := checkDevice(ctx, editor, name); err != nil {
		return nil, err
	}
	target := &apiv1.CreateEnrollmentRequest_Reference{Reference: &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: name}}
	return editor.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: target, TtlMs: ttlMs})
}
