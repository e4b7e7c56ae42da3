package api

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// formatRouterName, like the others here, falls back to the ID of a deleted object.
func formatRouterName(snapshot *store.Snapshot, id ids.Router) string {
	return formatNameOrID(snapshot.Router(id).GetName(), uint32(id))
}

func formatRouterNames(snapshot *store.Snapshot, path []ids.Router) []string {
	names := make([]string, len(path))
	for index, id := range path {
		names[index] = formatRouterName(snapshot, id)
	}
	return names
}

func formatServiceName(snapshot *store.Snapshot, id ids.Service) string {
	return formatNameOrID(snapshot.Service(id).GetName(), uint32(id))
}

func formatIdentityName(snapshot *store.Snapshot, id ids.Identity) string {
	identity, _ := snapshot.Identity(id)
	return formatNameOrID(identity.Name, uint32(id))
}

func formatNameOrID(name string, id uint32) string {
	if name == "" && id != 0 {
		return fmt.Sprintf("#%d", id)
	}
	return name
}
