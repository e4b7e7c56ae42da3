package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ListDenials returns those subjects of revocations that snapshot has deleted, blocked or rekeyed.
func ListDenials(snapshot *store.Snapshot, revocations store.Revocations) (denials []*wirev1.Denial) {
	for _, id := range revocations.Disabled {
		denial := &wirev1.Denial{IdentityId: uint32(id)}
		if identity, _ := snapshot.Identity(id); identity.Enrolled && !identity.Blocked {
			denial.ValidKeyPrefix = identity.KeyPrefix()
		}
		denials = append(denials, denial)
	}
	for _, id := range revocations.Services {
		if snapshot.Service(id) == nil {
			denials = append(denials, &wirev1.Denial{ServiceId: uint32(id)})
		}
	}
	for _, id := range revocations.Routers {
		if snapshot.Router(id) == nil {
			denials = append(denials, &wirev1.Denial{RouterId: uint32(id)})
		}
	}
	return denials
}

// JudgeTerminator returns VERDICT_UNSPECIFIED if policy allows held. A denial is definite only if the log holds it, and
// the snapshot has reached the index that allowed held. Routers enforce pending blocks themselves.
func (s *State) JudgeTerminator(held *wirev1.HeldTerminator) wirev1.Verdict {
	access := DecodeAccess(held.Access, 0, ids.Router(held.EgressId))
	switch denial := s.Check(&access); {
	case denial == NotDenied:
		return wirev1.Verdict_VERDICT_UNSPECIFIED
	case s.Snapshot.Index() < access.Index || s.Blocks.Contains(access.Host.ID):
		return wirev1.Verdict_VERDICT_UNKNOWN
	case denial.IsRouterDenial():
		return wirev1.Verdict_VERDICT_ROUTER_DENIED
	}
	return wirev1.Verdict_VERDICT_DENIED
}
