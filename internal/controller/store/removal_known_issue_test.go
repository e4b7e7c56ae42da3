package store

import (
	"fmt"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// See journal/bugs/denials-are-truncated.md.
func TestKnownIssueRemovalOfOverHundredThousandIdentitiesIsTruncated(t *testing.T) {
	const completeCount = 100_000
	f, creation, deletion := &fixture{Empty(), t}, Put(&apiv1.Identity{Name: "admin", Admin: new(true)}), new(apiv1.Transaction)
	for index := range completeCount + 1 {
		name := fmt.Sprint("bulk-", index)
		creation.Puts = append(creation.Puts, NewObject(&apiv1.Identity{Name: name}))
		deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: identityKind, Name: name})
	}
	f.apply(creation)
	createdIndex := f.Index()
	f.apply(deletion)
	removalCount := len(slices.Concat(f.RemovalsSince(createdIndex)...))
	if removalCount != completeCount {
		t.Fatalf("removal_count=%d, expected %d; if the known issue is fixed, make this a regular test", removalCount, completeCount)
	}
	t.Skipf("expected failure: routers hear of %d of the %d identities that one transaction deletes", removalCount, len(deletion.Deletes))
}
