package apiclient

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// pageStream is what a fakeController answers to ListPages: pageCount pages of one object, and then err.
type pageStream struct {
	pageCount int
	err       error
}

func (f *fakeController) ListPages(_ context.Context, request *apiv1.ListRequest, stream *connect.ServerStream[apiv1.ListResponse]) error {
	for range f.stream.pageCount {
		if err := stream.Send(&apiv1.ListResponse{Index: request.MinIndex, Objects: []*apiv1.Object{{}}}); err != nil {
			return err
		}
	}
	return f.stream.err
}

func TestVisitPagesYieldsOneCompleteListOrAnError(t *testing.T) {
	const objectCount = maxUnstreamedCount + 1
	for name, testCase := range map[string]struct {
		stream          pageStream
		expectedLengths []int
		expectedError   error
	}{
		"complete stream":       {pageStream{2, nil}, []int{1, 1}, nil},
		"controller of v0.4.1":  {pageStream{0, connect.NewError(connect.CodeUnimplemented, errors.ErrUnsupported)}, []int{objectCount}, nil},
		"stale controller":      {pageStream{0, apicodec.EncodeError(apierror.StaleReplica)}, []int{objectCount}, nil},
		"failure in mid-stream": {pageStream{1, connect.NewError(connect.CodeAborted, context.Canceled)}, []int{1}, apierror.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 1)
				fakes[0].stream = testCase.stream
				fakes[0].devices = map[uint64][]*apiv1.DeviceStatus{1: slices.Repeat([]*apiv1.DeviceStatus{{Name: "device"}}, objectCount)}
				var lengths []int
				err := openClient(t, identityFile).VisitPages(t.Context(), &apiv1.ListRequest{}, func(page *apiv1.ListResponse) error {
					if lengths = append(lengths, len(page.Objects)); page.Index != 1 {
						t.Errorf("index=%d, expected 1", page.Index)
					}
					return nil
				})
				if !errors.Is(err, testCase.expectedError) || !slices.Equal(lengths, testCase.expectedLengths) {
					t.Errorf("page lengths = %v, error = %v, expected %v and %v", lengths, err, testCase.expectedLengths, testCase.expectedError)
				}
			})
		})
	}
}

// The failure of a concurrent request, such as a renewal, clears the preferred controller.
func TestStreamDoesNotStartWithoutPreferredController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, identityFile := startFakes(t, 2)
		c := openClient(t, identityFile)
		c.pool.preferred.Store(nil)
		if hasStarted, _ := c.streamPages(t.Context(), &apiv1.ListRequest{}, nil); hasStarted {
			t.Error("has_started=true, expected the fallback to List")
		}
	})
}
