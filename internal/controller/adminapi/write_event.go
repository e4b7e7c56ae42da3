package adminapi

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// recordWrite audits an attempt, and takes ownership of its watch. A write that applies after OUTCOME_UNKNOWN gets a second event.
func (s *Server) recordWrite(watch *store.RequestWatch, actor, requestID string, transaction *apiv1.Transaction, response *apiv1.ApplyResponse, outcome error) {
	if errors.Is(outcome, apierror.OutcomeUnknown) {
		s.Audit.Record(buildWriteEvent(actor, requestID, transaction, nil), outcome)
		// describeChanges reads no more than this.
		summary := &apiv1.Transaction{Puts: clonePrefix(transaction.Puts), Deletes: clonePrefix(transaction.Deletes), Updates: clonePrefix(transaction.Updates), Prune: transaction.Prune}
		go s.recordLateWrite(s.LateWrites.add(watch, actor, requestID, summary))
		return
	}
	watch.Stop()
	select {
	case applied := <-watch.Applied():
		if applied.Index == response.GetIndex() {
			response = response.CloneVT()
			response.Result.Changes = applied.Result.Changes
		}
	default:
	}
	s.Audit.Record(buildWriteEvent(actor, requestID, transaction, response), outcome)
}

func clonePrefix[T any](values []T) []T {
	return slices.Clone(values[:min(len(values), maxAuditedTargets)])
}

// buildWriteEvent names what transaction has changed. It names what was requested if the write
// has failed, has changed nothing, or repeats an earlier one. response is nil after a failure.
func buildWriteEvent(actor, requestID string, transaction *apiv1.Transaction, response *apiv1.ApplyResponse) *apiv1.AuditEvent {
	result := response.GetResult()
	changedCount := int(result.GetCreatedCount() + result.GetUpdatedCount() + result.GetDeletedCount())
	event := &apiv1.AuditEvent{Type: audit.TypeWrite, Actor: actor, Detail: "request_id=" + requestID, Index: response.GetIndex(), Count: uint64(changedCount)}
	if response != nil {
		event.OperationId = strconv.FormatUint(response.Index, 10) + "-" + requestID
	}
	switch {
	case changedCount > 0 && len(result.Changes) > 0:
		event.Target = describeChanges(transaction, result.Changes, changedCount)
	case result.GetUnchangedCount() > 0:
		event.Target = "requested: " + describeTargets(transaction)
	default:
		event.Target = describeTargets(transaction)
	}
	return event
}

func describeChanges(transaction *apiv1.Transaction, changes []*apiv1.Change, changedCount int) string {
	var targets []string
	for _, update := range transaction.Updates[:min(len(transaction.Updates), maxAuditedTargets)] {
		targets = append(targets, describeUpdate(update))
	}
	updates, hasOnlyUpdates := slices.Clip(targets), len(transaction.Puts)+len(transaction.Deletes) == 0
	for _, change := range changes {
		isDescribed := slices.ContainsFunc(updates, func(update string) bool { return strings.HasSuffix(update, " "+change.Name) })
		if !isDescribed || !hasOnlyUpdates || change.After == nil {
			targets = append(targets, describeChange(change))
		}
	}
	if omittedCount := changedCount - len(changes); omittedCount > 0 {
		targets = append(targets, fmt.Sprintf("%d more", omittedCount))
	}
	if transaction.Prune {
		targets = append(targets, "prune")
	}
	return strings.Join(targets, ", ")
}

func describeChange(change *apiv1.Change) string {
	if change.After == nil {
		return "delete " + describeObject(change.Before)
	}
	return "put " + describeObject(change.After)
}

func describeObject(object *apiv1.Object) string {
	text := fmt.Sprintf("%s %.128s", store.KindName(store.ObjectKind(object)), store.ObjectName(object))
	if token := object.GetEnrollmentToken(); token != nil {
		text += fmt.Sprintf(" for %s %.128s", store.KindName(token.TargetKind), token.Target)
	}
	return text
}
