package store

import (
	"cmp"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// MaxOperations bounds the puts, deletes, updates and assertions of one transaction.
	MaxOperations = 1_000_000

	maxSourceLength = 4200
	maxControllers  = 15
	maxUplinks      = 16
	maxSigningKeys  = 8
	maxRoots        = 8
	maxJWKSLength   = 64 << 10
	// maxObjectSize keeps each object within one frame of a snapshot stream.
	maxObjectSize = 16 << 20
)

// Validate checks everything about transaction that does not depend on state.
func Validate(transaction *apiv1.Transaction) error {
	if count := len(transaction.Puts) + len(transaction.Deletes) + len(transaction.Updates) + len(transaction.Assertions); count > MaxOperations {
		return newInvalid("operation_count=%d exceeds limit=%d", count, MaxOperations)
	}
	if err := requireCondition(!transaction.Prune || len(transaction.Puts) > 0, "prune requires at least one object"); err != nil {
		return err
	}
	if err := ValidatePuts(transaction.Puts); err != nil {
		return err
	}
	for _, reference := range transaction.Deletes {
		if kind := reference.GetKind(); !isKnownKind(kind) || kind == apiv1.Kind_KIND_CLUSTER_SETTINGS {
			return newInvalid("objects of kind %s cannot be deleted", KindName(kind))
		}
	}
	for _, update := range transaction.Updates {
		if err := cmp.Or(validateUpdate(update), validateCount("byte_count", update.SizeVT(), maxObjectSize)); err != nil {
			return err
		}
	}
	for _, assertion := range transaction.Assertions {
		if err := validateText("source", assertion.GetSource(), 0, maxSourceLength); err != nil {
			return err
		}
		if err := cmp.Or(ValidateName("name", assertion.GetName()), validateGrant(assertion)); err != nil {
			return locateError(err, assertion.GetSource(), "assertion", assertion.GetName())
		}
	}
	return nil
}

// ValidatePuts checks each object, and that no object appears twice.
func ValidatePuts(objects []*apiv1.Object) error {
	type objectName struct {
		kind apiv1.Kind
		name string
	}
	seen := make(map[objectName]*apiv1.Object, len(objects))
	for _, object := range objects {
		if err := ValidateObject(object); err != nil {
			return err
		}
		// A stored object may be a little larger, so ValidateObject cannot check this.
		if err := validateCount("byte_count", object.SizeVT(), maxObjectSize); err != nil {
			return locateObjectError(err, object)
		}
		key := objectName{ObjectKind(object), ObjectName(object)}
		if first := seen[key]; first != nil && key.kind != apiv1.Kind_KIND_TERMINATOR_RECORD {
			return locateObjectError(newInvalid("duplicate of the definition at %s", cmp.Or(first.Source, "an earlier position")), object)
		}
		seen[key] = object
	}
	return nil
}

// ValidateObject checks the fields of one object.
func ValidateObject(object *apiv1.Object) error {
	if err := validateText("source", object.GetSource(), 0, maxSourceLength); err != nil {
		return err
	}
	_, body := UnwrapObject(object)
	if body == nil || !body.ProtoReflect().IsValid() {
		return newInvalid("an object has no body")
	}
	if err := validateBody(body); err != nil {
		return locateObjectError(err, object)
	}
	return nil
}

func validateBody(body Body) error {
	switch body := body.(type) {
	case *apiv1.Identity:
		err := cmp.Or(ValidateName("name", body.Name), validateAttributes(body.Attributes), validateOptionalKey("public_key", body.PublicKey),
			validateRole(body.GetRole()), validateRole(body.MappedRole))
		if err == nil && body.Staff != nil {
			return validateStaff(body.Staff)
		}
		return err
	case *apiv1.Service:
		return cmp.Or(ValidateName("name", body.Name), validateAttributes(body.Attributes),
			validateRangeList("address", body.Addresses), validateRangeList("port", body.Ports), validateResumeTimeout(body.ResumeTimeoutMs),
			requireCondition(!body.Addressable || len(body.Addresses) == 0, "an addressable service takes no addresses: its hosts are HOST.SERVICE.holdfast.internal"))
	case *apiv1.Policy:
		return cmp.Or(ValidateName("name", body.Name), validateGrant(body))
	case *apiv1.Router:
		return validateRouter(body)
	case *apiv1.Terminator:
		return cmp.Or(ValidateName("name", body.Name), ValidateName("service", body.Service), ValidateName("router", body.Router),
			validateStoredTarget(body), validatePrecedence(body.Precedence), validateWeight(body.Weight))
	case *apiv1.TerminatorRecord:
		return validateText("instance", body.Instance, 0, maxTextLength)
	case *apiv1.HostSettings:
		return cmp.Or(ValidateName("service", body.Service), ValidateName("host", body.Host), validatePrecedence(body.Precedence), validateWeight(body.Weight))
	case *apiv1.Controller:
		return cmp.Or(ValidateName("name", body.Name), validateOptionalName("region", body.Region), validateAddress("address", body.Address),
			validateOptionalKey("node_key", body.NodeKey), validateOptionalKey("exchange_key", body.ExchangeKey), validateSigningKeys(body.SigningKeys),
			validateCount("issuer_key length", len(body.IssuerKey), maxTextLength))
	case *apiv1.ClusterSettings:
		return cmp.Or(validateText("cluster_id", body.ClusterId, 0, maxNameLength), validateLimit("session_ttl", body.SessionTtlMs),
			validateLimit("max_isolation", body.MaxIsolationMs), validateCount("root_count", len(body.Roots), maxRoots),
			requireCondition(apiv1.Placement_name[int32(body.VoterPlacement)] != "", "voter_placement must be all or per_region"))
	case *apiv1.EnrollmentToken:
		return cmp.Or(validateKey("secret_hash", body.SecretHash), ValidateName("target", body.Target), requireCondition(body.ExpiryMs > 0, "expiry_ms is required"),
			requireCondition(body.TargetKind == apiv1.Kind_KIND_IDENTITY || body.TargetKind == apiv1.Kind_KIND_ROUTER, "target_kind must be identity or router"))
	case *apiv1.EnrollmentKey:
		return cmp.Or(ValidateName("name", body.Name), validateKey("secret_hash", body.SecretHash), validateAttributes(body.Attributes),
			requireCondition(body.ExpiryMs > 0, "expiry_ms is required"), validateRouterKey(body))
	case *apiv1.OidcProvider:
		return validateProvider(body)
	}
	return nil
}

func validateCount(field string, count, limit int) error {
	if count > limit {
		return newInvalid("%s=%d exceeds limit=%d", field, count, limit)
	}
	return nil
}

func validateStaff(staff *apiv1.Staff) error {
	return cmp.Or(ValidateName("staff provider", staff.GetProvider()), validateText("staff subject", staff.GetSubject(), 1, maxTextLength))
}

func validateRouter(router *apiv1.Router) error {
	return cmp.Or(ValidateName("name", router.Name), validateAttributes(router.Attributes), validateOptionalName("region", router.Region),
		validateOptionalKey("public_key", router.PublicKey), validateOptionalKey("exchange_key", router.ExchangeKey),
		requireCondition((len(router.PublicKey) == 0) == (len(router.ExchangeKey) == 0), "public_key and exchange_key must be given together"),
		validateCount("uplink_count", len(router.Uplinks), maxUplinks), validateNames("uplink", router.Uplinks),
		requireCondition(len(sortUnique(router.Uplinks)) == len(router.Uplinks), "uplinks has a duplicate"),
		requireCondition(!router.Transit || len(router.Uplinks) == 0, "a transit router links to all other transit routers and takes no uplinks"))
}

func validateSigningKeys(keys []*apiv1.SigningKey) error {
	seen := map[uint32]bool{}
	for _, key := range keys {
		if err := cmp.Or(validateKey("signing key", key.GetPublicKey()), requireCondition(!seen[key.GetId()], "two signing keys have the same id")); err != nil {
			return err
		}
		seen[key.Id] = true
	}
	return validateCount("signing_key_count", len(keys), maxSigningKeys)
}

func validateGrant(value grant) error {
	identitiesError := validateSelector("identities", value.GetIdentities())
	switch value.GetAction() {
	case apiv1.Action_ACTION_DIAL, apiv1.Action_ACTION_BIND:
		return cmp.Or(identitiesError, requireCondition(value.GetRouters() == nil, "routers applies only to action use_router"), validateSelector("services", value.GetServices()))
	case apiv1.Action_ACTION_USE_ROUTER:
		return cmp.Or(identitiesError, requireCondition(value.GetServices() == nil, "services does not apply to action use_router"), validateSelector("routers", value.GetRouters()))
	}
	return newInvalid("action must be dial, bind or use_router")
}

func countSelectorFields(selector *apiv1.Selector) (count int) {
	for _, isSet := range []bool{len(selector.GetNames()) > 0, len(selector.GetAnyOf()) > 0, len(selector.GetAllOf()) > 0, selector.GetAll()} {
		if isSet {
			count++
		}
	}
	return count
}

func validateSelector(field string, selector *apiv1.Selector) error {
	if err := validateText("source", selector.GetSource(), 0, maxSourceLength); err != nil {
		return err
	}
	if err := validateSelectorFields(field, selector); err != nil {
		return selectorError{err, selector.GetSource()}
	}
	return nil
}

func validateSelectorFields(field string, selector *apiv1.Selector) error {
	switch count := countSelectorFields(selector); {
	case count == 0:
		return newInvalid("selector %s is empty; set one of names, any_of, all_of or all: true", field)
	case count > 1:
		return newInvalid("selector %s sets %d of names, any_of, all_of and all; set exactly one", field, count)
	}
	return cmp.Or(validateNames("name", selector.Names), validateNames("attribute", selector.AnyOf), validateAttributes(selector.AllOf))
}

func validateUpdate(update *apiv1.Update) error {
	switch {
	case update.GetSetBlocked() != nil, update.GetSetDraining() != nil:
		return nil
	case update.GetSetSigningKeys() != nil:
		keys := update.GetSetSigningKeys().Keys
		return cmp.Or(requireCondition(len(keys) > 0, "a controller needs at least one signing key"), validateSigningKeys(keys))
	case update.GetEnroll() != nil:
		request := update.GetEnroll()
		return cmp.Or(validateKey("secret_hash", request.SecretHash),
			validateKey("public_key", request.PublicKey), validateOptionalKey("exchange_key", request.ExchangeKey), validateOptionalName("name", request.Name))
	case update.GetEnrollStaff() != nil:
		request := update.GetEnrollStaff()
		return cmp.Or(ValidateName("name", request.Name), validateStaff(request.Staff), validateAttributes(request.Attributes), validateKey("public_key", request.PublicKey),
			validateRole(request.MappedRole))
	case update.GetSetMappedRole() != nil:
		return validateRole(update.GetSetMappedRole().Role)
	case update.GetSetProviderKeys() != nil:
		request := update.GetSetProviderKeys()
		return cmp.Or(ValidateName("provider", request.Provider), validateText("issuer", request.Issuer, 1, maxTextLength), validateText("jwks", request.Jwks, 1, maxJWKSLength))
	}
	return newInvalid("an update has no body")
}
