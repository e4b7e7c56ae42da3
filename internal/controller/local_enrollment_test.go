package controller_test

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLocalSocketEnrollsAnAdminAgain(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	c.enroll(&apiv1.Identity{Name: "scanner"})
	newRequest := func(name string) *apiv1.CreateEnrollmentRequest {
		return &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: name}}
	}
	admin := c.Plan.Admin
	expired := must(c.Plan.Controllers[0].IssueCredentials(admin.Role, admin.ID, admin.Name, admin.Key, time.Now().Add(-pki.LeafLifetime-time.Hour)))
	requireCode(t, "token by the expired certificate", discard(c.connect(expired).CreateEnrollment(ctx, newRequest(admin.Name))), apierror.Unauthenticated)

	c.Admin = must(apiclient.OpenLocal(c.Files.Controllers[0].DataDirectory))
	defer c.Admin.Close()
	requireCode(t, "local token for a device", discard(c.Admin.CreateEnrollment(ctx, newRequest("scanner"))), apierror.PermissionDenied)
	c.Admin = c.connect(c.redeemToken(apiclient.Enrollment{Token: c.createToken(newRequest(admin.Name))}))
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "scanner")
}
