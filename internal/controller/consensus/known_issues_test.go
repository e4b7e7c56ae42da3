package consensus

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// See journal/bug-empty-disk-hides-writes-in-doubt.md.
func TestKnownIssueEmptyDiskNamesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east")
	source := cluster.members[0]
	source.crash()
	appendReleasedLog(t, source, []uint64{0, 3})
	source.start()
	added := cluster.addMember("west")
	_, err := source.commit("add", encodeCommand(t, store.Put(added.object)))
	requireNoError(t, err)
	added.start()
	waitUntil(t, "the added member has the dropped write", func() bool { return added.hasIdentity("first") })
	if source.node().DescribeWritesInDoubt() == "" {
		t.Fatal("the member that kept its log file names no write in doubt")
	}
	if warning := added.node().DescribeWritesInDoubt(); warning != "" {
		t.Fatalf("the known issue no longer shows: warning = %q", warning)
	}
	t.Skip("expected failure: a member that starts with an empty disk holds the dropped write, and names no write in doubt")
}
