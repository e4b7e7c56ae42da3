package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ListDenials returns those of removals that still hold in snapshot.
func ListDenials(snapshot *store.Snapshot, removals []store.Removal) (denials []*wirev1.Denial) {
	for _, removal := range removals {
		if isUndone(snapshot, removal) {
			continue
		}
		denial := &wirev1.Denial{
			IdentityId: uint32(removal.Identity), ServiceId: uint32(removal.Service), RouterId: uint32(removal.Router), IsHost: removal.IsHost,
		}
		isPermission := removal.Service != 0 || removal.Router != 0
		if identity, _ := snapshot.Identity(removal.Identity); !isPermission && identity.Enrolled && !identity.Blocked {
			denial.ValidKeyPrefix = identity.KeyPrefix()
		}
		denials = append(denials, denial)
	}
	return denials
}

// isUndone is false for a removed identity, whose earlier keys stay denied.
func isUndone(snapshot *store.Snapshot, removal store.Removal) bool {
	switch {
	case removal.Identity == 0:
		return snapshot.Service(removal.Service) != nil || snapshot.Router(removal.Router) != nil
	case removal.Router != 0:
		return snapshot.CanUseRouter(removal.Identity, removal.Router)
	case removal.IsHost:
		return snapshot.CanBind(removal.Identity, removal.Service)
	}
	return removal.Service != 0 && snapshot.CanDial(removal.Identity, removal.Service)
}
