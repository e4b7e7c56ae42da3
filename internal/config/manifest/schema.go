package manifest

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// documentTypes lists the messages that a document may hold. Its kind is the message's name.
var documentTypes = []proto.Message{
	&apiv1.Identity{}, &apiv1.Service{}, &apiv1.Policy{}, &apiv1.Router{}, &apiv1.Terminator{},
	&apiv1.HostSettings{}, &apiv1.OidcProvider{}, &apiv1.ClusterSettings{}, &apiv1.Assertion{},
}

// ExportedKinds lists the kinds that an export holds, in the order in which to write them.
var ExportedKinds = []apiv1.Kind{
	apiv1.Kind_KIND_OIDC_PROVIDER, apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_ROUTER,
	apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_HOST_SETTINGS,
}

// documentFields lists the fields that users write, in the order of an export. It
// omits what the store assigns. An Assertion also has the field "expect".
var documentFields = map[protoreflect.Name][]string{
	"Identity":        {"name", "attributes", "admin", "role", "blocked", "staff", "self_enrolled", "public_key"},
	"Service":         {"name", "attributes", "addresses", "ports", "addressable", "close_on_session_expiry", "resume_timeout_ms"},
	"Policy":          {"name", "action", "identities", "services", "routers"},
	"Router":          {"name", "attributes", "region", "transit", "uplinks", "draining", "public_key", "exchange_key"},
	"Terminator":      {"name", "service", "router", "target", "forward", "proxy_protocol", "cost", "precedence", "weight", "disabled"},
	"HostSettings":    {"service", "host", "cost", "precedence", "weight", "disabled"},
	"OidcProvider":    {"name", "issuer", "audience", "client_secret", "scopes", "name_claim", "required_claims", "attributes", "mappings", "jwks"},
	"ClusterSettings": {"session_ttl_ms", "max_isolation_ms", "voter_placement"},
	"Assertion":       {"name", "action", "identities", "services", "routers"},
	"Selector":        {"names", "any_of", "all_of", "all"},
	"Staff":           {"provider", "subject"},
	"ClaimMapping":    {"claim", "value", "attributes", "role"},
	"Claim":           {"claim", "value"},
}

// formatEnum returns a value as documents write it: ACTION_USE_ROUTER is use_router.
func formatEnum(value protoreflect.EnumValueDescriptor) string {
	_, name, _ := strings.Cut(string(value.Name()), "_")
	return strings.ToLower(name)
}
