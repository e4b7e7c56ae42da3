package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkRouterKeySupported keeps a key for routers from the controllers of v0.4.1, which would create identities with it.
func (e *edit) checkRouterKeySupported(key *apiv1.EnrollmentKey) error {
	return requireCondition(e.revision >= Revision3 || !key.GetForRouters(), "an enrollment key for routers needs a later release than v0.4.1 on every controller")
}

func validateRouterKey(key *apiv1.EnrollmentKey) error {
	if !key.ForRouters {
		return requireCondition(key.Region == "", "region requires for_routers")
	}
	if key.ClaimExisting {
		return newInvalid("claim_existing excludes for_routers: a key never takes an existing router")
	}
	return ValidateName("region", key.Region)
}

// redeemRouterKey creates an edge router. A repetition with the same keys changes nothing.
func (e *edit) redeemRouterKey(key *apiv1.EnrollmentKey, request *apiv1.Enroll) error {
	if len(request.ExchangeKey) == 0 {
		return newInvalid("enrolling router %q requires exchange_key", request.Name)
	}
	e.result.Enrolled = &apiv1.Reference{Kind: apiv1.Kind_KIND_ROUTER, Name: request.Name}
	existing := e.RouterByName(request.Name)
	if existing.GetSelfEnrolled() && slices.Equal(existing.PublicKey, request.PublicKey) && slices.Equal(existing.ExchangeKey, request.ExchangeKey) {
		e.result.EnrolledId = existing.Id
		return nil
	}
	if err := e.checkKeyUsable(key); err != nil {
		return err
	}
	if existing != nil {
		return apierror.New(apierror.Conflict, "router %q already exists", request.Name)
	}
	id, err := e.assignID(apiv1.Kind_KIND_ROUTER, request.Name, 0)
	if err != nil {
		return err
	}
	e.result.EnrolledId = id
	key.UseCount++
	if err := e.write(apiv1.Kind_KIND_ENROLLMENT_KEY, key); err != nil {
		return err
	}
	return e.write(apiv1.Kind_KIND_ROUTER, &apiv1.Router{
		Id: id, Name: request.Name, Region: key.Region, Attributes: key.Attributes, SelfEnrolled: true,
		PublicKey: request.PublicKey, ExchangeKey: request.ExchangeKey,
	})
}

// mergeRouterOrigin runs before a put inherits the stored keys. The holder of a key may have taken the name of a planned transit router.
func mergeRouterOrigin(router, stored *apiv1.Router) error {
	if stored.GetSelfEnrolled() && router.Transit && len(router.PublicKey) == 0 {
		return apierror.New(apierror.Conflict, "an enrollment key created router %q, so making it a transit router requires its public_key and exchange_key: give those, or delete the router first", router.Name)
	}
	router.SelfEnrolled = stored.GetSelfEnrolled() && !router.Transit
	return nil
}
