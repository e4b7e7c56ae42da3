package adminapi

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const maxAuditBatchLength = 1024

func (s *Server) authorizeAudit(ctx context.Context, filter *apiv1.AuditFilter) error {
	if _, err := s.authorizeAdmin(ctx, lease.LocalRead); err != nil {
		return err
	}
	return audit.CheckFilter(filter)
}

// reauthorizeStream stops the stream of a revoked caller, or of a controller whose lease has ended, before its next events.
func (s *Server) reauthorizeStream(ctx context.Context) error {
	if _, err := s.authenticateAdmin(ctx); err != nil {
		return err
	}
	return s.checkRequestLease(ctx, lease.LocalRead)
}

func (s *Server) listMemberNames() (names []string) {
	for member := range s.Store.Current().Controllers() {
		names = append(names, member.Name)
	}
	return names
}

// WatchAudit implements ClusterService.
func (s *Server) WatchAudit(ctx context.Context, _ *apiv1.WatchAuditRequest, stream *connect.ServerStream[apiv1.AuditEvent]) error {
	return encodeError(s.streamAudit(ctx, &apiv1.ReadAuditRequest{Follow: true}, func(batch *apiv1.AuditBatch) error {
		for _, event := range batch.Events {
			if err := stream.Send(event); err != nil {
				return err
			}
		}
		return nil
	}))
}

// ReadAudit implements ClusterService.
func (s *Server) ReadAudit(ctx context.Context, request *apiv1.ReadAuditRequest, stream *connect.ServerStream[apiv1.AuditBatch]) error {
	return encodeError(s.streamAudit(ctx, request, stream.Send))
}

func (s *Server) streamAudit(ctx context.Context, request *apiv1.ReadAuditRequest, send func(*apiv1.AuditBatch) error) (err error) {
	if err := s.authorizeAudit(ctx, request.Filter); err != nil {
		return err
	}
	index := s.Store.Current().Index()
	var subscription *audit.Subscription
	if request.Follow {
		if subscription, err = s.Audit.Subscribe(request.Filter); err != nil {
			return err
		}
		defer subscription.Close()
	}
	query := s.Audit.NewQuery(request.Filter, request.AfterSequence, subscription)
	first := &apiv1.AuditBatch{Controller: s.ReadCredentials().Name, Members: s.listMemberNames(), TimeMs: s.Audit.ReadTimeMs(), Index: index}
	if request.Stored {
		first.DeletedUntilMs = query.FindDeletion()
		if first.Gaps, err = s.listGaps(ctx, query); err != nil {
			return err
		}
	}
	if err := send(first); err != nil {
		return err
	}
	sendEvents := func(events []*apiv1.AuditEvent) error {
		for batch := range slices.Chunk(events, maxAuditBatchLength) {
			if err := s.reauthorizeStream(ctx); err != nil {
				return err
			}
			if err := send(&apiv1.AuditBatch{Events: batch}); err != nil {
				return err
			}
		}
		return nil
	}
	if request.Stored {
		if err := query.Run(ctx, sendEvents); err != nil {
			return err
		}
	}
	if err := send(&apiv1.AuditBatch{Sequence: query.Sequence()}); err != nil || !request.Follow {
		return err
	}
	return s.followAudit(ctx, subscription, send)
}

func (s *Server) followAudit(ctx context.Context, subscription *audit.Subscription, send func(*apiv1.AuditBatch) error) error {
	for events := subscription.Receive(ctx); events != nil; events = subscription.Receive(ctx) {
		for batch := range slices.Chunk(events, maxAuditBatchLength) {
			if err := s.reauthorizeStream(ctx); err != nil {
				return err
			}
			// The count of dropped events comes last, has no sequence, and stands for all up to the subscription's.
			sequence := cmp.Or(batch[len(batch)-1].Sequence, subscription.Sequence())
			if err := send(&apiv1.AuditBatch{Events: batch, Sequence: sequence}); err != nil {
				return err
			}
		}
	}
	return nil
}
