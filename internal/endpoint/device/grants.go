package device

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sessionGrant is one of LoginReply.Grants. Only a host verifies it.
type sessionGrant struct {
	encoded []byte
	content *wirev1.Grant
}

// parseGrants omits what is malformed.
func parseGrants(encodedGrants [][]byte) (grants []sessionGrant) {
	for _, encoded := range encodedGrants {
		content := new(wirev1.Grant)
		if signed, err := token.ParseSigned(encoded); err == nil && content.UnmarshalVT(signed.Content) == nil {
			grants = append(grants, sessionGrant{encoded, content})
		}
	}
	return grants
}

// findGrant returns the login's grant for service, or nil. It stands in for a grant that no controller is there to give.
func (s *session) findGrant(service ids.Service) []byte {
	if index := slices.IndexFunc(s.grants, func(grant sessionGrant) bool { return token.GrantsService(grant.content, service) }); index >= 0 {
		return s.grants[index].encoded
	}
	return nil
}
