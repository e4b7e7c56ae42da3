package lease

import (
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// QuorumWindow is how long after a renewal Status reports Quorum.
const QuorumWindow = 2 * time.Second

// Status is a controller's condition at one instant. Read it before the
// configuration snapshot that it is meant to vouch for.
type Status struct {
	// Ready is false while the member has an empty or old disk, or is fenced.
	Ready bool
	// Quorum reports a recent renewal. It is advisory: writes and linearizable
	// reads prove quorum themselves.
	Quorum bool
	// IsConfirmed reports a recent ReadIndex. It renews the lease only once its index is applied, which can take many seconds.
	IsConfirmed bool
	// HasMajority means that the controller reaches a majority of voters, or a leader that does.
	HasMajority bool
	// IsElecting means that HasMajority has held without a gap since the last ReadIndex, and that an election can explain the age of that.
	IsElecting bool
	// Age is the time since the controller proved that its state was current.
	Age      time.Duration
	AgeKnown bool
	// ClusterTime is the zero Time if unknown. It is known whenever AgeKnown is true.
	ClusterTime time.Time
}

// FollowsLeader reports whether a leader has recently proved quorum to this controller, whose state may still be behind.
func (s Status) FollowsLeader() bool { return s.Quorum || s.Ready && s.IsConfirmed }

// DriftDivisor bounds the error of a clock without renewals to 0.125% of their age: the leader's slew, and drift.
const DriftDivisor = 800

// Record is the input from which Status is derived at any later instant.
type Record struct {
	Ready bool
	// RenewedAt is when the last successful renewal was sent. It is valid if Renewed is true.
	RenewedAt clock.Instant
	Renewed   bool
	// Resumed means that RenewedAt was read from disk, and so says nothing about quorum.
	Resumed bool
	// TimeOrigin is the cluster time at clock.Instant 0, or the zero Time if unknown.
	TimeOrigin time.Time
	// Status reports IsConfirmed, HasMajority and IsElecting before these instants.
	ConfirmedUntil, MajorityUntil, ElectingUntil clock.Instant
}

// StatusAt returns the Status at now.
func (r Record) StatusAt(now clock.Instant) Status {
	status := Status{Ready: r.Ready, IsConfirmed: now < r.ConfirmedUntil, HasMajority: now < r.MajorityUntil, IsElecting: now < r.ElectingUntil}
	if r.TimeOrigin.IsZero() {
		return status
	}
	status.ClusterTime = r.TimeOrigin.Add(time.Duration(now))
	if r.Renewed {
		status.Age, status.AgeKnown = max(now.Sub(r.RenewedAt), 0), true
		status.Quorum = r.Ready && !r.Resumed && status.Age < QuorumWindow
	}
	return status
}

// Lease shares the latest Record. It is safe for concurrent use.
type Lease struct {
	clock  clock.Clock
	record atomic.Pointer[Record]
}

// New returns a Lease that is not ready.
func New(source clock.Clock) *Lease {
	lease := &Lease{clock: source}
	lease.Store(Record{})
	return lease
}

// Store replaces the record.
func (l *Lease) Store(record Record) { l.record.Store(&record) }

// Status takes no lock and does not allocate.
func (l *Lease) Status() Status { return l.record.Load().StatusAt(l.clock.Now()) }
