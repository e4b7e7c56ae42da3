package store

import (
	"iter"
	"strconv"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// FormatRouterName, like the other Format methods, returns #ID for a deleted object, and "" for ID 0.
func (s *Snapshot) FormatRouterName(id ids.Router) string {
	return formatNameOrID(s.Router(id).GetName(), uint32(id))
}

// FormatRouterNames applies FormatRouterName to each of routers.
func (s *Snapshot) FormatRouterNames(routers []ids.Router) []string {
	names := make([]string, len(routers))
	for index, id := range routers {
		names[index] = s.FormatRouterName(id)
	}
	return names
}

// FormatServiceName is like FormatRouterName.
func (s *Snapshot) FormatServiceName(id ids.Service) string {
	return formatNameOrID(s.Service(id).GetName(), uint32(id))
}

// FormatIdentityName is like FormatRouterName.
func (s *Snapshot) FormatIdentityName(id ids.Identity) string {
	return formatNameOrID(s.identities.findName(uint32(id)), uint32(id))
}

func formatNameOrID(name string, id uint32) string {
	if name == "" && id != 0 {
		return "#" + strconv.FormatUint(uint64(id), 10)
	}
	return name
}

// IdentitiesAfter yields the identities whose names sort after name, in name order.
func (s *Snapshot) IdentitiesAfter(name string) iter.Seq[Identity] {
	return func(yield func(Identity) bool) {
		s.identities.nameIndex().Ascend(name+"\x00", s.identities.findName, func(id uint32) bool {
			identity, _ := s.identities.findIdentity(id)
			return yield(identity)
		})
	}
}
