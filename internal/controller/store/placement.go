package store

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// minPlacedRegionCount is the number of regions from which one voter in each survives the loss of any.
const minPlacedRegionCount = 3

// VoterPlacement returns ClusterSettings.voter_placement, or its default.
func (s *Snapshot) VoterPlacement() apiv1.Placement {
	return cmp.Or(s.Settings().GetVoterPlacement(), apiv1.Placement_PLACEMENT_ALL)
}

// HasVoterPerRegion reports whether the working state asks that one controller of each region votes.
func (s *Store) HasVoterPerRegion() bool {
	return s.working.VoterPlacement() == apiv1.Placement_PLACEMENT_PER_REGION
}

// preparePlacement keeps voter_placement out of the log while a controller that does not know the field may apply it.
func (e *edit) preparePlacement(settings *apiv1.ClusterSettings) error {
	if settings == nil || e.revision >= Revision3 {
		return nil
	}
	if settings.VoterPlacement == apiv1.Placement_PLACEMENT_PER_REGION {
		return apierror.New(apierror.Conflict, "voter_placement=per_region needs every controller to be newer than v0.4.1: upgrade or remove the others first")
	}
	settings.VoterPlacement = apiv1.Placement_PLACEMENT_UNSPECIFIED
	return nil
}

// checkPlacement requires controllers in three regions, and none without a region, if one of each votes.
func (e *edit) checkPlacement() error {
	if e.VoterPlacement() != apiv1.Placement_PLACEMENT_PER_REGION {
		return nil
	}
	regions := make(map[string]bool)
	for controller := range e.controllers.rows.All() {
		if controller.Region == "" {
			return newInvalid("voter_placement=per_region needs a region for controller %q", controller.Name)
		}
		regions[controller.Region] = true
	}
	if len(regions) < minPlacedRegionCount {
		return newInvalid("voter_placement=per_region needs controllers in at least %d regions, and there would be region_count=%d: "+
			"first add a controller in another region, or use voter_placement=all", minPlacedRegionCount, len(regions))
	}
	return nil
}
