package routerapi

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRecordsPerHost bounds the terminator records of one host and one service, so that a host
// which invents instance names cannot grow the configuration. Its other terminators stay provisional.
const maxRecordsPerHost = 64

type recordOwner struct {
	service ids.Service
	host    ids.Identity
}

// BuildRecordBatch returns a transaction that commits up to limit provisional terminators. At the
// limit for one host, a record takes the slot of one that is withdrawn. Calls must not overlap.
func (g *Gateway) BuildRecordBatch(limit int) *apiv1.Transaction {
	state := g.ReadState()
	transaction, terminators := &apiv1.Transaction{}, g.network.ListProvisionalServices(&state)
	recordable := slices.DeleteFunc(slices.Clone(terminators), func(status routing.TerminatorStatus) bool {
		return !status.Provisional || !status.Allowed || !status.Online
	})
	if len(recordable) == 0 {
		return transaction
	}
	counts, withdrawn := g.countRecords(terminators)
	isAdded := map[string]bool{}
	for _, status := range recordable {
		owner := recordOwner{status.Service, status.Host}
		record := store.NewObject(&apiv1.TerminatorRecord{
			ServiceId: uint32(status.Service), HostId: uint32(status.Host), RouterId: uint32(status.Router), Instance: status.Instance,
		})
		name, isFull := store.ObjectName(record), counts[owner] >= maxRecordsPerHost
		// One host's invalid instance must not fail the batch.
		if len(transaction.Puts) >= limit || isFull && len(withdrawn[owner]) == 0 || isAdded[name] || store.ValidateObject(record) != nil {
			continue
		}
		if isFull {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_TERMINATOR_RECORD, Name: withdrawn[owner][0]})
			withdrawn[owner] = withdrawn[owner][1:]
		}
		counts[owner]++
		isAdded[name] = true
		transaction.Puts = append(transaction.Puts, record)
	}
	return transaction
}

// countRecords covers the services of announced. It also names the records that a connected router no longer announces.
func (g *Gateway) countRecords(announced []routing.TerminatorStatus) (counts map[recordOwner]int, withdrawn map[recordOwner][]string) {
	isAnnounced, isCovered := map[string]bool{}, map[ids.Service]bool{}
	for _, status := range announced {
		isAnnounced[store.TerminatorRecordName(status.Service, status.Host, status.Router, status.Instance)] = true
		isCovered[status.Service] = true
	}
	counts, withdrawn = map[recordOwner]int{}, map[recordOwner][]string{}
	g.records.Update(g.options.Store.Current())
	for service := range isCovered {
		for _, record := range g.records.ListRecords(service) {
			owner := recordOwner{service, ids.Identity(record.HostId)}
			if counts[owner]++; !isAnnounced[record.Name] && g.findConnection(ids.Router(record.RouterId)) != nil {
				withdrawn[owner] = append(withdrawn[owner], record.Name)
			}
		}
	}
	return counts, withdrawn
}
