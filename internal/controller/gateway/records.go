package gateway

import (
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

// recordSpace is what one recordOwner has in the configuration.
type recordSpace struct {
	count int
	// withdrawn names the records that a connected router no longer announces.
	withdrawn []string
}

// BuildRecordBatch returns a transaction that commits up to limit provisional terminators. At the
// limit for one host, a record takes the slot of one that is withdrawn.
func (g *Gateway) BuildRecordBatch(limit int) *apiv1.Transaction {
	state := g.ReadState()
	transaction := &apiv1.Transaction{}
	terminators := g.network.ListTerminators(&state, 0)
	spaces := map[recordOwner]*recordSpace{}
	for _, status := range terminators {
		if isRecordable(status) {
			spaces[recordOwner{status.Service, status.Host}] = &recordSpace{}
		}
	}
	if len(spaces) == 0 {
		return transaction
	}
	g.measureRecordSpaces(state.Snapshot, terminators, spaces)
	isAdded := map[string]bool{}
	for _, status := range terminators {
		if !isRecordable(status) || len(transaction.Puts) >= limit {
			continue
		}
		space := spaces[recordOwner{status.Service, status.Host}]
		record := store.NewObject(&apiv1.TerminatorRecord{
			ServiceId: uint32(status.Service), HostId: uint32(status.Host), RouterId: uint32(status.Router), Instance: status.Instance,
		})
		name, isFull := store.ObjectName(record), space.count >= maxRecordsPerHost
		// One host's invalid instance must not fail the batch.
		if isFull && len(space.withdrawn) == 0 || isAdded[name] || store.ValidateObject(record) != nil {
			continue
		}
		if isFull {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_TERMINATOR_RECORD, Name: space.withdrawn[0]})
			space.withdrawn = space.withdrawn[1:]
		}
		space.count++
		isAdded[name] = true
		transaction.Puts = append(transaction.Puts, record)
	}
	return transaction
}

func isRecordable(status routing.TerminatorStatus) bool {
	return status.Provisional && status.Allowed && status.Online
}

func (g *Gateway) measureRecordSpaces(snapshot *store.Snapshot, terminators []routing.TerminatorStatus, spaces map[recordOwner]*recordSpace) {
	isAnnounced, isConnected := map[string]bool{}, map[ids.Router]bool{}
	for _, status := range terminators {
		if !status.Provisional && spaces[recordOwner{status.Service, status.Host}] != nil {
			isAnnounced[store.TerminatorRecordName(status.Service, status.Host, status.Router, status.Instance)] = true
		}
	}
	for _, router := range g.network.ListRouters() {
		isConnected[router.ID] = router.Connected
	}
	for record := range snapshot.TerminatorRecords() {
		space := spaces[recordOwner{ids.Service(record.ServiceId), ids.Identity(record.HostId)}]
		if space == nil {
			continue
		}
		if space.count++; isConnected[ids.Router(record.RouterId)] && !isAnnounced[record.Name] {
			space.withdrawn = append(space.withdrawn, record.Name)
		}
	}
}
