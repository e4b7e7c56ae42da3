package store

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkControllerRoots orders an addition with a rotation of the root, which each read the other's objects before they write.
// The later of the two is refused if it would leave a controller under the superseded root.
func (e *edit) checkControllerRoots() error {
	isAddition := e.lastIDs[apiv1.Kind_KIND_CONTROLLER] > e.base.lastIDs[apiv1.Kind_KIND_CONTROLLER]
	if e.revision < Revision4 || !isAddition && e.Settings() == e.base.Settings() {
		return nil
	}
	required := pki.IdentifyRequiredRoot(e.Settings().GetRoots())
	// A write with expected_index has seen every member. After a restore, each controller commits a lost rotation so, with only its own chain.
	isRotation := e.transaction.ExpectedIndex == 0 && required != pki.IdentifyRequiredRoot(e.base.Settings().GetRoots())
	for controller := range e.controllers.rows.All() {
		isAdded := controller.Id > e.base.lastIDs[apiv1.Kind_KIND_CONTROLLER]
		if (isRotation || isAdded) && pki.IdentifyIssuerRoot(controller.IssuerChain).IsSupersededBy(required) {
			return apierror.New(apierror.Conflict, "controller %q would stay under a superseded root, as when rotate-ca and cluster add overlap: "+
				"repeat the command, and give cluster add the file that rotate-ca wrote", controller.Name)
		}
	}
	return nil
}
