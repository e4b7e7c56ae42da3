package apiclient

import (
	"context"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// FindObjects returns a page of the services or policies that match a query.
func (c *Client) FindObjects(ctx context.Context, request *apiv1.FindObjectsRequest) (*apiv1.FindObjectsResponse, error) {
	request = &apiv1.FindObjectsRequest{Kind: request.Kind, Query: request.Query, Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index())}
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.FindObjectsResponse, error) {
		return e.editor.FindObjects(ctx, request)
	})
}

// GetDocument returns a service or a policy as a manifest, with its version.
func (c *Client) GetDocument(ctx context.Context, request *apiv1.GetDocumentRequest) (*apiv1.Document, error) {
	request = &apiv1.GetDocumentRequest{Object: request.Object, MinIndex: max(request.MinIndex, c.Index())}
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.Document, error) {
		return e.editor.GetDocument(ctx, request)
	})
}

// PreviewEdit returns what an edit would change, and who would gain or lose access.
func (c *Client) PreviewEdit(ctx context.Context, request *apiv1.PreviewEditRequest) (*apiv1.EditPreview, error) {
	request = &apiv1.PreviewEditRequest{Edit: request.Edit, MinIndex: max(request.MinIndex, c.Index())}
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.EditPreview, error) {
		return e.editor.PreviewEdit(ctx, request)
	})
}
