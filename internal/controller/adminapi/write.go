package adminapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxRequestIDLength = 128
	// maxAuditedTargets bounds the objects that one audit event names.
	maxAuditedTargets = store.MaxObservedChanges
)

// scopeRequestID keeps one admin's IDs from colliding with another's, and with Commit's.
func scopeRequestID(admin store.Identity, requestID string) (string, error) {
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return "", apierror.New(apierror.InvalidArgument, "request_id has %d bytes, expected 1 to %d", len(requestID), maxRequestIDLength)
	}
	return fmt.Sprintf("%d/%s", admin.ID, requestID), nil
}

// Commit applies a transaction of the controller itself.
func (s *Server) Commit(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
	return s.commitRequest(ctx, "controller/"+rand.Text(), transaction, 0)
}

func (s *Server) commitRequest(ctx context.Context, requestID string, transaction *apiv1.Transaction, contentHash uint64) (*apiv1.ApplyResponse, error) {
	if err := s.checkControllerAdditions(ctx, transaction); err != nil {
		return nil, err
	}
	guards, err := s.checkControllerDeletes(ctx, transaction)
	if err != nil {
		return nil, err
	}
	putCount := uint32(len(transaction.Puts))
	if len(guards) > 0 {
		transaction = transaction.CloneVT()
		transaction.Puts = append(transaction.Puts, guards...)
	}
	transaction.GuardCount = uint32(len(guards))
	response, err := s.proposeTransaction(ctx, requestID, transaction, contentHash)
	if result := response.GetResult(); result != nil {
		// A repeat has no guards, but its stored result counts those of the first attempt.
		result.UnchangedCount -= min(result.UnchangedCount, result.GuardCount)
		result.UnchangedCount, result.GuardCount = min(putCount, result.UnchangedCount), 0
	}
	return response, err
}

func (s *Server) proposeTransaction(ctx context.Context, requestID string, transaction *apiv1.Transaction, contentHash uint64) (*apiv1.ApplyResponse, error) {
	// Before Revision4 the log may have a member that lacks this field.
	if transaction.HasNarrowCondition && s.Store.Current().ActiveRevision() < store.Revision4 {
		transaction.HasNarrowCondition = false
	}
	command, err := store.EncodeCommand(transaction)
	if err != nil {
		return nil, err
	}
	needsPreparation, needsNameCheck := s.Store.Current().NeedsPreparation(transaction), s.Store.Current().NeedsNameCheck(transaction)
	if transaction.ExpectedIndex != 0 || needsPreparation || needsNameCheck {
		index, err := s.Node.ReadIndex(ctx)
		if err != nil {
			return nil, err
		}
		// The store cannot check this, because it must replay the writes that v0.2.0 accepted.
		if conflict := checkExpectedEpoch(transaction.ExpectedIndex, index); conflict != nil {
			return decodeWrite(s.Node.RejectWrite(ctx, requestID, contentHash, conflict))
		}
	}
	if needsPreparation {
		if conflict, isRefused := errors.AsType[*apierror.Error](s.Store.Current().PrepareTransaction(transaction)); isRefused {
			return decodeWrite(s.Node.RejectWrite(ctx, requestID, contentHash, conflict))
		}
		command = store.EncodeValidCommand(transaction)
	}
	if conflict, isRefused := errors.AsType[*apierror.Error](s.Store.Current().CheckNameClaims(transaction)); isRefused {
		return decodeWrite(s.Node.RejectWrite(ctx, requestID, contentHash, conflict))
	}
	if transaction.ExpectedIndex != 0 {
		expectedIndex, err := s.Store.Current().RestateCondition(transaction)
		if conflict, isRefused := errors.AsType[*apierror.Error](err); isRefused {
			return decodeWrite(s.Node.RejectWrite(ctx, requestID, contentHash, conflict))
		}
		command = store.SetExpectedIndex(command, expectedIndex)
	}
	return decodeWrite(s.Node.Write(ctx, requestID, command, contentHash))
}

// checkExpectedEpoch refuses an index from before a forced recovery or restore, whose state may be lost.
func checkExpectedEpoch(expectedIndex, index uint64) *apierror.Error {
	expectedEpoch, epoch := consensus.GetEpochNumber(expectedIndex), consensus.GetEpochNumber(index)
	if expectedIndex == 0 || expectedEpoch >= epoch {
		return nil
	}
	return apierror.New(apierror.Conflict, "expected_index=%d is of cluster_epoch=%d, whose state a recovery to cluster_epoch=%d may have lost; read the configuration again",
		expectedIndex, expectedEpoch, epoch)
}

// checkControllerDeletes returns a put for each controller on which a removal depends. It changes
// nothing, and its ID makes the transaction fail if a concurrent one has removed that controller.
func (s *Server) checkControllerDeletes(ctx context.Context, transaction *apiv1.Transaction) (guards []*apiv1.Object, err error) {
	var names []string
	for _, reference := range transaction.Deletes {
		if reference.Kind == apiv1.Kind_KIND_CONTROLLER {
			names = append(names, reference.Name)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	required, err := s.Node.CheckRemoval(ctx, names)
	for _, voter := range required {
		if !slices.ContainsFunc(transaction.Puts, func(object *apiv1.Object) bool { return object.GetController().GetName() == voter.Name }) {
			guards = append(guards, store.NewObject(&apiv1.Controller{Id: voter.Id, Name: voter.Name, Region: voter.Region, Address: voter.Address}))
		}
	}
	return guards, err
}

func decodeWrite(written consensus.WriteResult, err error) (*apiv1.ApplyResponse, error) {
	if err != nil {
		return nil, err
	}
	result, err := store.DecodeResult(written.Result)
	if err != nil {
		return nil, err
	}
	return &apiv1.ApplyResponse{Index: written.Index, RegionDurable: written.RegionDurable, Result: result}, nil
}

// commitAsAdmin generates a request ID if requestID is empty. It refuses a retry with another nonzero contentHash.
func (s *Server) commitAsAdmin(ctx context.Context, admin store.Identity, requestID string, transaction *apiv1.Transaction, contentHash uint64) (*apiv1.ApplyResponse, error) {
	if requestID == "" {
		requestID = rand.Text()
	}
	scopedID, err := scopeRequestID(admin, requestID)
	if err != nil {
		return nil, err
	}
	if err := s.setActor(ctx, admin, transaction); err != nil {
		return nil, err
	}
	transaction.Origin = &apiv1.WriteOrigin{Actor: describeActor(ctx, admin), RequestId: requestID}
	response, err := s.commitRequest(ctx, scopedID, transaction, contentHash)
	if err != nil {
		// WriteAuditor records a write that applies, also after OUTCOME_UNKNOWN.
		s.Audit.Record(buildRequestEvent(transaction), err)
	}
	return response, err
}

// describeActor does not attribute a write on the local socket to the admin in whose name it is made.
func describeActor(ctx context.Context, admin store.Identity) string {
	if readAccess(ctx).isLocal {
		return "(local socket)"
	}
	return admin.Name
}

func describeTargets(transaction *apiv1.Transaction) string {
	var targets []string
	for _, reference := range transaction.Deletes[:min(len(transaction.Deletes), maxAuditedTargets)] {
		targets = append(targets, fmt.Sprintf("delete %s %.128s", store.KindName(reference.Kind), reference.Name))
	}
	for _, object := range transaction.Puts[:min(len(transaction.Puts), maxAuditedTargets)] {
		targets = append(targets, "put "+describeObject(object))
	}
	for _, update := range transaction.Updates[:min(len(transaction.Updates), maxAuditedTargets)] {
		targets = append(targets, describeUpdate(update))
	}
	if omitted := len(transaction.Deletes) + len(transaction.Puts) + len(transaction.Updates) - len(targets); omitted > 0 {
		targets = append(targets, fmt.Sprintf("%d more", omitted))
	}
	if transaction.Prune {
		targets = append(targets, "prune")
	}
	return strings.Join(targets, ", ")
}

func describeUpdate(update *apiv1.Update) string {
	switch body := update.Body.(type) {
	case *apiv1.Update_SetBlocked:
		return fmt.Sprintf("set blocked=%t %.128s", body.SetBlocked.GetValue(), body.SetBlocked.GetName())
	case *apiv1.Update_SetDraining:
		return fmt.Sprintf("set draining=%t %.128s", body.SetDraining.GetValue(), body.SetDraining.GetName())
	case *apiv1.Update_SetSigningKeys:
		return fmt.Sprintf("set signing keys %.128s", body.SetSigningKeys.GetController())
	case *apiv1.Update_SetProviderKeys:
		return fmt.Sprintf("set provider keys %.128s", body.SetProviderKeys.GetProvider())
	case *apiv1.Update_SetMappedRole:
		return fmt.Sprintf("set mapped role id=%d", body.SetMappedRole.GetIdentityId())
	default:
		return "enroll"
	}
}

// Apply implements ConfigService.
func (s *Server) Apply(ctx context.Context, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	if request.Transaction == nil {
		return nil, apierror.New(apierror.InvalidArgument, "transaction is required")
	}
	// Only a controller may activate a revision, or record a step of cluster time.
	request.Transaction.Revision, request.Transaction.TimeStep = 0, nil
	if request.DryRun {
		return s.evaluateDryRun(ctx, request)
	}
	admin, err := s.authorizeWrite(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.Node.WaitForEpoch(ctx, request.MinIndex); err != nil {
		return nil, err
	}
	if err := checkSecretLifetimes(request.Transaction, s.readState().status.ClusterTime); err != nil {
		return nil, err
	}
	contentHash, err := apicodec.HashTransaction(request.Transaction)
	if err != nil {
		return nil, err
	}
	// Before Revision4 a retry may reach a member that compares the hash of the transaction.
	if request.ContentHash != 0 && s.Store.Current().ActiveRevision() >= store.Revision4 {
		contentHash = request.ContentHash
	}
	// This follows the hash, so that a retry at a v0.4.1 member has the same content.
	apicodec.DecodeKeyReplacements(request.Transaction, readAccess(ctx).header)
	// This follows the hash, because a retry may find other blocks.
	search, err := s.completeUnblocks(ctx, request.Transaction)
	if err != nil {
		return nil, err
	}
	response, err := s.commitAsAdmin(ctx, admin, request.RequestId, request.Transaction, contentHash)
	if err == nil {
		response.UnaskedControllers, response.HasFoundBlock = search.Unasked, search.HasFoundBlock
	}
	return response, err
}

func (s *Server) evaluateDryRun(ctx context.Context, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	if conflict := checkExpectedEpoch(request.Transaction.ExpectedIndex, snapshot.Index()); conflict != nil {
		return nil, conflict.WithIndex(snapshot.Index())
	}
	apicodec.DecodeKeyReplacements(request.Transaction, readAccess(ctx).header)
	_, response, err := s.simulateTransaction(ctx, snapshot, request.Transaction)
	return response, err
}

// simulateTransaction returns the state that transaction would make of snapshot, and the response of a dry run.
func (s *Server) simulateTransaction(ctx context.Context, snapshot *store.Snapshot, transaction *apiv1.Transaction) (*store.Snapshot, *apiv1.ApplyResponse, error) {
	transaction.TimeMs = s.readState().status.ClusterTime.UnixMilli()
	preview, result, err := snapshot.DryRunPrepared(transaction)
	if err != nil {
		// The client would take the index of the simulated write for a committed one.
		return nil, nil, replaceIndex(err, snapshot.Index())
	}
	response := &apiv1.ApplyResponse{Index: snapshot.Index(), Result: result}
	if len(result.Changes) == 0 {
		response.Warnings = s.ties.ListWarnings(ctx, snapshot, false)
	} else {
		response.Warnings = s.ties.ListWarnings(ctx, preview, true)
	}
	return preview, response, nil
}

// ResolveRequest implements ConfigService.
func (s *Server) ResolveRequest(ctx context.Context, request *apiv1.ResolveRequestRequest) (*apiv1.ResolveRequestResponse, error) {
	admin, err := s.authorizeWrite(ctx)
	if err != nil {
		return nil, err
	}
	scopedID, err := scopeRequestID(admin, request.RequestId)
	if err != nil {
		return nil, err
	}
	age := consensus.UnknownAge
	if request.AgeMs != nil && *request.AgeMs >= 0 && *request.AgeMs < math.MaxInt32 {
		age = time.Duration(*request.AgeMs) * time.Millisecond
	}
	resolution, err := s.Node.LookupWrite(ctx, scopedID, age)
	if failure := apierror.ToProto(err); failure != nil {
		if !apicodec.IsCommittedOutcome(err) {
			return nil, err
		}
		return &apiv1.ResolveRequestResponse{Index: failure.Index, Error: failure, RegionDurable: &resolution.RegionDurable}, nil
	}
	return &apiv1.ResolveRequestResponse{
		Applied: resolution.Applied, Index: resolution.Index, UnknownReason: resolution.UnknownReason, RegionDurable: &resolution.RegionDurable,
	}, nil
}

// Block implements ConfigService.
func (s *Server) Block(ctx context.Context, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
	admin, err := s.authorizeOperator(ctx, lease.Block)
	if err != nil {
		return nil, err
	}
	identity, err := s.findBlockTarget(ctx, request)
	if err != nil {
		return nil, err
	}
	snapshot, coveredID := s.Store.Current(), identity.ID
	if _, found := snapshot.IdentityByName(identity.Name); !found {
		// The block of an unknown device name covers its person, so the checks apply to that person.
		if covered := snapshot.ListNamedIdentities(identity.Name); len(covered) > 0 {
			coveredID = covered[0].ID
		}
	}
	if snapshot.IsSameSubject(coveredID, admin.ID) {
		return nil, apierror.New(apierror.InvalidArgument, "identity %q cannot block itself", admin.Name)
	}
	var response *apiv1.BlockResponse
	if err = snapshot.CheckBlockAuthority(admin.actor, coveredID); err == nil {
		response, err = s.Blocks.Block(ctx, admin.actor, request, identity)
	}
	if response.GetDecidedMs() != 0 {
		return response, nil
	}
	if err == nil {
		name, blockedNames := cmp.Or(request.RequestedName, request.Identity), slices.Concat(response.Identities, s.Blocks.ListPending())
		response.UnblockedNamesakes = s.Store.Current().ListUnblockedNamesakes(name, blockedNames)
	}
	names := append([]string{identity.Name}, response.GetIdentities()...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		event := &apiv1.AuditEvent{
			Type: audit.TypeBlock, Actor: admin.Name, Target: name, Index: response.GetIndex(),
			Detail: fmt.Sprintf("committed=%t", response.GetCommitted()),
		}
		if request.OperationId != 0 {
			event.OperationId = fmt.Sprintf("%x-%s", request.OperationId, name)
		}
		s.Audit.Record(event, err)
	}
	return response, err
}

// findBlockTarget returns only a name, and perhaps an ID, if the caller has seen state that this controller lacks.
func (s *Server) findBlockTarget(ctx context.Context, request *apiv1.BlockRequest) (store.Identity, error) {
	findIdentity := func() (store.Identity, bool) {
		identity, found := s.Store.Current().IdentityByName(request.Identity)
		return identity, found && uint32(identity.ID) >= request.IdentityId
	}
	identity, found := findIdentity()
	isCurrent := !found && s.catchUp(ctx) == nil
	if isCurrent {
		identity, found = findIdentity()
	}
	switch {
	case found:
		return identity, nil
	case !isCurrent && request.MinIndex > s.Store.Current().Index():
		return store.Identity{ID: ids.Identity(request.IdentityId), Name: request.Identity}, nil
	}
	return store.Identity{}, newNotFound(apiv1.Kind_KIND_IDENTITY, request.Identity)
}

// ShareBlocks implements BlockService. A controller that is not ready answers too,
// because a peer that starts with it must learn of its blocks.
func (s *Server) ShareBlocks(_ context.Context, request *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
	return s.Blocks.Receive(request)
}

// catchUp makes the state current. It fails at once if quorum is known to be lost.
func (s *Server) catchUp(ctx context.Context) error {
	if err := s.readState().checkLease(lease.LinearizableRead); err != nil {
		return err
	}
	_, err := s.Node.ReadIndex(ctx)
	return err
}
