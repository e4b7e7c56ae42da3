package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

func applyProposal(t *testing.T, r *Replica, term uint64, proposal *peerv1.Proposal) Report {
	t.Helper()
	data, _ := proposal.MarshalVT()
	report, err := r.Apply([]*peerv1.Entry{{Index: r.index + 1, Term: term, Data: data}})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func restoreReplica(t *testing.T, snapshot []byte) *Replica {
	t.Helper()
	restored := New("test", 1, new(appendMachine))
	if _, err := restored.Restore(bytes.NewReader(snapshot)); err != nil {
		t.Fatal(err)
	}
	return restored
}

// appendTerms appends up to three terms, each an empty entry and some proposals, and returns the digest after each entry.
func appendTerms(t *testing.T, r *Replica, random *rand.Rand) (digests []Digest) {
	for range 1 + random.IntN(3) {
		term := r.term + 1 + random.Uint64N(2)
		digests = append(digests, applyProposal(t, r, term, nil).Digest)
		for range random.IntN(4) {
			digests = append(digests, applyProposal(t, r, term, &peerv1.Proposal{RequestId: fmt.Sprint(random.Uint64())}).Digest)
		}
	}
	return digests
}

func TestDigestsContradictExactlyWhenHistoriesDiverge(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := New("test", 1, new(appendMachine))
		if err := first.ApplyGenesis(time.Time{}, nil); err != nil {
			t.Fatal(err)
		}
		common := appendTerms(t, first, random)
		second := restoreReplica(t, encodeSnapshot(t, first.Capture()))
		var sides [2][]Digest
		for side, r := range []*Replica{first, second} {
			sides[side] = append(append(sides[side], common...), appendTerms(t, r, random)...)
		}
		for i, a := range sides[0] {
			for j, b := range sides[1] {
				shorter := min(i, j)
				expected := sides[0][shorter].hash != sides[1][shorter].hash
				if actual := a.Contradicts(b.Summarize()) || b.Contradicts(a.Summarize()); actual != expected {
					t.Fatalf("seed=%d: contradiction = %t at index=%d and index=%d, expected %t", seed, actual, a.index, b.index, expected)
				}
			}
		}
	}
}

func TestVersion1SnapshotHasNoHashUntilARestart(t *testing.T) {
	// The header has index=5 and term=2, and the state machine's bytes are "state".
	content := []byte(version1Magic + "\x04\x10\x05\x18\x02state")
	checksum := sha256.Sum256(content)
	old, current := restoreReplica(t, append(content, checksum[:]...)), New("test", 1, new(appendMachine))
	if report := applyProposal(t, old, 2, &peerv1.Proposal{RequestId: "a"}); report.Index != 6 || report.Digest.BaseIndex() != 0 {
		t.Fatalf("report = %+v, expected index=6 and no hash", report)
	}
	current.index, current.term = 6, 2
	restart := &peerv1.Proposal{RequestId: "restart", Abort: true, RestartHash: true}
	first, second := applyProposal(t, old, 2, restart).Digest, applyProposal(t, current, 2, restart).Digest
	if first.BaseIndex() != 7 || !first.Summarize().EqualVT(second.Summarize()) {
		t.Errorf("digests = %v and %v, expected equal ones with base_index=7", first.Summarize(), second.Summarize())
	}
}

func TestTimeStepExpiresNoRequest(t *testing.T) {
	state := New("test", 1, new(appendMachine))
	const stepMs = 3 * 3600_000
	applyProposal(t, state, 1, &peerv1.Proposal{RequestId: "write", ContentHash: 7})
	applyProposal(t, state, 1, &peerv1.Proposal{RequestId: "step", Abort: true, StepTime: true, TimeMs: stepMs})
	state = restoreReplica(t, encodeSnapshot(t, state.Capture()))
	applyProposal(t, state, 1, &peerv1.Proposal{RequestId: "later", TimeMs: stepMs + MinRequestRetention.Milliseconds()})
	if outcome := applyProposal(t, state, 1, &peerv1.Proposal{RequestId: "write", OriginId: 1}).Outcomes[0]; outcome.Index != 1 || outcome.ContentHash != 7 {
		t.Errorf("outcome = %+v, expected the first one, with content_hash=7", outcome)
	}
}

func TestAbortSaysWhetherAnEarlierWriteIsPossible(t *testing.T) {
	state := New("test", 1, new(appendMachine))
	abortRequest := func(requestID string, at time.Duration) Outcome {
		state = restoreReplica(t, encodeSnapshot(t, state.Capture()))
		return applyProposal(t, state, 1, &peerv1.Proposal{RequestId: requestID, Abort: true, OriginId: 1, TimeMs: at.Milliseconds()}).Outcomes[0]
	}
	applyProposal(t, state, 1, &peerv1.Proposal{RequestId: "1/grant"})
	if outcome := abortRequest("1/unused", 0); !outcome.Aborted || outcome.MayHaveExpired || outcome.OtherScopeIndex != 0 {
		t.Errorf("unused ID: outcome = %+v, expected a plain abort", outcome)
	}
	if outcome := abortRequest("2/grant", 0); outcome.OtherScopeIndex != 1 {
		t.Errorf("other scope: outcome = %+v, expected the write at index=1", outcome)
	}
	for range 2 {
		if outcome := abortRequest("1/late", 2*requestRetention); !outcome.MayHaveExpired {
			t.Errorf("after the retention: outcome = %+v, expected MayHaveExpired", outcome)
		}
	}
}
