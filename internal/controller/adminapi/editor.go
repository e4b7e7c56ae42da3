package adminapi

import (
	"context"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// newPreviewHandler takes an edit as large as Apply does, and reads it only from an admin.
func (s *Server) newPreviewHandler() http.Handler {
	_, handler := apiv1connect.NewEditorServiceHandler(s, s.buildOptions(maxApplyRequestSize))
	return checkBeforeBody(limitBody(encodeRefusals(handler), maxApplyRequestSize), s.authorizeOperatorBody)
}

func (s *Server) authorizeOperatorBody(request *http.Request) error {
	_, err := s.authorizeOperator(request.Context(), lease.LocalRead)
	return err
}

// FindObjects implements EditorService.
func (s *Server) FindObjects(ctx context.Context, request *apiv1.FindObjectsRequest) (*apiv1.FindObjectsResponse, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	return console.FindObjects(snapshot, request)
}

// GetDocument implements EditorService.
func (s *Server) GetDocument(ctx context.Context, request *apiv1.GetDocumentRequest) (*apiv1.Document, error) {
	listed, err := s.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{request.Object.GetKind()}, Name: request.Object.GetName(), MinIndex: request.MinIndex, Limit: 1})
	if err != nil {
		return nil, err
	}
	if request.Object.Name == "" {
		return nil, newNotFound(request.Object.Kind, "")
	}
	return console.EncodeDocument(listed.Objects[0], listed.Index)
}

// PreviewEdit implements EditorService.
func (s *Server) PreviewEdit(ctx context.Context, request *apiv1.PreviewEditRequest) (*apiv1.EditPreview, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	return console.PreviewEdit(ctx, snapshot, request.Edit, func(transaction *apiv1.Transaction) (*store.Snapshot, *apiv1.ApplyResponse, error) {
		return s.simulateTransaction(ctx, snapshot, transaction)
	})
}
