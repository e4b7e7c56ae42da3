package simulation

import (
	"testing"
	"time"
)

// This test asserts a known issue, and fails once that is fixed. See journal/bugs/wrong-clock-at-cold-start.md.
func TestKnownIssueWrongWallClockStartsTimeOfSmallCluster(t *testing.T) {
	for _, testCase := range []struct {
		memberCount int
		wallOffset  time.Duration
	}{{1, 24 * time.Hour}, {1, -30 * time.Minute}, {2, -30 * time.Minute}} {
		w := startMembers(testCase.memberCount)
		w.repeat(time.Second, func() {})
		for _, m := range w.machines {
			m.crash()
			m.boot()
		}
		w.advance(time.Hour)
		w.machines[0].wallOffset = testCase.wallOffset
		for _, m := range w.machines {
			m.start()
			m.process.core.TrustDisk()
		}
		w.advance(10 * time.Second)
		clusterTime := w.machines[0].process.readLease().ClusterTime
		if offset := clusterTime.Sub(w.getTrueTime()); clusterTime.IsZero() || (offset-testCase.wallOffset).Abs() > timeTolerance {
			t.Errorf("the known issue no longer shows: member_count=%d wall_offset=%s cluster_time=%s", testCase.memberCount, testCase.wallOffset, clusterTime)
		}
	}
}
