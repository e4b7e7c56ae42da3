package store

import (
	"iter"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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

// FindName returns the name of an object of a known kind, or "".
func (s *Snapshot) FindName(kind apiv1.Kind, id uint32) string { return s.findTable(kind).findName(id) }

// VisitDeleted calls visit for each identity, service and router of earlier that s lacks. It skips the structure that they share.
func (s *Snapshot) VisitDeleted(earlier *Snapshot, visit func(kind apiv1.Kind, id uint32, name string)) {
	check := func(kind apiv1.Kind, id uint32) {
		if name := earlier.FindName(kind, id); name != "" && s.FindName(kind, id) == "" {
			visit(kind, id, strings.Clone(name))
		}
	}
	for firstID, page := range earlier.identities.pages.NotSharedWith(&s.identities.pages) {
		for offset := range page.rows {
			check(apiv1.Kind_KIND_IDENTITY, firstID+uint32(offset))
		}
	}
	for service := range earlier.services.rows.NotSharedWith(&s.services.rows) {
		check(apiv1.Kind_KIND_SERVICE, service.Id)
	}
	for router := range earlier.routers.rows.NotSharedWith(&s.routers.rows) {
		check(apiv1.Kind_KIND_ROUTER, router.Id)
	}
}
