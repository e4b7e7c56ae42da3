package admin

import (
	"context"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// revoke carries out one revocation of the scenario.
func (a *Admin) revoke(ctx context.Context, index int) {
	p := a.child.Plan
	revocation, transaction := p.Scenario.Traffic.Revocations[index], &apiv1.Transaction{}
	var records []history.Revocation
	for _, device := range p.Devices {
		if device.Kind != plan.Revoked || device.Group != index {
			continue
		}
		record := history.Revocation{Start: revocation.At, Identity: device.Identity}
		if revocation.Delete == scenario.RevokeIdentity {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: device.Name()})
		} else {
			record.Service = p.Services[plan.RevokedService].ID
			transaction.Deletes = []*apiv1.Reference{{Kind: apiv1.Kind_KIND_POLICY, Name: provision.FormatRevocation(index)}}
		}
		records = append(records, record)
	}
	if end := a.applyUntilAcknowledged(ctx, index, revocation.At, transaction); end < history.Forever {
		for _, record := range records {
			record.End = end
			history.Append(a.child.Recorder, record)
		}
	}
}

// grant carries out one grant of the scenario.
func (a *Admin) grant(ctx context.Context, index int) {
	p := a.child.Plan
	start := p.Scenario.Traffic.Grants[index].At
	end := a.applyUntilAcknowledged(ctx, index, start, &apiv1.Transaction{Puts: []*apiv1.Object{a.cluster.BuildGrant(index)}})
	for _, device := range p.Devices {
		if device.Kind == plan.Granted && device.Group == index {
			history.Append(a.child.Recorder, history.Grant{Start: start, End: end, Identity: device.Identity})
		}
	}
}

// applyUntilAcknowledged returns the time of the acknowledgment, or history.Forever.
// It asks each controller in turn, so that it finds a majority during a partition.
func (a *Admin) applyUntilAcknowledged(ctx context.Context, operatorIndex int, start time.Duration, transaction *apiv1.Transaction) time.Duration {
	if !a.child.SleepUntil(ctx, start) {
		return history.Forever
	}
	writer := a.operators[operatorIndex%len(a.operators)]
	value := writer.drawValue()
	for attempt := 0; a.child.Now() < a.child.Plan.Scenario.Duration; attempt++ {
		if write := writer.apply(ctx, target(attempt%len(writer.clients)), transaction, nil, value); write.Code == 0 {
			return write.End
		}
		if !process.Sleep(ctx, retryDelay) {
			break
		}
	}
	return history.Forever
}
