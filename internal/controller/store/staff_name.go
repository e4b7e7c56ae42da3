package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A provider may give a subject another name, and a name to another subject. Blocks, roles and policies
// refer to names, so enrollment keeps them one to one: a person keeps their first name, and no other person gets it.

// convertNameClaim replaces the ASCII characters that no name may have, such as those of "#EXT#" in a guest's name at Microsoft Entra.
func convertNameClaim(value string) string {
	converted := strings.Map(func(character rune) rune {
		if character < utf8.RuneSelf && !isNameRune(character, false) {
			return '_'
		}
		return character
	}, value)
	return strings.TrimLeftFunc(converted, func(character rune) bool { return character < utf8.RuneSelf && !isNameRune(character, true) })
}

// foldName ignores the case of ASCII letters only, because Go's Unicode tables change between releases.
func foldName(name string) string { return strings.Map(foldCharacter, name) }

func foldCharacter(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character - 'A' + 'a'
	}
	return character
}

// hasFoldedPrefix compares as foldName does, and stops at the first difference. The log calls it for every staff identity.
func hasFoldedPrefix(name, prefix string) bool {
	if len(name) < len(prefix) {
		return false
	}
	for offset := range len(prefix) {
		if foldCharacter(rune(name[offset])) != foldCharacter(rune(prefix[offset])) {
			return false
		}
	}
	return true
}

// hasPersonName reports whether identityName is personName, or the name of one of that person's devices.
func hasPersonName(identityName, personName string) bool {
	identityName, personName = foldName(identityName), foldName(personName)
	return strings.HasPrefix(identityName, personName+"+") || TrimDeviceName(identityName) == TrimDeviceName(personName)
}

// selectPersonName returns the name under which a subject enrolls: claimedName, unless it has enrolled under another.
// deviceSuffix is empty, or "+" and the device's name.
func (s *Snapshot) selectPersonName(staff *apiv1.Staff, claimedName, deviceSuffix string) string {
	var names []string
	for _, identity := range s.listStaffIdentities(staff) {
		if identity.Name == claimedName+deviceSuffix {
			return claimedName
		}
		// A manifest may give a staff identity any name. An ID token alone must not replace the key of such an identity.
		if identity.SelfEnrolled || strings.Contains(identity.Name, "@") {
			names = append(names, identity.Name)
		}
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name == TrimDeviceName(name)+deviceSuffix }); index >= 0 {
		return TrimDeviceName(names[index])
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name+"+", claimedName+"+") }) {
		return claimedName
	}
	return TrimDeviceName(names[0])
}

// checkPersonName refuses the first use of personName by staff if it names anyone else.
func (s *Snapshot) checkPersonName(staff *apiv1.Staff, personName string) error {
	holder, commonPrefix := s.identities.findID(personName), TrimDeviceName(personName)
	for id, candidate := range s.identities.staff.Entries() {
		name, claimedName := s.identities.findName(id), s.identities.claims.Get(id).GetName()
		isNamed := hasFoldedPrefix(name, commonPrefix) && hasPersonName(name, personName)
		isClaimed := isSameName(claimedName, personName)
		if isNamed && s.isSamePerson(staff, candidate) {
			return nil
		}
		if isNamed || isClaimed && !s.isSamePerson(staff, candidate) {
			holder = cmp.Or(holder, id)
		}
	}
	if holder == 0 {
		return nil
	}
	return apierror.New(apierror.Conflict, "name %q does not belong to this subject, but to identity %q; if the account was recreated or the name was reassigned, "+
		"an admin must first delete that identity and its person's other devices", personName, s.identities.findName(holder))
}

// FindRenamedIdentity returns an identity of the person whose recorded ID token has name.
func (s *Snapshot) FindRenamedIdentity(name string) (Identity, bool) {
	for id, claims := range s.identities.claims.Entries() {
		if name != "" && claims.Name == name {
			return s.identities.findIdentity(id)
		}
	}
	return Identity{}, false
}

// ListSharedNames returns the names that stand for several persons, sorted. A manifest or a change of name at a provider can cause that.
func (s *Snapshot) ListSharedNames() []string {
	holders, isShared := map[string]*apiv1.Staff{}, map[string]bool{}
	for id, staff := range s.identities.staff.Entries() {
		for _, name := range [...]string{TrimDeviceName(s.identities.findName(id)), s.identities.claims.Get(id).GetName()} {
			if holder := holders[foldName(name)]; holder == nil {
				holders[foldName(name)] = staff
			} else if name != "" && !s.isSamePerson(holder, staff) {
				isShared[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isShared))
}

// NewDeviceConflict refuses an enrollment that may not replace the key of the identity with name.
func NewDeviceConflict(name string) error {
	return apierror.New(apierror.Conflict, "another device is enrolled as %q: pass --name DEVICE", name)
}
