package adminapi

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// buildRequestEvent names what transaction, which has an origin, asks for.
func buildRequestEvent(transaction *apiv1.Transaction) *apiv1.AuditEvent {
	origin := transaction.Origin
	return &apiv1.AuditEvent{Type: audit.TypeWrite, Actor: origin.Actor, Detail: "request_id=" + origin.RequestId, Target: describeTargets(transaction)}
}

// buildAppliedEvent names what write has changed, or what it requested if it changed nothing.
// It depends only on the log, so readers take the events of all controllers for one.
func buildAppliedEvent(write store.AppliedWrite) *apiv1.AuditEvent {
	transaction, result := write.Transaction, write.Result
	transaction.Puts = transaction.Puts[:max(0, len(transaction.Puts)-int(transaction.GuardCount))]
	event := buildRequestEvent(transaction)
	event.TimeMs, event.Index = transaction.TimeMs, write.Index
	event.OperationId = strconv.FormatUint(write.Index, 10) + "-" + transaction.Origin.RequestId
	event.Count = uint64(result.CreatedCount + result.UpdatedCount + result.DeletedCount)
	if event.Count > 0 {
		event.Target = describeChanges(transaction, result.Changes, int(event.Count))
	} else if result.UnchangedCount > transaction.GuardCount {
		event.Target = "requested: " + event.Target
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
		isDescribed := slices.ContainsFunc(updates,
			func(update string) bool { return strings.HasSuffix(update, " "+change.Name) })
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
