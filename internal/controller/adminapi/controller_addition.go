package adminapi

import (
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkControllerAdditions refuses a new controller under a superseded root, and at a controller that cannot record it.
// Copies of the earlier members' data would otherwise form their cluster again. One record among them prevents that.
func (s *Server) checkControllerAdditions(ctx context.Context, transaction *apiv1.Transaction) error {
	if !slices.ContainsFunc(transaction.Puts, func(object *apiv1.Object) bool { return len(object.GetController().GetNodeKey()) > 0 }) {
		return nil
	}
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return err
	}
	snapshot := s.Store.Current()
	requiredRoot := pki.IdentifyRequiredRoot(snapshot.Settings().GetRoots())
	for _, object := range transaction.Puts {
		added := object.GetController()
		// The log answers a repeat, also of a controller that has since been removed.
		if len(added.GetNodeKey()) == 0 || added.Id <= snapshot.LastID(apiv1.Kind_KIND_CONTROLLER) {
			continue
		}
		if pki.IdentifyIssuerRoot(added.IssuerChain).IsSupersededBy(requiredRoot) {
			return apierror.New(apierror.Conflict, "a rotate-ca has superseded the root, so controller %q is not added: pass the file that rotate-ca wrote", added.Name)
		}
		if err := s.CheckCredentialsFile(); err != nil {
			code := apierror.Conflict
			if snapshot.Count(apiv1.Kind_KIND_CONTROLLER) > 1 {
				// The client tries the other controllers.
				code = apierror.NotReady
			}
			return apierror.New(code, "controller %q is not added, because a controller must record it in its credentials file, or old copies "+
				"of the data directories could form the cluster without it; make one such file writable, and keep it: %v", added.Name, err)
		}
	}
	return nil
}
