package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// forbiddenPrefix names the identities that only a forbidden write creates.
const forbiddenPrefix = "forbidden-"

// request is one call of a controller's API.
type request func(context.Context, endpoint) error

// enrollOperator creates an identity with the given YAML fields, and returns its identity file.
func (c *cluster) enrollOperator(name, fields string) string {
	path := c.enroll(name, "operator")
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		_, err := c.runAsAdmin(formatIdentity(name, "operator")+fields, "apply", "-f", "-")
		return err
	}))
	c.waitForReplication()
	return path
}

// probeForbidden sends each of requests to each controller, again and again. None may succeed.
func (c *cluster) probeForbidden(check, client string, controllers []endpoint, period time.Duration, requests map[string]request) {
	for _, controller := range controllers {
		c.runPeriodically(period, func() {
			for description, send := range requests {
				result := c.performCall(client, controller.name, func(ctx context.Context) error { return send(ctx, controller) })
				if result.Code != codeNotSent && result.Code != codeNoAnswer {
					c.expect(check, result.Code != codeOK, "%s is refused: %+v", description, result)
				}
			}
		})
	}
}

// expectPermitted shows that the refusals of probeForbidden have no other cause, such as an invalid certificate.
func (c *cluster) expectPermitted(check, description string, controller endpoint, send request) {
	c.expectWithin(check, description, convergenceTimeout, func() error {
		return c.performCall("", controller.name, func(ctx context.Context) error { return send(ctx, controller) }).toError()
	})
}

func (c *cluster) newIdentityWrite(prefix string) request {
	return func(ctx context.Context, controller endpoint) error {
		name := fmt.Sprint(prefix, c.lastID.Add(1))
		puts := []*apiv1.Object{{Body: &apiv1.Object_Identity{Identity: &apiv1.Identity{Name: name}}}}
		_, err := controller.config.Apply(ctx, &apiv1.ApplyRequest{RequestId: name, Transaction: &apiv1.Transaction{Puts: puts}})
		return err
	}
}

func newBlock(identity string) request {
	return func(ctx context.Context, controller endpoint) error {
		_, err := controller.config.Block(ctx, &apiv1.BlockRequest{Identity: identity, OperationId: rand.Uint64() | 1})
		return err
	}
}

func newEnrollment(identity string) request {
	return func(ctx context.Context, controller endpoint) error {
		_, err := controller.config.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: identity}})
		return err
	}
}

func newLogin(idToken string) request {
	return func(ctx context.Context, controller endpoint) error {
		_, err := controller.device.Login(ctx, &apiv1.LoginRequest{IdToken: idToken})
		return err
	}
}

func listServices(ctx context.Context, controller endpoint) error {
	_, err := controller.config.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}})
	return err
}

func takeBackup(ctx context.Context, controller endpoint) error {
	chunks, err := controller.cluster.Backup(ctx, &apiv1.BackupRequest{})
	if err != nil {
		return err
	}
	defer chunks.Close()
	chunks.Receive()
	return chunks.Err()
}

func renewCertificate(ctx context.Context, controller endpoint) error {
	_, err := controller.device.RenewCertificate(ctx, &apiv1.RenewCertificateRequest{})
	return err
}

func (c *cluster) startRoleWorkload() {
	c.helpdeskIdentity = c.enrollOperator("helpdesk", "role: helpdesk\n")
	helpdesk := c.openEndpoints(c.helpdeskIdentity)
	viewer := c.openEndpoints(c.enrollOperator("viewer", "role: viewer\n"))
	plain := c.openEndpoints(c.enrollOperator("no-role", ""))
	c.expectPermitted(checkRoles, "a helpdesk enrolls an identity", helpdesk[0], newEnrollment("no-role"))
	c.expectPermitted(checkRoles, "a viewer reads", viewer[0], listServices)
	c.expectPermitted(checkRoles, "an identity with no role logs in", plain[0], newLogin(""))
	c.expectPermitted(checkRoles, "an admin takes a backup", c.admin[0], takeBackup)

	write := c.newIdentityWrite(forbiddenPrefix)
	c.probeForbidden(checkRoles, "helpdesk", helpdesk, time.Second, map[string]request{
		"a write": write, "a backup": takeBackup, "a block of an admin": newBlock("admin"), "a block of a viewer": newBlock("viewer"),
		"an enrollment of an admin": newEnrollment("admin"), "an enrollment of a router": newEnrollment(hostingRouter),
	})
	c.probeForbidden(checkRoles, "viewer", viewer, time.Second, map[string]request{
		"a write": write, "a backup": takeBackup, "a block": newBlock("no-role"), "an enrollment": newEnrollment("no-role"),
	})
	c.probeForbidden(checkRoles, "no-role", plain, time.Second, map[string]request{"a write": write, "a read": listServices})
}

// person is a subject of the OIDC provider.
type person struct {
	name string
	// isDisabled makes the provider issue no more ID tokens.
	isDisabled atomic.Bool
}

func (c *cluster) issueIDToken(subject string) string {
	return c.provider.IssueIDToken(oidctest.NewClaims(subject, "pickers"))
}

// enrollStaff enrolls a device of subject, and returns its identity file.
func (c *cluster) enrollStaff(subject, name string) (string, error) {
	path, tokenPath := c.resolvePath(name+".identity"), c.resolvePath(name+".id-token")
	c.requireNoError(os.WriteFile(tokenPath, []byte(c.issueIDToken(subject)), 0o600))
	_, err := runHoldfast(c.staffEnrollmentToken, "enroll", "--token", "-", "--id-token-file", tokenPath, "--name", name, "--out", path)
	return path, err
}

func (c *cluster) requireStaffEnrollment(subject, name string) (path string) {
	c.requireNoError(waitUntil(convergenceTimeout, func() (err error) {
		path, err = c.enrollStaff(subject, name)
		return err
	}))
	return path
}

func (c *cluster) openStaffClient(owner *person, name string) *sdk.Client {
	return c.openIdentityFile(c.requireStaffEnrollment(owner.name, name), sdk.WithIDTokenSource(func(context.Context) (string, error) {
		if owner.isDisabled.Load() {
			return "", errors.New("the account is disabled")
		}
		return c.issueIDToken(owner.name), nil
	}))
}

func (c *cluster) startStaffWorkload() {
	c.provider = oidctest.Start(c.t, time.Hour)
	manifest := fmt.Sprintf("{kind: OidcProvider, name: corp, issuer: %q, audience: %s, mappings: [{claim: groups, value: pickers, attributes: [device]}]}",
		c.provider.URL, oidctest.ClientID)
	_, err := c.runAsAdmin(manifest, "apply", "-f", "-")
	c.requireNoError(err)
	_, err = c.runAsAdmin("", "oidc", "sync", "corp")
	c.requireNoError(err)
	var enrollment struct{ Token string }
	c.requireNoError(runJSON(&enrollment, "--identity", c.AdminIdentity, "-o", "json", "enrollment", "create", "--oidc-provider", "corp"))
	c.staffEnrollmentToken = enrollment.Token

	controllers := c.openEndpoints(c.requireStaffEnrollment("ada", "staff-api"))
	c.expectPermitted(checkStaff, "staff log in with their ID token", controllers[0], newLogin(c.issueIDToken("ada")))
	expired := oidctest.NewClaims("ada", "pickers")
	expired["exp"] = time.Now().Add(-time.Hour).Unix()
	c.probeForbidden(checkStaff, "staff-api", controllers, time.Second, map[string]request{
		"a login with no ID token":               newLogin(""),
		"a login with an expired ID token":       newLogin(c.provider.IssueIDToken(expired)),
		"a login with another person's ID token": newLogin(c.issueIDToken("eve")),
		"a renewal with no ID token":             renewCertificate,
	})

	// This client makes no further dial, so only a background login keeps its stream open after an outage.
	client := c.openStaffClient(&person{name: "ada"}, "staff-stream")
	c.runPeriodically(200*time.Millisecond, func() {
		if connection := c.openConnection(client, echoService); connection != nil {
			c.performStream(client.Name(), echoService, connection, endingClose, time.Hour)
		}
	})
}
