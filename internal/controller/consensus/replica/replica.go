// Package replica applies committed entries to the state machine, exactly once
// for each request ID, and encodes the result as a snapshot.
package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// StateMachine is the replicated configuration. Its methods are called from
// one goroutine at a time.
type StateMachine interface {
	// Apply changes the working state deterministically and atomically. An
	// *apierror.Error rejects the command, and any other error stops the
	// controller. Indexes increase, with gaps, and clusterTime never decreases.
	Apply(index uint64, clusterTime time.Time, command []byte) (result []byte, err error)
	// Publish starts serving the working state as that of index.
	Publish(index uint64)
	// Capture returns, in constant time, a function that writes the working
	// state as of this call. Another goroutine may run that function.
	Capture() func(io.Writer) error
	// Restore replaces the working state with one that Capture wrote.
	Restore(reader io.Reader) error
	// Controllers returns the desired members in the working state, sorted by ID.
	Controllers() []*wirev1.ControllerInfo
	// HasVoterPerRegion reports whether the working state asks that one controller of each region votes.
	HasVoterPerRegion() bool
	// StateHash returns a hash of the working state in constant time. 0 is compared with nothing.
	StateHash() uint64
}

// Outcome is the first result for a request ID.
type Outcome struct {
	RequestID string
	Index     uint64
	Result    []byte
	// Err is the state machine's rejection.
	Err error
	// Aborted means that an abort preceded every attempt of the write.
	Aborted bool
	// ContentHash is that of the proposal which had this outcome.
	ContentHash uint64
	// These two are set with Aborted. MayHaveExpired means that an earlier outcome may have left the
	// request table. OtherScopeIndex, if nonzero, is a write whose ID differs only in its scope.
	MayHaveExpired  bool
	OtherScopeIndex uint64
}

// Report describes the published state after Apply.
type Report struct {
	Index uint64
	// Outcomes has one element for each applied proposal of this controller.
	Outcomes []Outcome
	// Origins are the other controllers whose proposals were applied.
	Origins     []ids.Controller
	Controllers []*wirev1.ControllerInfo
	// HasVoterPerRegion is that of the StateMachine.
	HasVoterPerRegion bool
	LastWrite         *peerv1.AppliedWrite
	// RequestCount is the size of the request table, which shrinks once a write is later than NextExpiryMs.
	RequestCount int
	NextExpiryMs int64
	Digest       Digest
	StateHash    uint64
	// SteppedToMs is the target of the last step of cluster time, or 0.
	SteppedToMs int64
	// ApplyDuration is how long Apply took. Its caller sets it, because a Replica reads no clock.
	ApplyDuration time.Duration
}

// Replica is not safe for concurrent use.
type Replica struct {
	clusterID string
	self      ids.Controller
	machine   StateMachine
	requests  requestTable
	index     uint64
	term      uint64
	timeMs    int64
	lastWrite *peerv1.AppliedWrite
	digest    Digest
	// steppedToMs is the target of the last step of cluster time, or 0.
	steppedToMs int64
}

// New returns a Replica at index 0. machine is empty.
func New(clusterID string, self ids.Controller, machine StateMachine) *Replica {
	return &Replica{clusterID: clusterID, self: self, machine: machine}
}

// ApplyGenesis makes command the state at index 1, term 1. genesisTime comes
// from one machine's wall clock, so it does not bound later cluster times.
func (r *Replica) ApplyGenesis(genesisTime time.Time, command []byte) error {
	r.index, r.term = 1, 1
	r.digest.restart(&peerv1.Entry{Index: r.index, Term: r.term})
	_, err := r.machine.Apply(r.index, genesisTime, command)
	return err
}

// Apply applies and publishes entries, which are committed, durable and
// continue the replica's state. After an error the Replica is unusable.
func (r *Replica) Apply(entries []*peerv1.Entry) (Report, error) {
	var report Report
	for _, entry := range entries {
		r.digest.addEntry(entry, entry.Term != r.term)
		r.index, r.term = entry.Index, entry.Term
		proposal, err := DecodeProposal(entry)
		if err != nil {
			return Report{}, err
		}
		if proposal == nil {
			continue
		}
		if proposal.RestartHash {
			r.digest.restart(entry)
		}
		record, err := r.applyProposal(proposal)
		if err != nil {
			return Report{}, fmt.Errorf("apply the entry at index=%d: %w", entry.Index, err)
		}
		if origin := ids.Controller(proposal.OriginId); origin == r.self {
			outcome, err := record.decodeOutcome(proposal.RequestId)
			if err != nil {
				return Report{}, err
			}
			if outcome.Aborted && proposal.Abort {
				outcome.MayHaveExpired = r.requests.hasExpired
				outcome.OtherScopeIndex = r.requests.findInOtherScope(proposal.RequestId)
			}
			report.Outcomes = append(report.Outcomes, outcome)
		} else if !slices.Contains(report.Origins, origin) {
			report.Origins = append(report.Origins, origin)
		}
	}
	r.machine.Publish(r.index)
	report.Index, report.LastWrite = r.index, r.lastWrite
	report.Digest, report.StateHash = r.digest, r.machine.StateHash()
	report.SteppedToMs, report.HasVoterPerRegion = r.steppedToMs, r.machine.HasVoterPerRegion()
	report.Controllers, report.RequestCount = r.machine.Controllers(), r.requests.records.countElements()
	if report.RequestCount > 0 {
		report.NextExpiryMs = r.requests.getRecord(r.requests.records.firstOrdinal).timeMs
		report.NextExpiryMs = max(report.NextExpiryMs, r.steppedToMs) + requestRetention.Milliseconds()
	}
	return report, nil
}

// DecodeProposal returns the proposal in entry, or nil if it holds none.
func DecodeProposal(entry *peerv1.Entry) (*peerv1.Proposal, error) {
	if entry.Type != peerv1.EntryType_ENTRY_TYPE_NORMAL || len(entry.Data) == 0 {
		return nil, nil
	}
	proposal := new(peerv1.Proposal)
	if err := proposal.UnmarshalVT(entry.Data); err != nil {
		return nil, fmt.Errorf("decode the proposal at index=%d: %w", entry.Index, err)
	}
	return proposal, nil
}

func (r *Replica) applyProposal(proposal *peerv1.Proposal) (requestRecord, error) {
	key := hashRequestID(proposal.RequestId)
	// The lookup precedes expiry, so an entry never expires its own first result.
	if record, found := r.requests.findRecord(key); found {
		return record, nil
	}
	r.timeMs = max(r.timeMs, proposal.TimeMs)
	if proposal.StepTime {
		r.steppedToMs = proposal.TimeMs
	}
	// A record from before a step looks older than it is, so none expires for one retention after it.
	if expiryMs := r.timeMs - requestRetention.Milliseconds(); expiryMs > r.steppedToMs {
		r.requests.expireRecords(expiryMs)
	}
	record := requestRecord{recordHeader: recordHeader{
		key: key, index: r.index, timeMs: r.timeMs, kind: kindAborted,
		contentHash: proposal.ContentHash, unscopedHash: hashUnscopedID(proposal.RequestId),
	}}
	if !proposal.Abort {
		result, err := r.machine.Apply(r.index, time.UnixMilli(r.timeMs), proposal.Command)
		if err == nil {
			record.kind, record.payload = kindApplied, result
			r.lastWrite = &peerv1.AppliedWrite{RequestId: proposal.RequestId, Index: r.index, TimeMs: r.timeMs}
		} else if _, rejected := errors.AsType[*apierror.Error](err); rejected {
			record.kind = kindRejected
			record.payload, err = apierror.ToProto(err).MarshalVT()
		}
		if err != nil {
			return requestRecord{}, err
		}
	}
	r.requests.addRecord(record)
	return record, nil
}
