package store

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"iter"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The range of the session TTL and of the maximum isolation. MaxLimit is the default.
const (
	MinLimit = 5 * time.Second
	MaxLimit = 10 * time.Minute
)

// Snapshot is the configuration at one log index. It is immutable, and so is
// every message that it returns. A lookup of an absent message returns nil.
// Iterators other than Identities yield in name order.
type Snapshot struct {
	index         uint64
	lastIDs       [kindCount]uint32
	versions      [kindCount]uint64
	accessVersion uint64
	viewVersion   uint64
	history       revocationHistory
	// activeRevision is 0, or at least revisionAuthorityHistory.
	activeRevision uint32
	// authority is nil before revisionAuthorityHistory is active. An edit replaces it, and never modifies it.
	authority *apiv1.AuthorityHistory

	identities   identityTable
	services     table[*apiv1.Service]
	policies     table[*apiv1.Policy]
	routers      table[*apiv1.Router]
	terminators  table[*apiv1.Terminator]
	records      table[*apiv1.TerminatorRecord]
	hostSettings table[*apiv1.HostSettings]
	controllers  table[*apiv1.Controller]
	settings     table[*apiv1.ClusterSettings]
	tokens       table[*apiv1.EnrollmentToken]
	keys         table[*apiv1.EnrollmentKey]
	providers    table[*apiv1.OidcProvider]

	// rules mirrors policies.
	rules policy.Index
	// catalog is shared by the snapshots that have the same services and policies.
	catalog *policy.Catalog
	// identityTokens and routerTokens map a target's ID to that of its token that has
	// a creator, of which there is at most one. An entry may outlive its token.
	identityTokens, routerTokens persistent.Vector[uint32]
	// deletions holds recent deletions of identities, at most one for each name. No outcome depends on it.
	deletions      table[*apiv1.IdentityDeletion]
	lastDeletionID uint32
	// unknownKeys is shared by the snapshots that have the same providers. It is not replicated.
	unknownKeys *oidc.UnknownKeys
	// roleChanges and presentedNames are shared by a snapshot and its successors. They are not replicated.
	roleChanges    chan roleChange
	presentedNames *PresentedNames
}

// Empty returns the snapshot at index 0.
func Empty() *Snapshot {
	return &Snapshot{
		catalog: policy.NewCatalog(), unknownKeys: &oidc.UnknownKeys{}, roleChanges: make(chan roleChange, maxRoleChangeCount),
		presentedNames: &PresentedNames{entries: map[ids.Identity]presentedName{}, changed: make(chan struct{}, 1)},
	}
}

// findTable requires a known kind.
func (s *Snapshot) findTable(kind apiv1.Kind) objectTable {
	return [kindCount]objectTable{
		apiv1.Kind_KIND_IDENTITY:          &s.identities,
		apiv1.Kind_KIND_SERVICE:           &s.services,
		apiv1.Kind_KIND_POLICY:            &s.policies,
		apiv1.Kind_KIND_ROUTER:            &s.routers,
		apiv1.Kind_KIND_TERMINATOR:        &s.terminators,
		apiv1.Kind_KIND_TERMINATOR_RECORD: &s.records,
		apiv1.Kind_KIND_HOST_SETTINGS:     &s.hostSettings,
		apiv1.Kind_KIND_CONTROLLER:        &s.controllers,
		apiv1.Kind_KIND_CLUSTER_SETTINGS:  &s.settings,
		apiv1.Kind_KIND_ENROLLMENT_TOKEN:  &s.tokens,
		apiv1.Kind_KIND_ENROLLMENT_KEY:    &s.keys,
		apiv1.Kind_KIND_OIDC_PROVIDER:     &s.providers,
	}[kind]
}

// Index returns the log index of the last applied entry.
func (s *Snapshot) Index() uint64 { return s.index }

// Version returns the index of the last change to an object of a known kind.
func (s *Snapshot) Version(kind apiv1.Kind) uint64 { return s.versions[kind] }

// AccessVersion returns the index of the last transaction whose Revocations were not empty.
func (s *Snapshot) AccessVersion() uint64 { return s.accessVersion }

// EpochStartIndex returns the first index of the cluster epoch. A new epoch may have undone any write,
// so no version that another process compares may be less.
func (s *Snapshot) EpochStartIndex() uint64 { return s.index >> epochShift << epochShift }

// ViewVersion returns an index after which the View of no identity has changed.
func (s *Snapshot) ViewVersion() uint64 { return max(s.viewVersion, s.EpochStartIndex()) }

// CatalogVersion returns an index after which no service or policy has changed.
func (s *Snapshot) CatalogVersion() uint64 {
	return max(s.Version(apiv1.Kind_KIND_SERVICE), s.Version(apiv1.Kind_KIND_POLICY), s.EpochStartIndex())
}

// KeySetVersion returns an index after which no signing key has changed.
func (s *Snapshot) KeySetVersion() uint64 {
	return max(s.Version(apiv1.Kind_KIND_CONTROLLER), s.EpochStartIndex())
}

// Identity looks up an identity by ID.
func (s *Snapshot) Identity(id ids.Identity) (Identity, bool) {
	return s.identities.findIdentity(uint32(id))
}

// IdentityByName looks up an identity by name.
func (s *Snapshot) IdentityByName(name string) (Identity, bool) {
	return s.identities.findIdentity(s.identities.findID(name))
}

// Identities yields every identity in ID order, which is the order in memory.
func (s *Snapshot) Identities() iter.Seq[Identity] {
	return func(yield func(Identity) bool) {
		for id := range s.identities.allIDs() {
			if identity, _ := s.identities.findIdentity(id); !yield(identity) {
				return
			}
		}
	}
}

// Service looks up a service by ID.
func (s *Snapshot) Service(id ids.Service) *apiv1.Service { return s.services.rows.Get(uint32(id)) }

// ServiceByName looks up a service by name.
func (s *Snapshot) ServiceByName(name string) *apiv1.Service { return s.services.findByName(name) }

// Policies yields every policy.
func (s *Snapshot) Policies() iter.Seq[*apiv1.Policy] { return s.policies.inNameOrder() }

// Services yields every service.
func (s *Snapshot) Services() iter.Seq[*apiv1.Service] { return s.services.inNameOrder() }

// Router looks up a router by ID.
func (s *Snapshot) Router(id ids.Router) *apiv1.Router { return s.routers.rows.Get(uint32(id)) }

// RouterByName looks up a router by name.
func (s *Snapshot) RouterByName(name string) *apiv1.Router { return s.routers.findByName(name) }

// Routers yields every router.
func (s *Snapshot) Routers() iter.Seq[*apiv1.Router] { return s.routers.inNameOrder() }

// Controller looks up a controller by ID.
func (s *Snapshot) Controller(id ids.Controller) *apiv1.Controller {
	return s.controllers.rows.Get(uint32(id))
}

// Controllers yields every controller.
func (s *Snapshot) Controllers() iter.Seq[*apiv1.Controller] { return s.controllers.inNameOrder() }

// SigningKey returns a controller's committed signing key, or nil.
func (s *Snapshot) SigningKey(controller ids.Controller, keyID uint32) ed25519.PublicKey {
	for _, key := range s.Controller(controller).GetSigningKeys() {
		if key.Id == keyID {
			return key.PublicKey
		}
	}
	return nil
}

// Terminator looks up a router-hosted terminator by name.
func (s *Snapshot) Terminator(name string) *apiv1.Terminator { return s.terminators.findByName(name) }

// Terminators yields every router-hosted terminator.
func (s *Snapshot) Terminators() iter.Seq[*apiv1.Terminator] { return s.terminators.inNameOrder() }

// HasTerminatorRecord reports whether a host's terminator is committed.
func (s *Snapshot) HasTerminatorRecord(service ids.Service, host ids.Identity, router ids.Router, instance string) bool {
	return s.records.findID(TerminatorRecordName(service, host, router, instance)) != 0
}

// TerminatorRecords yields every terminator record.
func (s *Snapshot) TerminatorRecords() iter.Seq[*apiv1.TerminatorRecord] {
	return s.records.inNameOrder()
}

// ListTerminatorRecordsMissingFrom yields at least the records that other lacks, at a cost in proportion to the edits between the two.
func (s *Snapshot) ListTerminatorRecordsMissingFrom(other *Snapshot) iter.Seq[*apiv1.TerminatorRecord] {
	return s.records.rows.NotSharedWith(&other.records.rows)
}

// HostSettings looks up the settings of one host for one service.
func (s *Snapshot) HostSettings(service ids.Service, host ids.Identity) *apiv1.HostSettings {
	if s.hostSettings.size() == 0 {
		return nil
	}
	return s.hostSettings.findByName(hostSettingsName(s.Service(service).GetName(), s.identities.findName(uint32(host))))
}

// Settings returns the cluster's settings.
func (s *Snapshot) Settings() *apiv1.ClusterSettings { return s.settings.findByName(SettingsName) }

// SessionTTL returns the greatest lifetime of a session token.
func (s *Snapshot) SessionTTL() time.Duration { return decodeLimit(s.Settings().GetSessionTtlMs()) }

// MaxIsolation returns the lease age at which a controller stops issuing sessions.
func (s *Snapshot) MaxIsolation() time.Duration { return decodeLimit(s.Settings().GetMaxIsolationMs()) }

func decodeLimit(milliseconds uint32) time.Duration {
	return cmp.Or(time.Duration(milliseconds)*time.Millisecond, MaxLimit)
}

// OIDCProvider looks up a provider by name.
func (s *Snapshot) OIDCProvider(name string) *apiv1.OidcProvider { return s.providers.findByName(name) }

// OIDCProviders yields every provider.
func (s *Snapshot) OIDCProviders() iter.Seq[*apiv1.OidcProvider] { return s.providers.inNameOrder() }

// EnrollmentToken looks up a token by the hash of its secret.
func (s *Snapshot) EnrollmentToken(secretHash []byte) *apiv1.EnrollmentToken {
	return s.tokens.findByName(hex.EncodeToString(secretHash))
}

// EnrollmentKey looks up a key by the hash of its secret.
func (s *Snapshot) EnrollmentKey(secretHash []byte) *apiv1.EnrollmentKey {
	for key := range s.keys.rows.All() {
		if string(key.SecretHash) == string(secretHash) {
			return key
		}
	}
	return nil
}

// Get looks up an object of any kind by name.
func (s *Snapshot) Get(kind apiv1.Kind, name string) *apiv1.Object {
	if !isKnownKind(kind) {
		return nil
	}
	table := s.findTable(kind)
	return table.findObject(table.findID(name))
}

// LastID returns the greatest ID of a known kind that may have been assigned.
func (s *Snapshot) LastID(kind apiv1.Kind) uint32 { return s.lastIDs[kind] }

// Count returns the number of objects of a kind.
func (s *Snapshot) Count(kind apiv1.Kind) int {
	if !isKnownKind(kind) {
		return 0
	}
	return s.findTable(kind).size()
}

// ListOptions selects a page of names. The zero value selects all.
type ListOptions struct {
	// After is the last name of the previous page.
	After string
	Limit int
}

// List returns a page of objects in name order, and whether more follow.
func (s *Snapshot) List(kind apiv1.Kind, options ListOptions) (objects []*apiv1.Object, more bool) {
	if !isKnownKind(kind) {
		return nil, false
	}
	table := s.findTable(kind)
	table.nameIndex().Ascend(options.After+"\x00", table.findName, func(id uint32) bool {
		if more = options.Limit > 0 && len(objects) == options.Limit; !more {
			objects = append(objects, table.findObject(id))
		}
		return !more
	})
	return objects, more
}
