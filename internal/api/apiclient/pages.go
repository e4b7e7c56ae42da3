package apiclient

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxUnstreamedCount is the number of objects of each kind up to which VisitPages needs only one call of List.
const maxUnstreamedCount = 10_000

// VisitPages passes the result of List to visit in at least one page. All pages are from one snapshot, so
// an error after the first one is final. visit may keep the objects.
func (c *Client) VisitPages(ctx context.Context, request *apiv1.ListRequest, visit func(*apiv1.ListResponse) error) error {
	limited := proto.CloneOf(request)
	if request.Limit == 0 || request.Limit > maxUnstreamedCount {
		limited.Limit = maxUnstreamedCount
	}
	response, err := c.List(ctx, limited)
	if err == nil && response.Truncated && limited.Limit != request.Limit {
		// The first call has found a controller that serves the request, at an index that includes every acknowledged write if it had to.
		limited.Limit, limited.Linearizable, limited.MinIndex = request.Limit, false, c.Index()
		if hasStarted, err := c.streamPages(ctx, limited, visit); hasStarted {
			return err
		}
		// The controller is of v0.4.1, or has just failed.
		response, err = c.List(ctx, limited)
	}
	if err != nil {
		return err
	}
	return visit(response)
}

func (c *Client) streamPages(ctx context.Context, request *apiv1.ListRequest, visit func(*apiv1.ListResponse) error) (hasStarted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := c.pool.preferred.Load()
	if source == nil {
		// A concurrent request has just failed there.
		return false, nil
	}
	stream, err := source.config.ListPages(ctx, request)
	if err != nil {
		return false, err
	}
	for stream.Receive() {
		hasStarted = true
		c.ObserveIndex(stream.Msg().Index)
		if err := visit(stream.Msg()); err != nil {
			return true, err
		}
	}
	return hasStarted, describeCallError(errors.Join(stream.Err(), stream.Close()))
}
