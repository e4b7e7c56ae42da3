package adminapi

import (
	"context"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// describeReassignment returns "" unless this controller is recreating the services whose IDs an upgrade changed.
func (s *Server) describeReassignment() string {
	if s.Node.GetFirstAmbiguousID() == 0 {
		return ""
	}
	return fmt.Sprintf("controller %s serves no router and accepts no write until it has recreated the services whose IDs the upgrade changed, "+
		"which needs quorum: restart no other controller yet, and pause writes if this lasts", s.ReadCredentials().Name)
}

// checkReassignment refuses a client's write while this controller recreates services. Each such write can fail the
// condition of that work, so a steady flow of them could keep every controller from serving routers.
func (s *Server) checkReassignment(ctx context.Context) error {
	if s.Node.GetFirstAmbiguousID() == 0 {
		return nil
	}
	// NO_QUORUM takes precedence.
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return err
	}
	if description := s.describeReassignment(); description != "" {
		return apierror.New(apierror.NotReady, "%s", description)
	}
	return nil
}
