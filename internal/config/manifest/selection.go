package manifest

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// SelectionKinds is ExportedKinds in the order in which a Selection needs them. Other kinds decide which identities it keeps.
var SelectionKinds = append(slices.DeleteFunc(slices.Clone(ExportedKinds), func(kind apiv1.Kind) bool { return kind == apiv1.Kind_KIND_IDENTITY }), apiv1.Kind_KIND_IDENTITY)

// Selection chooses and orders the objects of an export. It retains no identity, of which there may be millions. The zero value is ready.
type Selection struct {
	// held has the objects that are not yet due. isNamed is nil until the first identity.
	held    []*apiv1.Object
	isNamed map[string]bool
}

// AddPage takes the next objects in the order of SelectionKinds, and returns those that are due in the order of ExportedKinds.
func (s *Selection) AddPage(objects []*apiv1.Object) (due []*apiv1.Object) {
	first := slices.IndexFunc(objects, func(object *apiv1.Object) bool { return object.GetIdentity() != nil })
	if first < 0 {
		s.held = append(s.held, objects...)
		return nil
	}
	if s.held = append(s.held, objects[:first]...); s.isNamed == nil {
		s.isNamed = findNamedIdentities(s.held)
		for len(s.held) > 0 && store.ObjectKind(s.held[0]) == apiv1.Kind_KIND_OIDC_PROVIDER {
			due, s.held = append(due, s.held[0]), s.held[1:]
		}
	}
	return append(due, omitProviderClaims(objects[first:], s.isNamed)...)
}

// Finish returns the remaining objects, after the last page.
func (s *Selection) Finish() []*apiv1.Object { return s.held }

func findNamedIdentities(objects []*apiv1.Object) (isNamed map[string]bool) {
	isNamed = map[string]bool{}
	for _, object := range objects {
		isNamed[object.GetHostSettings().GetHost()] = true
		for _, name := range object.GetPolicy().GetIdentities().GetNames() {
			isNamed[name] = true
		}
	}
	return isNamed
}

// omitProviderClaims leaves out the identities that ID tokens created, since a manifest would make their
// attributes permanent. One that an operator has configured or named remains, without its attributes.
func omitProviderClaims(objects []*apiv1.Object, isNamed map[string]bool) []*apiv1.Object {
	exported := make([]*apiv1.Object, 0, len(objects))
	for _, object := range objects {
		switch identity := object.GetIdentity(); {
		case !identity.GetSelfEnrolled():
		case identity.Staff == nil:
			object = object.CloneVT()
			object.GetIdentity().SelfEnrolled = false
		case isNamed[identity.Name] || identity.GetAdmin() || identity.GetBlocked() || identity.GetRole() != apiv1.Role_ROLE_UNSPECIFIED:
			object = object.CloneVT()
			object.GetIdentity().Attributes = nil
		default:
			continue
		}
		exported = append(exported, object)
	}
	return exported
}
