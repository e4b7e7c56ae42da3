package adminapi

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const backupChunkSize = 1 << 20

// TransferLeader implements ClusterService.
func (s *Server) TransferLeader(ctx context.Context, request *apiv1.TransferLeaderRequest) (*apiv1.TransferLeaderResponse, error) {
	if _, err := s.authorizeWrite(ctx); err != nil {
		return nil, err
	}
	if err := s.Node.TransferLeader(ctx, request.Target); err != nil {
		return nil, err
	}
	return &apiv1.TransferLeaderResponse{Leader: request.Target}, nil
}

// StepTime implements ClusterService.
func (s *Server) StepTime(ctx context.Context, request *apiv1.StepTimeRequest) (*apiv1.StepTimeResponse, error) {
	// The step carries no actor for the store to check, so the admin is checked against current state.
	if err := s.prepareRead(ctx, 0, true); err != nil {
		return nil, err
	}
	admin, err := s.authorizeWrite(ctx)
	if err != nil {
		return nil, err
	}
	step, err := s.stepClusterTime(ctx, time.UnixMilli(request.WallMs), request.DryRun)
	if !request.DryRun {
		s.Audit.Record(&apiv1.AuditEvent{Type: audit.TypeWrite, Actor: admin.Name, Target: "step cluster time", Detail: fmt.Sprintf("step=%s", step.Size)}, err)
	}
	if err != nil {
		return nil, err
	}
	return &apiv1.StepTimeResponse{StepMs: step.Size.Milliseconds(), ClusterTimeMs: step.Target.UnixMilli()}, nil
}

// RotateSigningKey implements ClusterService. The previous key stays valid for
// verification until the next rotation, so that no session ends.
func (s *Server) RotateSigningKey(ctx context.Context, request *apiv1.RotateSigningKeyRequest) (*apiv1.RotateSigningKeyResponse, error) {
	admin, err := s.authorizeWrite(ctx)
	if err != nil {
		return nil, err
	}
	credentials := s.ReadCredentials()
	if request.Controller != credentials.Name {
		return nil, apierror.New(apierror.InvalidArgument, "the request is for controller %.256q but reached %q", request.Controller, credentials.Name)
	}
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return nil, err
	}
	var keys []*apiv1.SigningKey
	keyID := token.KeyID{Controller: ids.Controller(credentials.ID), Key: 1}
	if committed := s.Store.Current().Controller(keyID.Controller).GetSigningKeys(); len(committed) > 0 {
		previous := slices.MaxFunc(committed, func(a, b *apiv1.SigningKey) int { return cmp.Compare(a.Id, b.Id) })
		keyID.Key = previous.Id + 1
		if !request.RevokePrevious {
			keys = append(keys, previous)
		}
	}
	keys = append(keys, &apiv1.SigningKey{Id: keyID.Key, PublicKey: credentials.SigningKey(keyID.Key).Public().(ed25519.PublicKey)})
	update := &apiv1.Update{Body: &apiv1.Update_SetSigningKeys{SetSigningKeys: &apiv1.SetSigningKeys{Controller: credentials.Name, Keys: keys}}}
	applied, err := s.commitAsAdmin(ctx, admin, "", &apiv1.Transaction{Updates: []*apiv1.Update{update}}, 0)
	if err != nil {
		return nil, err
	}
	return &apiv1.RotateSigningKeyResponse{Index: applied.Index, KeyId: keyID.String()}, nil
}

type chunkWriter struct {
	stream *connect.ServerStream[apiv1.BackupChunk]
}

func (w chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, backupChunkSize) {
		if err := w.stream.Send(&apiv1.BackupChunk{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// Backup implements ClusterService.
func (s *Server) Backup(ctx context.Context, request *apiv1.BackupRequest, stream *connect.ServerStream[apiv1.BackupChunk]) error {
	var err error
	if request.BlocksOnly {
		// The status names these blocks at any lease age too.
		_, err = s.authorizeAdmin(ctx, lease.ClusterStatus)
	} else {
		_, err = s.authorizeRead(ctx, request.MinIndex, false)
	}
	if err != nil {
		return encodeError(err)
	}
	output := bufio.NewWriterSize(chunkWriter{stream}, backupChunkSize)
	var info consensus.BackupInfo
	err = s.Blocks.WriteBackupSection(output)
	if err == nil && !request.BlocksOnly {
		info, err = s.Node.Backup(ctx, output)
	}
	if err == nil {
		err = output.Flush()
	}
	admin, _ := readPeer(ctx)
	s.Audit.Record(&apiv1.AuditEvent{Type: audit.TypeBackup, Actor: admin.Name, Index: info.Index}, err)
	return encodeError(err)
}

// TrustDisk implements LocalService.
func (s *Server) TrustDisk(ctx context.Context, _ *apiv1.TrustDiskRequest) (*apiv1.TrustDiskResponse, error) {
	changed, err := s.Node.TrustDisk(ctx)
	s.Audit.Record(&apiv1.AuditEvent{Type: audit.TypeRecovery, Target: s.ReadCredentials().Name, Detail: fmt.Sprintf("trust_disk changed=%t", changed)}, err)
	if err != nil {
		return nil, err
	}
	return &apiv1.TrustDiskResponse{Changed: changed}, nil
}

// Recover implements LocalService.
func (s *Server) Recover(ctx context.Context, request *apiv1.RecoverRequest) (*apiv1.RecoverResponse, error) {
	report, err := s.Node.Recover(ctx, consensus.RecoveryOptions{Survivors: request.Survivors, DryRun: request.DryRun, IgnoreRouters: request.IgnoreRouters})
	s.Audit.Record(&apiv1.AuditEvent{
		Type: audit.TypeRecovery, Target: strings.Join(request.Survivors, ","), Index: report.Index,
		Detail: fmt.Sprintf("dry_run=%t ignore_routers=%t", request.DryRun, request.IgnoreRouters),
	}, err)
	if err != nil {
		return nil, err
	}
	response := &apiv1.RecoverResponse{
		ClusterEpoch: report.Epoch, Index: report.Index, AdoptedFrom: report.Source, LastAdoptedIndex: report.AdoptedIndex,
		UncommittedWriteCount: uint32(report.UncommittedWriteCount), LastWriteIndex: report.LastWrite.Index,
		Removed: report.Excluded, ReachableRemoved: report.ReachableExcluded,
	}
	if report.LastWrite.Index != 0 {
		_, response.LastWriteRequestId, _ = strings.Cut(report.LastWrite.RequestID, "/")
		response.LastWriteTimeMs = report.LastWrite.Time.UnixMilli()
	}
	return response, nil
}
