package store

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	kindCount = int(apiv1.Kind_KIND_OIDC_PROVIDER) + 1
	// SettingsName is the name of the one ClusterSettings object.
	SettingsName = "cluster"
)

// dependencyOrder lists each kind after the kinds that it refers to.
var dependencyOrder = []apiv1.Kind{
	apiv1.Kind_KIND_CLUSTER_SETTINGS, apiv1.Kind_KIND_CONTROLLER, apiv1.Kind_KIND_OIDC_PROVIDER,
	apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_ROUTER, apiv1.Kind_KIND_POLICY,
	apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_HOST_SETTINGS, apiv1.Kind_KIND_TERMINATOR_RECORD,
	apiv1.Kind_KIND_ENROLLMENT_TOKEN, apiv1.Kind_KIND_ENROLLMENT_KEY,
}

func isKnownKind(kind apiv1.Kind) bool { return kind > 0 && int(kind) < kindCount }

// KindName returns a kind as messages spell it, such as "host settings".
func KindName(kind apiv1.Kind) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(kind.String(), "KIND_"), "_", " "))
}

// Put returns a transaction that puts each body. See NewObject.
func Put(bodies ...proto.Message) *apiv1.Transaction {
	transaction := &apiv1.Transaction{}
	for _, body := range bodies {
		transaction.Puts = append(transaction.Puts, NewObject(body))
	}
	return transaction
}

// NewObject wraps body. It panics if Object has no field of that type.
func NewObject(body proto.Message) *apiv1.Object {
	object := &apiv1.Object{}
	switch body := body.(type) {
	case *apiv1.Object:
		return body
	case *apiv1.Identity:
		object.Body = &apiv1.Object_Identity{Identity: body}
	case *apiv1.Service:
		object.Body = &apiv1.Object_Service{Service: body}
	case *apiv1.Policy:
		object.Body = &apiv1.Object_Policy{Policy: body}
	case *apiv1.Router:
		object.Body = &apiv1.Object_Router{Router: body}
	case *apiv1.Terminator:
		object.Body = &apiv1.Object_Terminator{Terminator: body}
	case *apiv1.TerminatorRecord:
		object.Body = &apiv1.Object_TerminatorRecord{TerminatorRecord: body}
	case *apiv1.HostSettings:
		object.Body = &apiv1.Object_HostSettings{HostSettings: body}
	case *apiv1.Controller:
		object.Body = &apiv1.Object_Controller{Controller: body}
	case *apiv1.ClusterSettings:
		object.Body = &apiv1.Object_ClusterSettings{ClusterSettings: body}
	case *apiv1.EnrollmentToken:
		object.Body = &apiv1.Object_EnrollmentToken{EnrollmentToken: body}
	case *apiv1.EnrollmentKey:
		object.Body = &apiv1.Object_EnrollmentKey{EnrollmentKey: body}
	case *apiv1.OidcProvider:
		object.Body = &apiv1.Object_OidcProvider{OidcProvider: body}
	default:
		panic(fmt.Sprintf("store: %T is not a configuration object", body))
	}
	return object
}

// Body is the content of an Object.
type Body interface {
	proto.Message
	GetId() uint32
	GetName() string
}

// UnwrapObject returns the kind and body of object, or KIND_UNSPECIFIED and nil if it has none.
func UnwrapObject(object *apiv1.Object) (apiv1.Kind, Body) {
	switch body := object.GetBody().(type) {
	case *apiv1.Object_Identity:
		return apiv1.Kind_KIND_IDENTITY, body.Identity
	case *apiv1.Object_Service:
		return apiv1.Kind_KIND_SERVICE, body.Service
	case *apiv1.Object_Policy:
		return apiv1.Kind_KIND_POLICY, body.Policy
	case *apiv1.Object_Router:
		return apiv1.Kind_KIND_ROUTER, body.Router
	case *apiv1.Object_Terminator:
		return apiv1.Kind_KIND_TERMINATOR, body.Terminator
	case *apiv1.Object_TerminatorRecord:
		return apiv1.Kind_KIND_TERMINATOR_RECORD, body.TerminatorRecord
	case *apiv1.Object_HostSettings:
		return apiv1.Kind_KIND_HOST_SETTINGS, body.HostSettings
	case *apiv1.Object_Controller:
		return apiv1.Kind_KIND_CONTROLLER, body.Controller
	case *apiv1.Object_ClusterSettings:
		return apiv1.Kind_KIND_CLUSTER_SETTINGS, body.ClusterSettings
	case *apiv1.Object_EnrollmentToken:
		return apiv1.Kind_KIND_ENROLLMENT_TOKEN, body.EnrollmentToken
	case *apiv1.Object_EnrollmentKey:
		return apiv1.Kind_KIND_ENROLLMENT_KEY, body.EnrollmentKey
	case *apiv1.Object_OidcProvider:
		return apiv1.Kind_KIND_OIDC_PROVIDER, body.OidcProvider
	}
	return apiv1.Kind_KIND_UNSPECIFIED, nil
}

// ObjectKind returns the kind of object.
func ObjectKind(object *apiv1.Object) apiv1.Kind {
	kind, _ := UnwrapObject(object)
	return kind
}

// ObjectName returns the name under which object is or would be stored.
func ObjectName(object *apiv1.Object) string {
	_, body := UnwrapObject(object)
	switch body := body.(type) {
	case nil:
		return ""
	case *apiv1.ClusterSettings:
		return SettingsName
	case *apiv1.HostSettings:
		return hostSettingsName(body.GetService(), body.GetHost())
	case *apiv1.EnrollmentToken:
		return hex.EncodeToString(body.GetSecretHash())
	case *apiv1.TerminatorRecord:
		return TerminatorRecordName(ids.Service(body.GetServiceId()), ids.Identity(body.GetHostId()), ids.Router(body.GetRouterId()), body.GetInstance())
	}
	return body.GetName()
}

func hostSettingsName(service, host string) string { return service + "/" + host }

// TerminatorRecordName returns the deterministic name of a terminator's record.
func TerminatorRecordName(service ids.Service, host ids.Identity, router ids.Router, instance string) string {
	input := make([]byte, 0, 128)
	for _, id := range []uint32{uint32(service), uint32(host), uint32(router)} {
		input = binary.BigEndian.AppendUint32(input, id)
	}
	digest := sha256.Sum256(append(input, instance...))
	return hex.EncodeToString(digest[:16])
}
