package store

import (
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// MaxRegionNeighborsCount bounds ClusterSettings.region_neighbors, and maxNeighborCount the neighbors of one region.
const (
	MaxRegionNeighborsCount = 1024
	maxNeighborCount        = 8
)

// prepareRegionNeighbors keeps region_neighbors out of the log while a controller that does not know the field may apply it.
func (e *edit) prepareRegionNeighbors(settings *apiv1.ClusterSettings) error {
	if settings != nil && e.revision < Revision3 {
		settings.RegionNeighbors = nil
	}
	if count := len(settings.GetRegionNeighbors()); count > MaxRegionNeighborsCount {
		return newInvalid("region_neighbors has %d entries, expected at most %d", count, MaxRegionNeighborsCount)
	}
	for _, each := range settings.GetRegionNeighbors() {
		if len(each.Neighbors) > maxNeighborCount {
			return newInvalid("region %.64q has %d neighbors, expected at most %d", each.Region, len(each.Neighbors), maxNeighborCount)
		}
	}
	return nil
}

// Topology holds the tables that routers' configurations depend on. It is immutable, and retains no other part
// of its Snapshot. Two of them differ at a cost in proportion to the edits between their snapshots.
type Topology struct {
	Routers     persistent.Vector[*apiv1.Router]
	Terminators persistent.Vector[*apiv1.Terminator]
	Services    persistent.Vector[*apiv1.Service]
}

// Topology returns the tables by ID.
func (s *Snapshot) Topology() Topology {
	return Topology{s.routers.rows, s.terminators.rows, s.services.rows}
}

// RecordIndex finds the terminator records of a service. The zero value is empty. It is not safe for concurrent use.
type RecordIndex struct {
	records   persistent.Vector[*apiv1.TerminatorRecord]
	byService persistent.MultiMap
}

// Update makes x describe snapshot, at a cost in proportion to the edits since the previous one.
func (x *RecordIndex) Update(snapshot *Snapshot) {
	owner := persistent.NewOwner()
	for record := range x.records.NotSharedWith(&snapshot.records.rows) {
		x.byService.Remove(owner, record.ServiceId, record.Id)
	}
	for record := range snapshot.records.rows.NotSharedWith(&x.records) {
		x.byService.Add(owner, record.ServiceId, record.Id)
	}
	x.records = snapshot.records.rows
}

// ListRecords returns those of service, the oldest first.
func (x *RecordIndex) ListRecords(service ids.Service) (records []*apiv1.TerminatorRecord) {
	for _, id := range x.byService.Get(uint32(service)) {
		records = append(records, x.records.Get(id))
	}
	return records
}
