package adminapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	defaultEnrollmentTTL = 24 * time.Hour
	maxEnrollmentTTL     = 366 * 24 * time.Hour
)

func hashSecret(secret []byte) ([]byte, error) {
	if len(secret) != apicodec.SecretSize {
		return nil, apierror.New(apierror.InvalidArgument, "secret has %d bytes, expected %d", len(secret), apicodec.SecretSize)
	}
	hash := sha256.Sum256(secret)
	return hash[:], nil
}

// CreateEnrollment implements ConfigService.
func (s *Server) CreateEnrollment(ctx context.Context, request *apiv1.CreateEnrollmentRequest) (*apiv1.CreateEnrollmentResponse, error) {
	admin, err := s.authorizeEnrollment(ctx, request)
	if err != nil {
		return nil, err
	}
	// Names resolve against current state, and a renewed lease implies cluster time.
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return nil, err
	}
	current := s.readState()
	grant, err := newGrant(current.snapshot)
	if err != nil {
		return nil, err
	}
	response := &apiv1.CreateEnrollmentResponse{Index: current.snapshot.Index()}
	if grant.OidcProvider = request.GetOidcProvider(); grant.OidcProvider == "" {
		if grant.Secret = request.Secret; len(grant.Secret) == 0 {
			grant.Secret = make([]byte, apicodec.SecretSize)
			rand.Read(grant.Secret)
		}
		if response, err = s.commitSecret(ctx, admin, current, request, grant.Secret); err != nil {
			return nil, err
		}
	} else if provider := current.snapshot.OIDCProvider(grant.OidcProvider); provider != nil {
		grant.OidcClient = oidc.DescribeClient(provider)
	} else {
		return nil, newNotFound(apiv1.Kind_KIND_OIDC_PROVIDER, grant.OidcProvider)
	}
	response.Token, err = apicodec.EncodeGrant(grant)
	return response, err
}

// authorizeEnrollment returns the creator of a token. The local socket only lets an admin back in
// who has no valid certificate. That admin is then the creator, so the log checks the token like any other.
func (s *Server) authorizeEnrollment(ctx context.Context, request *apiv1.CreateEnrollmentRequest) (store.Identity, error) {
	if !readAccess(ctx).isLocal {
		return s.authorizeWrite(ctx)
	}
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return store.Identity{}, err
	}
	admin, _ := s.Store.Current().IdentityByName(request.GetName())
	if !admin.Admin || !admin.Enrolled || admin.Staff != nil {
		return admin, apierror.New(apierror.PermissionDenied, "the local socket creates a token only for an enrolled admin that is not staff, and name=%.256q is none", request.GetName())
	}
	return admin, nil
}

func newGrant(snapshot *store.Snapshot) (*apiv1.EnrollmentGrant, error) {
	grant := &apiv1.EnrollmentGrant{Controllers: listControllerAddresses(snapshot)}
	for _, root := range snapshot.Settings().GetRoots() {
		fingerprint, err := pki.FingerprintRoot(root)
		if err != nil {
			return nil, err
		}
		grant.RootFingerprints = append(grant.RootFingerprints, fingerprint[:])
	}
	for member := range snapshot.Controllers() {
		fingerprint := pki.FingerprintKey(member.IssuerKey)
		grant.RootFingerprints = append(grant.RootFingerprints, fingerprint[:])
	}
	return grant, nil
}

func (s *Server) commitSecret(ctx context.Context, admin store.Identity, current state, request *apiv1.CreateEnrollmentRequest, secret []byte) (*apiv1.CreateEnrollmentResponse, error) {
	secretHash, err := hashSecret(secret)
	if err != nil {
		return nil, err
	}
	if err := checkSecretLifetime(request.TtlMs, current.status.ClusterTime); err != nil {
		return nil, err
	}
	// A retry has a later expiry in its transaction, so the request identifies the content.
	contentHash, err := apicodec.HashContent(request)
	if err != nil {
		return nil, err
	}
	expiryMs := current.status.ClusterTime.UnixMilli() + cmp.Or(int64(request.TtlMs), defaultEnrollmentTTL.Milliseconds())
	var transaction *apiv1.Transaction
	if key := cmp.Or(request.GetKey(), request.GetRouterKey()); key != nil {
		if key.ForRouters != (request.GetRouterKey() != nil) {
			return nil, apierror.New(apierror.InvalidArgument, "for_routers=%t: expected true in router_key, and false in key", key.ForRouters)
		}
		key.SecretHash, key.ExpiryMs = secretHash, expiryMs
		transaction = store.Put(key)
	} else {
		target, err := resolveTarget(current.snapshot, request)
		if err != nil {
			return nil, err
		}
		transaction = store.Put(&apiv1.EnrollmentToken{SecretHash: secretHash, TargetKind: target.Kind, Target: target.Name, ExpiryMs: expiryMs})
	}
	applied, err := s.commitAsAdmin(ctx, admin, fmt.Sprintf("enrollment-%x", secretHash), transaction, contentHash)
	if err != nil {
		return nil, err
	}
	if token := s.Store.Current().EnrollmentToken(secretHash); token != nil {
		expiryMs = token.ExpiryMs
	}
	return &apiv1.CreateEnrollmentResponse{Index: applied.Index, RegionDurable: applied.RegionDurable, ExpiryMs: expiryMs}, nil
}

// checkSecretLifetimes applies maxEnrollmentTTL to the tokens and keys that a caller puts directly.
func checkSecretLifetimes(transaction *apiv1.Transaction, clusterTime time.Time) error {
	for _, object := range transaction.Puts {
		if expiryMs := cmp.Or(object.GetEnrollmentToken().GetExpiryMs(), object.GetEnrollmentKey().GetExpiryMs()); expiryMs > 0 {
			if err := checkSecretLifetime(uint64(max(0, expiryMs-clusterTime.UnixMilli())), clusterTime); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkSecretLifetime(ttlMs uint64, clusterTime time.Time) error {
	if clusterTime.IsZero() {
		return apierror.New(apierror.NotReady, "the controller does not know cluster time yet")
	}
	if limit := uint64(maxEnrollmentTTL.Milliseconds()); ttlMs > limit {
		return apierror.New(apierror.InvalidArgument, "ttl_ms=%d exceeds the limit of %d", ttlMs, limit)
	}
	return nil
}

func resolveTarget(snapshot *store.Snapshot, request *apiv1.CreateEnrollmentRequest) (*apiv1.Reference, error) {
	if reference := request.GetReference(); reference != nil {
		return reference, nil
	}
	name := request.GetName()
	if name == "" {
		return nil, apierror.New(apierror.InvalidArgument, "one of name, reference, key, router_key and oidc_provider is required")
	}
	for _, kind := range []apiv1.Kind{apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_ROUTER} {
		if snapshot.Get(kind, name) != nil {
			return &apiv1.Reference{Kind: kind, Name: name}, nil
		}
	}
	return nil, apierror.New(apierror.NotFound, "no identity or router is named %.256q", name)
}

// Enroll implements DeviceService.
func (s *Server) Enroll(ctx context.Context, request *apiv1.EnrollRequest) (*apiv1.EnrollResponse, error) {
	applied, err := s.commitEnrollment(ctx, request)
	enrolled := applied.GetResult().GetEnrolled()
	s.Audit.Record(&apiv1.AuditEvent{Type: audit.TypeEnrollment, Actor: enrolled.GetName(), Index: applied.GetIndex()}, err)
	if err != nil {
		return nil, err
	}
	subject := pki.Subject{Role: pki.RoleIdentity, ID: applied.Result.EnrolledId, Name: enrolled.GetName(), PublicKey: request.PublicKey}
	if enrolled.GetKind() == apiv1.Kind_KIND_ROUTER {
		subject.Role = pki.RoleRouter
	}
	current := s.readState()
	if current.status.ClusterTime.IsZero() {
		return nil, apierror.New(apierror.OutcomeUnknown, "the key is enrolled, but the controller has no cluster time for its certificate: repeat the request")
	}
	credentials := s.ReadCredentials()
	chain, err := credentials.Issuer.Issue(subject, current.status.ClusterTime)
	if err != nil {
		return nil, err
	}
	holder := presence.Holder{Role: subject.Role, ID: subject.ID}
	s.Devices.RecordIssuance(holder)
	// The enrolled key has no other certificate.
	s.Devices.RecordRoot(holder, credentials.ReadRootID())
	return &apiv1.EnrollResponse{Index: applied.Index, Chain: chain, Directory: s.buildDirectory(ctx, subject.Role, subject.ID, nil)}, nil
}

// commitEnrollment evaluates the request before proposing it, so that an
// anonymous caller without a valid token adds nothing to the log.
func (s *Server) commitEnrollment(ctx context.Context, request *apiv1.EnrollRequest) (*apiv1.ApplyResponse, error) {
	if _, err := s.Node.ReadIndex(ctx); err != nil {
		return nil, err
	}
	current := s.readState()
	update, err := buildEnrollmentUpdate(current, request)
	if err != nil {
		return nil, replaceIndex(err, 0)
	}
	transaction := &apiv1.Transaction{Updates: []*apiv1.Update{update}, TimeMs: current.status.ClusterTime.UnixMilli()}
	result, err := current.snapshot.EvaluateEnrollment(transaction)
	if err != nil {
		return nil, replaceIndex(err, 0)
	}
	if request.RequireRouter && result.Enrolled.Kind != apiv1.Kind_KIND_ROUTER {
		return nil, apierror.New(apierror.InvalidArgument, "the token is for identity %q, expected a router: create one with --for-router, or with --key and --routers", result.Enrolled.Name)
	}
	if key := current.snapshot.EnrollmentKey(update.GetEnroll().GetSecretHash()); key.GetForRouters() && !request.RequireRouter {
		return nil, apierror.New(apierror.InvalidArgument, "enrollment key %q is for routers: use it with `holdfast router init --token TOKEN --name NAME --out DIR --address auto`", key.Name)
	}
	if name := result.GetEnrolled().GetName(); request.IdToken == "" && request.Name != "" && request.Name != name {
		return nil, apierror.New(apierror.InvalidArgument, "the token is for %q and cannot enroll name=%.256q: omit the name", name, request.Name)
	}
	replaced, _ := current.snapshot.IdentityByName(result.GetEnrolled().GetName())
	// Before store.Revision3 the log does not check this.
	if update.GetEnrollStaff().GetKeepsKey() && replaced.Enrolled && !replaced.HasKey(request.PublicKey) {
		return nil, store.NewDeviceConflict(replaced.Name)
	}
	// A block of the subject, or of the token's creator, may not have committed yet.
	s.Blocks.Synchronize(ctx)
	if blocked := s.Blocks.ApplyPending(current.snapshot); blocked != current.snapshot {
		if _, err := blocked.EvaluateEnrollment(transaction); err != nil {
			return nil, replaceIndex(err, 0)
		}
	}
	if len(result.Changes) == 0 {
		return &apiv1.ApplyResponse{Index: current.snapshot.Index(), Result: result}, nil
	}
	applied, err := s.Commit(ctx, transaction)
	if enrollment := update.GetEnrollStaff(); err == nil && enrollment != nil {
		if user, verifyError := current.snapshot.VerifyIDToken(&store.Identity{Staff: enrollment.Staff}, request.IdToken, current.status.ClusterTime); verifyError == nil {
			s.commitMappedRole(ctx, enrollment.Staff, user)
		}
		// The log does not see a concurrent block at another provider of the issuer. The new key then gets no certificate.
		err = s.Blocks.ApplyPending(s.Store.Current()).CheckPersonUnblocked(enrollment.Staff)
	}
	return applied, err
}

func buildEnrollmentUpdate(current state, request *apiv1.EnrollRequest) (*apiv1.Update, error) {
	if request.IdToken != "" {
		update, err := current.snapshot.BuildStaffEnrollment(request.OidcProvider, request.IdToken, request.Name, request.PublicKey, current.status.ClusterTime)
		if enrollment := update.GetEnrollStaff(); enrollment != nil {
			enrollment.KeepsKey = request.KeepEnrolledKey && enrollment.Name != request.ReplacedName
		}
		return update, err
	}
	secretHash, err := hashSecret(request.Secret)
	enroll := &apiv1.Enroll{SecretHash: secretHash, PublicKey: request.PublicKey, ExchangeKey: request.ExchangeKey, Name: request.Name}
	return &apiv1.Update{Body: &apiv1.Update_Enroll{Enroll: enroll}}, err
}
