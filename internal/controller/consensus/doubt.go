package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const doubtReportHeader = `holdfast writes in doubt 1
The previous release dropped an acknowledged conditional write at this controller, and judged the later writes without it.
The upgrade has applied the log again. ` + doubtReportLegend

const joinDoubtReportHeader = `holdfast writes in doubt 1
The previous release may have dropped an acknowledged conditional write, and judged the later writes without it.
This controller joined with an empty data directory, so it cannot tell. ` + doubtReportLegend

const doubtReportLegend = `Each line gives a write's outcome now, which may differ from what its client was told:
  restored  The dropped write is in force again.
  refused   The write may have been acknowledged, and is not in force. Repeat it if it is still needed.
  applied   The write is in force. If a restored write created an identity or a router, enroll those of later writes again.
Compare the configuration with your manifests, and then delete this file.

`

// doubtFinder finds the writes whose outcome may change at the first start after an upgrade. A release up to
// v0.4.0 refused an expected_index above both the last applied write and the end of the previous batch.
type doubtFinder struct {
	readExpectedIndex func(command []byte) uint64
	// batchEnds are the indexes at which the previous process ended a batch, in ascending order.
	batchEnds []uint64
	// lastWriteIndex is that of the last applied write, or of the snapshot.
	lastWriteIndex  uint64
	lines           []string
	restoredIndexes []uint64
}

func (f *doubtFinder) observeOutcome(proposal *peerv1.Proposal, outcome replica.Outcome) {
	verdict, reason := "applied", ""
	switch {
	case outcome.Aborted:
		return
	case outcome.Err != nil:
		verdict, reason = "refused", fmt.Sprintf(" error=%q", outcome.Err)
	case f.readExpectedIndex(proposal.Command) > f.findKnownIndex(outcome.Index):
		verdict = "restored"
		f.restoredIndexes = append(f.restoredIndexes, outcome.Index)
	}
	if outcome.Err == nil {
		f.lastWriteIndex = outcome.Index
	}
	if verdict == "restored" || len(f.lines) > 0 {
		f.lines = append(f.lines, fmt.Sprintf("%s index=%d time=%s request_id=%q%s\n",
			verdict, outcome.Index, time.UnixMilli(proposal.TimeMs).UTC().Format(time.RFC3339), proposal.RequestId, reason))
	}
}

// findKnownIndex returns the greatest expected_index that the previous process accepted for the entry at entryIndex.
func (f *doubtFinder) findKnownIndex(entryIndex uint64) uint64 {
	if earlierCount, _ := slices.BinarySearch(f.batchEnds, entryIndex); earlierCount > 0 {
		return max(f.lastWriteIndex, f.batchEnds[earlierCount-1])
	}
	return f.lastWriteIndex
}

// saveDoubtReport must precede the first write of the log, which erases the evidence.
func (n *Node) saveDoubtReport(lines []string) error {
	if len(lines) == 0 {
		return nil
	}
	if err := n.directory.WriteDoubtReport(doubtReportHeader + strings.Join(lines, "")); err != nil {
		return fmt.Errorf("save the list of writes in doubt: %w", err)
	}
	n.options.Logger.Error("the upgrade restored a write that the previous release had dropped, and the writes after it are in doubt",
		"first", strings.TrimSpace(lines[0]), "count", len(lines))
	return nil
}

// observeJoin makes a member with an empty disk suspect each write that some batching would have made v0.4.0 drop.
// Until the revision is active, this release proposes no such write: its expected_index is that of an applied write.
func (n *Node) observeJoin() {
	if n.options.ReadExpectedIndex != nil && n.options.IsRevisionActive != nil {
		n.joinDoubts = &doubtFinder{readExpectedIndex: n.options.ReadExpectedIndex}
		n.replica.Observer = n.joinDoubts.observeOutcome
	}
}

// saveJoinDoubtReport runs in runReplica once the member has joined. After the activation of the revision it saves
// nothing, because the members that joined or were upgraded before it have reported those writes.
func (n *Node) saveJoinDoubtReport() {
	doubts := n.joinDoubts
	if doubts == nil {
		return
	}
	n.joinDoubts, n.replica.Observer = nil, nil
	if len(doubts.lines) == 0 || n.options.IsRevisionActive() {
		return
	}
	n.options.Logger.Warn("the log holds a write that the previous release may have dropped, and the writes after it are in doubt",
		"first", strings.TrimSpace(doubts.lines[0]), "count", len(doubts.lines))
	if err := n.directory.WriteDoubtReport(joinDoubtReportHeader + strings.Join(doubts.lines, "")); err != nil {
		n.options.Logger.Error("save the list of writes in doubt", "error", err)
		return
	}
	n.hasDoubtReport.Store(true)
}

// DescribeWritesInDoubt returns a warning until the operator deletes the list of writes in doubt, and then "".
func (n *Node) DescribeWritesInDoubt() string {
	// Status reads the disk, which may be stalled, only while there is a list.
	if !n.hasDoubtReport.Load() {
		return ""
	}
	path, report := n.directory.ReadDoubtReport()
	if report == "" {
		n.hasDoubtReport.Store(false)
		return ""
	}
	finding := "the upgrade of controller %s restored a write that the previous release had dropped"
	lines, isFromJoin := strings.CutPrefix(strings.TrimPrefix(report, doubtReportHeader), joinDoubtReportHeader)
	if isFromJoin {
		finding = "controller %s joined with an empty data directory, and applied a write that the previous release may have dropped"
	}
	first, _, _ := strings.Cut(lines, "\n")
	return fmt.Sprintf(finding+" (%s); %d later writes are in doubt: review and delete %s there",
		n.options.Credentials.Name, first, strings.Count(lines, "\n")-1, path)
}
