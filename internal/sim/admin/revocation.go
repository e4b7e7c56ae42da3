package admin

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// revoke repeats one revocation of the scenario until it is acknowledged. It
// asks each controller in turn, so that it finds a majority during a partition.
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
	if !a.child.SleepUntil(ctx, revocation.At) {
		return
	}
	revoker := a.operators[index%len(a.operators)]
	value := revoker.drawValue()
	for attempt := 0; a.child.Now() < p.Scenario.Duration; attempt++ {
		if write := revoker.apply(ctx, target(attempt%len(revoker.clients)), transaction, nil, value); write.Code == 0 {
			for _, record := range records {
				record.End = write.End
				history.Append(a.child.Recorder, record)
			}
			return
		}
		if !process.Sleep(ctx, retryDelay) {
			return
		}
	}
	a.child.RecordIncident("the revocation at %s was never acknowledged", revocation.At)
}
