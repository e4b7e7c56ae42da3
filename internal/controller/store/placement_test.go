package store

import (
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newPlacement(placement apiv1.Placement) *apiv1.Transaction {
	return Put(&apiv1.ClusterSettings{VoterPlacement: placement})
}

func newRegionalController(name, region string) *apiv1.Transaction {
	return Put(&apiv1.Controller{Name: name, Region: region, Address: name + ":1"})
}

func TestVoterPerRegionNeedsThreeRegions(t *testing.T) {
	f := newWarehouse(t)
	f.apply(BuildActivation())
	f.expectRefusal(newPlacement(apiv1.Placement_PLACEMENT_PER_REGION), apierror.InvalidArgument, `a region for controller "c1"`)
	f.apply(newRegionalController("c1", "east"))
	f.apply(newRegionalController("c2", "central"))
	f.expectRefusal(newPlacement(apiv1.Placement_PLACEMENT_PER_REGION), apierror.InvalidArgument, "region_count=2")
	f.apply(newRegionalController("c3", "west"))
	f.apply(newPlacement(apiv1.Placement_PLACEMENT_PER_REGION))
	f.apply(Put(&apiv1.ClusterSettings{SessionTtlMs: 60_000}))
	f.expectRefusal(newDelete(apiv1.Kind_KIND_CONTROLLER, "c3"), apierror.InvalidArgument, "region_count=2")
	f.expectRefusal(newRegionalController("c3", "east"), apierror.InvalidArgument, "region_count=2")
	f.expectRefusal(newPlacement(9), apierror.InvalidArgument, "must be all or per_region")
	f.apply(newPlacement(apiv1.Placement_PLACEMENT_ALL))
	f.apply(newDelete(apiv1.Kind_KIND_CONTROLLER, "c3"))
}

func TestVoterPlacementEntersNoLogOfAnEarlierRelease(t *testing.T) {
	f := newWarehouse(t)
	perRegion, all := newPlacement(apiv1.Placement_PLACEMENT_PER_REGION), newPlacement(apiv1.Placement_PLACEMENT_ALL)
	if err := f.PrepareTransaction(perRegion); !f.NeedsPreparation(perRegion) || !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT from a required preparation", err)
	}
	if !f.NeedsPreparation(all) || f.PrepareTransaction(all) != nil || all.Puts[0].GetClusterSettings().VoterPlacement != apiv1.Placement_PLACEMENT_UNSPECIFIED {
		t.Errorf("transaction = %v, expected a required preparation that drops the default", all)
	}
}
