package apiclient

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (f *fakeController) GetStatus(context.Context, *apiv1.GetStatusRequest) (*apiv1.ClusterStatus, error) {
	return &f.status, nil
}

func (f *fakeController) Backup(_ context.Context, request *apiv1.BackupRequest, stream *connect.ServerStream[apiv1.BackupChunk]) error {
	data := strings.Join(f.status.PendingBlocks, "")
	if !request.BlocksOnly {
		if _, err := f.handleRequest("", request.MinIndex); err != nil {
			return err
		}
		data += "snapshot"
	}
	return stream.Send(&apiv1.BackupChunk{Data: []byte(data)})
}

func TestBackupFailsOverAndKeepsEveryBlock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].status.Index, fakes[0].status.PendingBlocks = 1, []string{"block,"}
		fakes[0].setResult(0, apierror.New(apierror.LeaseExpired, "expired"))
		var backup strings.Builder
		if err := openClient(t, identityFile).Backup(t.Context(), &backup); err != nil || backup.String() != "block,snapshot" {
			t.Errorf("backup=%q error=%v, expected the expired controller's block and the other's snapshot", backup.String(), err)
		}
	})
}
