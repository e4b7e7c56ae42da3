package controller_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/login"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listOperatorMethods returns every method but those for devices, controllers and the local socket.
func listOperatorMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("holdfast.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			if slices.Contains([]protoreflect.Name{"DeviceService", "BlockService", "LocalService"}, service.Name()) {
				continue
			}
			for methodIndex := range service.Methods().Len() {
				methods = append(methods, service.Methods().Get(methodIndex))
			}
		}
		return true
	})
	return methods
}

// isDenied sends an empty request. A stream that stays open counts as allowed.
func (c *testCluster) isDenied(caller *http.Client, method protoreflect.MethodDescriptor) bool {
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
	defer cancel()
	procedure := connect.NewClient[emptypb.Empty, emptypb.Empty](caller, c.formatURL(fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())))
	if !method.IsStreamingServer() {
		return connect.CodeOf(discard(procedure.CallUnary(c.Context(), connect.NewRequest(&emptypb.Empty{})))) == connect.CodePermissionDenied
	}
	stream, err := procedure.CallServerStream(ctx, connect.NewRequest(&emptypb.Empty{}))
	if err == nil {
		stream.Receive()
		err = stream.Err()
		_ = stream.Close()
	}
	return connect.CodeOf(err) == connect.CodePermissionDenied
}

// TestEveryHandlerEnforcesItsPermission also fails for a new handler that forgets to authorize.
func TestEveryHandlerEnforcesItsPermission(t *testing.T) {
	c := startCluster(t, 1)
	isRead := func(name string) bool {
		return slices.ContainsFunc([]string{"List", "Get", "Find", "Watch", "Search", "Explain", "Describe", "Read", "Predict"}, func(verb string) bool { return strings.HasPrefix(name, verb) })
	}
	for role, isAllowed := range map[apiv1.Role]func(string) bool{
		apiv1.Role_ROLE_UNSPECIFIED: func(string) bool { return false },
		apiv1.Role_ROLE_VIEWER:      isRead,
		apiv1.Role_ROLE_HELPDESK: func(name string) bool {
			return isRead(name) || slices.Contains([]string{"Apply", "ResolveRequest", "CreateEnrollment", "Block"}, name)
		},
	} {
		identityFile := filepath.Join(t.TempDir(), "identity.pem")
		requireCode(t, "save", c.enroll(&apiv1.Identity{Name: role.String(), Role: role.Enum()}).Save(identityFile), 0)
		caller := c.newHTTPClient(identityFile)
		for _, method := range listOperatorMethods() {
			if expected := isAllowed(string(method.Name())); c.isDenied(caller, method) == expected {
				t.Errorf("%s calls %s: allowed=%t, expected %t", role, method.FullName(), !expected, expected)
			}
		}
	}
}

// startProvider commits provider "corp", whose groups "support" and "audit" map to the two roles.
func (c *testCluster) startProvider() *oidctest.Provider {
	provider := oidctest.Start(c, time.Hour)
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "groups", Value: "support", Role: apiv1.Role_ROLE_HELPDESK},
		&apiv1.ClaimMapping{Claim: "groups", Value: "audit", Role: apiv1.Role_ROLE_VIEWER})
	return provider
}

func (c *testCluster) commitProvider(provider *oidctest.Provider, mappings ...*apiv1.ClaimMapping) {
	jwks, _, err := login.FetchKeySet(c.Context(), provider.URL)
	requireCode(c, "fetch keys", err, 0)
	transaction := store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: provider.URL, Audience: oidctest.ClientID, Jwks: jwks, Mappings: mappings})
	transaction.Puts[0].ReplacesJwks = true
	c.ApplyTransaction(transaction)
}

func (c *testCluster) enrollStaff(idToken, deviceName string) *pki.Credentials {
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	return c.redeemToken(apiclient.Enrollment{Token: token, IDToken: idToken, Name: deviceName})
}

func (c *testCluster) connectStaff(credentials *pki.Credentials, idToken string) *apiclient.Client {
	connected := must(apiclient.New(credentials, apiclient.Options{ReadIDToken: func() string { return idToken }}))
	connected.ObserveIndex(c.Admin.Index())
	c.Cleanup(func() { _ = connected.Close() })
	return connected
}

func TestStaffHaveTheRoleOfTheirIDToken(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	provider := c.startProvider()
	issue := func(name string, groups ...string) string {
		return provider.IssueIDToken(oidctest.NewClaims(name, groups...))
	}
	ada, bob := c.enrollStaff(issue("ada", "support"), ""), c.enrollStaff(issue("bob"), "")
	c.enrollStaff(issue("eve"), "")
	eve := c.enrollStaff(issue("eve"), "phone")
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	helpdesk, viewer := c.connectStaff(ada, issue("ada", "support")), c.connectStaff(bob, issue("bob", "audit"))

	token := testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.CreateEnrollmentResponse, error) {
		return helpdesk.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: "scanner"}})
	})
	c.redeemToken(apiclient.Enrollment{Token: token.Token})
	requireCode(t, "helpdesk writes configuration", discard(helpdesk.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "x"})})), apierror.PermissionDenied)
	testcluster.WaitUntil(t, "the role that bob gained after enrolling is recorded", func() bool {
		listed, err := viewer.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: "bob", Linearizable: true})
		return err == nil && listed.Objects[0].GetIdentity().MappedRole == apiv1.Role_ROLE_VIEWER
	})
	c.Admin.ObserveIndex(viewer.Index())

	c.loseQuorum(0, 1)
	provider.Close()
	must(viewer.Explain(ctx, "scanner", "wms"))
	must(viewer.GetNetwork(ctx, &apiv1.GetNetworkRequest{}))
	for operation, err := range map[string]error{
		"viewer blocks":               discard(viewer.Block(ctx, "scanner")),
		"helpdesk blocks an admin":    discard(helpdesk.Block(ctx, "admin")),
		"helpdesk blocks a viewer":    discard(helpdesk.Block(ctx, "bob")),
		"helpdesk takes a backup":     helpdesk.Backup(ctx, io.Discard),
		"read after leaving a group":  discard(c.connectStaff(ada, issue("ada")).GetStatus(ctx)),
		"read with certificate alone": discard(c.connect(ada).GetStatus(ctx)),
	} {
		requireCode(t, operation, err, apierror.PermissionDenied)
	}
	requireCode(t, "another person's ID token", discard(c.connectStaff(eve, issue("ada", "support")).GetStatus(ctx)), apierror.Unauthenticated)
	if response := must(helpdesk.Block(ctx, "eve")); !slices.Equal(response.Identities, []string{"eve", "eve+phone"}) {
		t.Errorf("response = %v, expected both identities of the subject", response)
	}
	requireCode(t, "login on the other device", discard(c.connectStaff(eve, issue("eve")).Login(ctx, "")), apierror.PermissionDenied)
	c.StartControllers()
	testcluster.WaitUntil(t, "the helpdesk's block is committed", func() bool { return c.isBlocked("eve+phone") })
}

func TestRotatedProviderKeyIsReported(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider := c.startProvider()
	staff := c.connect(c.enrollStaff(provider.IssueIDToken(oidctest.NewClaims("ada")), ""))
	expectReport := func(refusalCount int) {
		t.Helper()
		hasWarning := slices.ContainsFunc(c.Controllers[0].Status().Warnings, func(warning string) bool { return strings.Contains(warning, "oidc sync corp") })
		metrics := sendHTTP(t, http.DefaultClient, "http://"+c.Controllers[0].MetricsAddress()+"/metrics", nil).body
		series := fmt.Sprintf("holdfast_oidc_unknown_key_refusals_total{provider=\"corp\"} %d\n", refusalCount)
		if hasSeries := strings.Contains(metrics, series); !hasSeries || hasWarning != (refusalCount > 0) {
			t.Errorf("has_series=%t has_warning=%t, expected %s", hasSeries, hasWarning, series)
		}
	}
	expectReport(0)
	provider.RotateKey()
	idToken := provider.IssueIDToken(oidctest.NewClaims("ada"))
	requireCode(t, "login with the new key", discard(staff.Login(ctx, idToken)), apierror.Unauthenticated)
	expectReport(1)
	c.commitProvider(provider)
	must(staff.Login(ctx, idToken))
	expectReport(0)
}

func TestControllerWithoutQuorumDeniesNoWrite(t *testing.T) {
	c := startCluster(t, 3)
	credentials := c.enroll(&apiv1.Identity{Name: "ops"})
	c.waitForReplication()
	c.loseQuorum(0, 1)
	// The majority may have made the identity an admin since.
	_, err := c.connect(credentials, 2).Apply(t.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "x"})})
	requireCode(t, "write", err, apierror.NoQuorum)
}
