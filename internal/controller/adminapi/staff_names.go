package adminapi

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// maxListedNameCount bounds the names in one warning.
const maxListedNameCount = 10

// listNameWarnings scans every staff identity, so only a request for the status calls it.
func listNameWarnings(snapshot *store.Snapshot) []string {
	names := snapshot.ListSharedNames()
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d staff name(s) stand for several subjects, and a block covers only one of them; delete the identities of each former holder: %s",
		len(names), strings.Join(names[:min(len(names), maxListedNameCount)], ", "))}
}
