package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newRouterKey() *apiv1.EnrollmentKey {
	return &apiv1.EnrollmentKey{Name: "sites", SecretHash: deriveKey("sites"), ExpiryMs: testExpiryMs, ForRouters: true, Region: "west", Attributes: []string{"site"}}
}

func TestKeyCreatesOnlyNewEdgeRouters(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(newRouterKey()))
	f.expectRefusal(newEnrollment("sites", "edge", "a", 1), apierror.Conflict, "already exists")
	for range 2 {
		result := f.apply(newEnrollment("sites", "site-1", "a", 1))
		router := f.RouterByName("site-1")
		if result.EnrolledId != router.Id || router.Region != "west" || router.Transit || !slices.Equal(router.Attributes, []string{"site"}) {
			t.Errorf("result = %v, router = %v", result, router)
		}
	}
	if _, exists := f.IdentityByName("site-1"); exists || f.EnrollmentKey(deriveKey("sites")).UseCount != 1 {
		t.Errorf("identity exists = %t, key = %v, expected no identity and one use", exists, f.EnrollmentKey(deriveKey("sites")))
	}
	f.expectRefusal(newEnrollment("sites", "site-1", "b", 1), apierror.Conflict, "already exists")

	f.apply(Put(&apiv1.Router{Name: "site-1", Region: "west"}))
	f.apply(&apiv1.Transaction{Prune: true, Puts: Put(&apiv1.Router{Name: "other"}).Puts})
	if f.RouterByName("site-1") == nil || f.RouterByName("edge") != nil {
		t.Errorf("site-1 = %v, edge = %v, expected that prune keeps only the first", f.RouterByName("site-1"), f.RouterByName("edge"))
	}
	f.expectRefusal(Put(&apiv1.Router{Name: "site-1", Transit: true}), apierror.Conflict, "requires its public_key")
	f.apply(Put(&apiv1.Router{Name: "site-1", Transit: true, PublicKey: deriveKey("a"), ExchangeKey: deriveKey("exchange")}))
	f.expectRefusal(newEnrollment("sites", "site-1", "a", 1), apierror.Conflict, "already exists")
}

func TestInvalidRouterKeyIsRefused(t *testing.T) {
	for message, edit := range map[string]func(*apiv1.EnrollmentKey){
		"region is empty":      func(key *apiv1.EnrollmentKey) { key.Region = "" },
		"requires for_routers": func(key *apiv1.EnrollmentKey) { key.ForRouters = false },
		"claim_existing":       func(key *apiv1.EnrollmentKey) { key.ClaimExisting = true },
	} {
		key := newRouterKey()
		edit(key)
		newWarehouse(t).expectRefusal(Put(key), apierror.InvalidArgument, message)
	}
}

func TestSelfEnrolledRouterGainsNothingByName(t *testing.T) {
	newRouter := func(attributes ...string) *apiv1.Router {
		return &apiv1.Router{Name: "site-1", Region: "west", Attributes: attributes}
	}
	for name, transaction := range map[string]*apiv1.Transaction{
		"attribute":  Put(newRouter("site", "datacenter")),
		"terminator": Put(newRouter("site"), &apiv1.Terminator{Name: "database", Service: "wms", Router: "site-1", Target: "10.0.0.1:5432"}),
		"policy":     Put(newRouter("site"), newPolicy("named", apiv1.Action_ACTION_USE_ROUTER, selectAll(), selectNames("edge", "site-1"))),
	} {
		t.Run(name, func(t *testing.T) {
			f := newWarehouse(t)
			f.apply(&apiv1.Transaction{Revision: Revision3})
			f.apply(Put(newRouterKey()))
			f.apply(newEnrollment("sites", "site-1", "a", 1))
			if err := f.CheckNameClaims(transaction); !errors.Is(err, apierror.Conflict) {
				t.Errorf("the proposer's error = %v before the activation, expected CONFLICT", err)
			}
			f.apply(BuildActivation())
			if result := f.apply(Put(newRouter("site"))); result.UnchangedCount != 1 {
				t.Errorf("result = %v for the exported form, expected no change", result)
			}
			f.expectRefusal(transaction, apierror.Conflict, "requires its public_key")
			withKeys := transaction.CloneVT()
			withKeys.Puts[0].GetRouter().PublicKey, withKeys.Puts[0].GetRouter().ExchangeKey = deriveKey("a"), deriveKey("exchange")
			f.apply(withKeys)
			if result := f.apply(transaction); int(result.UnchangedCount) != len(transaction.Puts) {
				t.Errorf("result = %v after a put with the keys, expected no change", result)
			}
		})
	}
}
