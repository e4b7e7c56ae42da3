package controllers

import (
	"cmp"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// denialRetention outlasts the lease of every controller that lacks a denial, and whatever it has issued.
	denialRetention     = protocol.KeySetLifetime
	denialSweepInterval = time.Minute
	// maxDenialCount bounds a DenialTable. Past it, the identity with the most entries loses one.
	maxDenialCount = 1 << 17
	// maxSavedRefusalCount bounds the refused accesses of one identity in the state file.
	maxSavedRefusalCount = 1024
	// savePausePerDenial spaces the saves that new denials cause, because each encodes the whole table.
	savePausePerDenial = 200 * time.Microsecond
	// maxServiceNameSize is more than any valid name has.
	maxServiceNameSize = 256
)

// Party is one end of a circuit. Identity is 0 for a terminator that a router hosts.
type Party struct {
	Identity  ids.Identity
	KeyPrefix uint64
}

// Access is what one party needs. A zero field is not part of the question.
type Access struct {
	Party
	// IsHost says that the party binds the service. Otherwise it dials.
	IsHost      bool
	Service     ids.Service
	ServiceName string
	// Router is the party's own: the ingress of a client, or the egress of a host.
	Router  ids.Router
	Binding ids.Binding
}

// listKeys returns the keys under which a denial of a may be held.
func (a *Access) listKeys() [9]Access {
	return [...]Access{
		{Party: Party{Identity: a.Identity}},
		{Service: a.Service},
		{Party: a.Party, IsHost: a.IsHost, Service: a.Service},
		{Party: Party{Identity: a.Identity}, IsHost: a.IsHost, Service: a.Service},
		{Party: a.Party, IsHost: a.IsHost, ServiceName: a.ServiceName},
		{Party: a.Party, IsHost: a.IsHost, Binding: a.Binding},
		{Router: a.Router},
		{Party: a.Party, Router: a.Router},
		{Party: Party{Identity: a.Identity}, Router: a.Router},
	}
}

// newQuestion returns the input of policy.Check, for an access that was allowed at allowedIndex.
func (a *Access) newQuestion(allowedIndex uint64) policy.Access {
	party := policy.Party{ID: a.Identity, KeyPrefix: a.KeyPrefix}
	question := policy.Access{Index: allowedIndex, Service: a.Service, ServiceNameHash: protocol.HashName(a.ServiceName)}
	if a.IsHost {
		question.Host, question.Egress = party, a.Router
	} else {
		question.Client, question.Ingress = party, a.Router
	}
	return question
}

// Denial is a controller's definite answer, or the feed's. The zero Denial is none.
type Denial struct {
	Index uint64
	// IsRouterDenial says that only the use of Access.Router is denied.
	IsRouterDenial bool
	// IsSuspected says that the denial is not definite, because the feed lacks a change. It refuses only what is new.
	IsSuspected bool
}

// NewError returns the refusal of a request.
func (d Denial) NewError() *apiv1.Error {
	err := &apierror.Error{Code: apierror.PermissionDenied, Message: "access was revoked", Index: d.Index}
	if d.IsRouterDenial {
		err.Message, err.Reason = "the use of this router was revoked", apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
	}
	return apierror.ToProto(err)
}

// NewCloseReason returns the error that ends a circuit.
func (d Denial) NewCloseReason() *apiv1.Error {
	if d.IsRouterDenial {
		return apierror.ToProto(apierror.New(apierror.CircuitLost, "the use of a router of the circuit was revoked").WithIndex(d.Index))
	}
	return d.NewError()
}

type denialEntry struct {
	Denial
	// validKeyPrefix is the one key of a denied identity to which the entry does not apply, or 0.
	validKeyPrefix uint64
	expiresAt      clock.Instant
}

// DenialTable remembers definite denials, so that a controller which is behind them cannot allow again.
type DenialTable struct {
	// entries has the source of Access.getSource.
	entries *fairtable.Table[ids.Identity, Access, denialEntry]
	// latestIndex is the greatest index of any entry.
	latestIndex uint64
	nextSweepAt clock.Instant
	// nextSaveAt is when a new denial may next cause a save.
	nextSaveAt clock.Instant
}

// permissionSource is charged with the permissions that controllers announce, so that they displace no subject.
const permissionSource ids.Identity = math.MaxUint32

// getSource returns the identity that a refused access is charged to, permissionSource, or 0 for a subject that a controller has announced.
func (a *Access) getSource() ids.Identity {
	switch {
	case a.KeyPrefix != 0:
		return a.Identity
	case a.Identity != 0 && (a.Service != 0 || a.Router != 0):
		return permissionSource
	}
	return 0
}

func newDenialTable(now clock.Instant, saved []*wirev1.SavedDenial) *DenialTable {
	t := &DenialTable{entries: fairtable.New[ids.Identity, Access, denialEntry](maxDenialCount)}
	for _, denial := range saved {
		t.restore(now, denial)
	}
	return t
}

func (t *DenialTable) restore(now clock.Instant, saved *wirev1.SavedDenial) (isNew bool) {
	subject := saved.Denial
	return t.put(Access{
		Party: Party{ids.Identity(subject.IdentityId), saved.KeyPrefix}, IsHost: saved.IsHost, Service: ids.Service(subject.ServiceId),
		ServiceName: saved.ServiceName, Router: ids.Router(subject.RouterId), Binding: ids.Binding(saved.Binding),
	}, denialEntry{Denial{Index: saved.Index, IsRouterDenial: saved.IsRouterDenial || subject.RouterId != 0}, subject.ValidKeyPrefix, now.Add(denialRetention)})
}

// listSaved returns what the next start restores.
func (t *DenialTable) listSaved() (saved []*wirev1.SavedDenial) {
	counts := map[ids.Identity]int{}
	for key, entry := range t.entries.All() {
		if counts[key.getSource()]++; key.getSource() == 0 || key.getSource() == permissionSource || counts[key.Identity] <= maxSavedRefusalCount {
			saved = append(saved, &wirev1.SavedDenial{
				Denial: &wirev1.Denial{IdentityId: uint32(key.Identity), ServiceId: uint32(key.Service), RouterId: uint32(key.Router), ValidKeyPrefix: entry.validKeyPrefix},
				Index:  entry.Index, IsRouterDenial: entry.IsRouterDenial, KeyPrefix: key.KeyPrefix, IsHost: key.IsHost, ServiceName: key.ServiceName, Binding: uint64(key.Binding),
			})
		}
	}
	return saved
}

// Record remembers a refusal. refused must have a Party and one of Service, ServiceName, Router and Binding.
func (t *DenialTable) Record(now clock.Instant, refused Access, denial Denial) {
	t.put(refused, denialEntry{Denial: denial, expiresAt: now.Add(denialRetention)})
}

// recordSubjects remembers the subjects that have no access at index.
func (t *DenialTable) recordSubjects(now clock.Instant, index uint64, subjects []*wirev1.Denial) (hasNew bool) {
	for _, subject := range subjects {
		hasNew = t.restore(now, &wirev1.SavedDenial{Index: index, Denial: subject, IsHost: subject.IsHost}) || hasNew
	}
	return hasNew
}

func (t *DenialTable) put(key Access, entry denialEntry) (isNew bool) {
	if known, _ := t.entries.Get(key); entry.Index <= known.Index || key == (Access{}) || len(key.ServiceName) > maxServiceNameSize {
		return false
	}
	t.entries.Add(key.getSource(), key, entry)
	t.latestIndex = max(t.latestIndex, entry.Index)
	return true
}

// Find returns the denial that overrides an allow of access from allowedIndex, if there is one.
func (t *DenialTable) Find(access Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	if allowedIndex >= t.latestIndex {
		return Denial{}, false
	}
	for _, key := range access.listKeys() {
		entry, _ := t.entries.Get(key)
		if entry.Index > allowedIndex && (entry.validKeyPrefix == 0 || entry.validKeyPrefix != access.KeyPrefix) {
			return entry.Denial, true
		}
	}
	return Denial{}, false
}

// Lift ends the denials of access that a controller's allow at index has followed.
func (t *DenialTable) Lift(access Access, index uint64) {
	if t.entries.Len() == 0 {
		return
	}
	for position, key := range access.listKeys() {
		entry, isKnown := t.entries.Get(key)
		if !isKnown || entry.Index > index || entry.validKeyPrefix != 0 && entry.validKeyPrefix == access.KeyPrefix {
			continue
		}
		t.entries.Remove(key)
		// The other keys of the identity stay denied.
		if isIdentity := position == 0; isIdentity {
			entry.validKeyPrefix = access.KeyPrefix
			t.entries.Add(0, key, entry)
		}
	}
}

// Forget ends one denial of Record, whatever its index.
func (t *DenialTable) Forget(refused Access) { t.entries.Remove(refused) }

// isRouterDeletion reports whether a is the key of a deleted router.
func (a *Access) isRouterDeletion() bool { return *a == Access{Router: a.Router} }

// renewRouterDeletions moves the deletions of routers that a recovery has kept to the first index of its epoch.
func (t *DenialTable) renewRouterDeletions(lost *wirev1.IndexRange) {
	renewed := map[Access]denialEntry{}
	for key, entry := range t.entries.All() {
		if key.isRouterDeletion() && entry.Index <= lost.After {
			entry.Index = lost.Before
			renewed[key] = entry
		}
	}
	for key, entry := range renewed {
		t.put(key, entry)
	}
}

// removeExpired keeps the deletion of a router, because without a feed its certificate opens a direct link. That
// expires only if a recovery before heardIndex may have undone it.
func (t *DenialTable) removeExpired(now clock.Instant, heardIndex uint64) {
	if now < t.nextSweepAt {
		return
	}
	t.nextSweepAt = now.Add(denialSweepInterval)
	t.latestIndex = 0
	for key, entry := range t.entries.All() {
		if now >= entry.expiresAt && (!key.isRouterDeletion() || protocol.IsInEarlierEpoch(entry.Index, heardIndex)) {
			t.entries.Remove(key)
		} else {
			t.latestIndex = max(t.latestIndex, entry.Index)
		}
	}
}

// FindDenial returns the denial that overrides an allow of access from allowedIndex: one that the router remembers, or the feed's.
func (p *Pool) FindDenial(access Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	if denial, isDenied = p.Denials.Find(access, allowedIndex); isDenied {
		return denial, true
	}
	return p.Feed.FindDenial(access, allowedIndex, nil)
}

// FindDefiniteDenial is FindDenial for something that is established, which no suspicion ends.
func (p *Pool) FindDefiniteDenial(access Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	denial, isDenied = p.FindDenial(access, allowedIndex)
	return denial, isDenied && !denial.IsSuspected
}

// recordAnnouncedDenials also saves new denials, so that a crash does not leave the router to a controller that lacks them.
func (p *Pool) recordAnnouncedDenials(now clock.Instant, index uint64, denials []*wirev1.Denial) (hasNew bool) {
	t := p.Denials
	if hasNew = t.recordSubjects(now, index, denials); hasNew && now >= t.nextSaveAt {
		t.nextSaveAt = now.Add(time.Duration(t.entries.Len()) * savePausePerDenial)
		p.requestSave()
	}
	return hasNew
}

// screenReply returns the reply to a device's login, dial or bind, or the denial that overrides it. It remembers a refusal.
// allowedIndex is 0, or the index at which another controller has allowed the request.
func (p *Pool) screenReply(now clock.Instant, request *Call, reply *wirev1.ControllerMessage, allowedIndex uint64) *wirev1.ControllerMessage {
	dial, bind := request.Request.GetDial(), request.Request.GetBind()
	if dial == nil && bind == nil && request.Request.GetLogin() == nil {
		return reply
	}
	access := Access{
		Party: Party{ids.Identity(request.Device.GetIdentityId()), token.KeyPrefix(request.Device.GetPublicKey())}, IsHost: bind != nil,
		Service: ids.Service(dial.GetServiceId()), ServiceName: cmp.Or(dial.GetService(), bind.GetService()),
	}
	switch refusal := reply.GetError(); {
	case refusal.GetReason() == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN:
		p.Denials.Record(now, Access{Party: access.Party, Router: p.Self}, Denial{Index: refusal.Index, IsRouterDenial: true})
	case apierror.Code(refusal.GetCode()) == apierror.PermissionDenied && (access.Service != 0 || access.ServiceName != ""):
		p.Denials.Record(now, access, Denial{Index: refusal.Index})
		if bind != nil {
			// An existing terminator knows its service only by ID.
			p.Denials.Record(now, Access{Party: access.Party, IsHost: true, Binding: ids.Binding(bind.Binding)}, Denial{Index: refusal.Index})
		}
	case refusal == nil && reply != nil:
		ticket := reply.GetDial().GetTicket()
		access.Router, access.Binding = p.Self, ids.Binding(bind.GetBinding())
		access.Service = ids.Service(cmp.Or(ticket.GetServiceId(), reply.GetBind().GetServiceId()))
		access.ServiceName = cmp.Or(access.ServiceName, ticket.GetServiceName())
		index := max(allowedIndex, reply.GetLogin().GetIndex(), reply.GetDial().GetIndex(), reply.GetBind().GetIndex())
		if denial, isDenied := p.FindDenial(access, index); isDenied && denial.IsSuspected && bind != nil {
			// A denial would withdraw the listener that this bind renews, and reset its streams.
			return NewErrorReply(apierror.ToProto(apierror.New(apierror.StaleReplica,
				"the controller has missed an edit that may forbid this bind: index=%d min_index=%d", index, denial.Index)))
		} else if isDenied {
			return NewErrorReply(denial.NewError())
		}
		p.Denials.Lift(access, index)
	}
	return reply
}
