package decision

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// statementReuseDivisor reuses a statement until a new one would add this fraction to its life.
const statementReuseDivisor = 20

// Statement is an encoded, signed wirev1.ListenerStatement or wirev1.ServiceStatement. It is immutable.
type Statement struct {
	Encoded  []byte
	ExpiryMs int64
	// service and signer are the inputs that a later snapshot may change.
	service *apiv1.Service
	signer  token.KeyID
	// epochStartIndex keeps a statement from the next cluster epoch, in which it would not override one from an index that was lost.
	epochStartIndex uint64
}

type attributeStatement struct {
	lossIndex uint64
	// neededUntilMs is when the last token from before lossIndex has expired, or 0 before the first use. encoded is nil from then on.
	neededUntilMs int64
	// signer and attributes are the inputs of encoded that a later snapshot may change.
	signer     token.KeyID
	attributes []string
	encoded    []byte
}

// renewStatement returns last if that is nearly as good as a new statement, and otherwise the result of sign. last may be nil.
func (a *Authority) renewStatement(state *State, last *Statement, service *apiv1.Service, sign func(key token.SigningKey, expiryMs int64) []byte) (*Statement, error) {
	signer, err := a.readSigner(state.Snapshot)
	if err != nil {
		return nil, err
	}
	deadlineMs := state.ServeDeadlineMs()
	maxGainMs := max(0, deadlineMs-state.Status.ClusterTime.UnixMilli()) / statementReuseDivisor
	epochStartIndex := state.Snapshot.EpochStartIndex()
	hasSameInputs := last != nil && last.service == service && last.signer == signer.key.ID && last.epochStartIndex == epochStartIndex
	if hasSameInputs && last.ExpiryMs <= deadlineMs && deadlineMs-last.ExpiryMs <= maxGainMs {
		return last, nil
	}
	return &Statement{Encoded: sign(signer.key, deadlineMs), ExpiryMs: deadlineMs, service: service, signer: signer.key.ID, epochStartIndex: epochStartIndex}, nil
}

// SignService returns the statement of the addresses and ports of service.
func (a *Authority) SignService(state *State, service *apiv1.Service) (*Statement, error) {
	cached, _ := a.serviceStatements.Load(service.Id)
	last, _ := cached.(*Statement)
	statement, err := a.renewStatement(state, last, service, func(key token.SigningKey, expiryMs int64) []byte {
		return token.Encode(token.SignServiceStatement(key, a.clusterID, &wirev1.ServiceStatement{
			ServiceId: service.Id, Index: state.Snapshot.Index(), ExpiryMs: expiryMs, Addresses: service.Addresses, Ports: service.Ports,
			ResumeTimeoutMs: service.ResumeTimeoutMs,
		}))
	})
	if statement != last {
		a.serviceStatements.Store(service.Id, statement)
	}
	return statement, err
}

// signAttributes returns nil unless a valid token may hold an attribute that the identity has lost.
func (a *Authority) signAttributes(state *State, id ids.Identity) []byte {
	var next attributeStatement
	if cached, isCached := a.attributeStatements.Load(id); isCached {
		next = *cached.(*attributeStatement)
	}
	lossIndex := max(state.Snapshot.AttributeLossIndex(id), next.lossIndex)
	if lossIndex == 0 || lossIndex > state.Snapshot.Index() {
		return nil
	}
	identity, exists := state.Snapshot.Identity(id)
	signer, err := a.readSigner(state.Snapshot)
	if !exists || err != nil || state.Status.ClusterTime.IsZero() {
		return nil
	}
	nowMs := state.Status.ClusterTime.UnixMilli()
	if next.lossIndex != lossIndex || next.neededUntilMs == 0 {
		next = attributeStatement{lossIndex: lossIndex, neededUntilMs: nowMs + protocol.KeySetLifetime.Milliseconds()}
	}
	switch {
	case nowMs >= next.neededUntilMs:
		next.encoded = nil
	case next.signer != signer.key.ID || !slices.Equal(next.attributes, identity.Attributes):
		next.signer, next.attributes = signer.key.ID, identity.Attributes
		next.encoded = a.encodeAttributes(state, signer.key, &identity, lossIndex)
	}
	a.attributeStatements.Store(id, &next)
	return next.encoded
}

func (a *Authority) encodeAttributes(state *State, key token.SigningKey, identity *store.Identity, index uint64) []byte {
	return token.Encode(token.SignAttributeStatement(key, a.clusterID, &wirev1.AttributeStatement{
		IdentityId: uint32(identity.ID), Index: index, Attributes: identity.Attributes,
		StateIndex: state.Snapshot.Index(), CurrentAtMs: state.computeCurrentAtMs(),
	}))
}

// computeCurrentAtMs returns the last cluster time at which the state was current, or 0 if that is unknown.
func (s *State) computeCurrentAtMs() int64 {
	switch status := s.Status; {
	case !status.AgeKnown:
		return 0
	case status.Quorum:
		return status.ClusterTime.UnixMilli()
	default:
		return status.ClusterTime.Add(-status.Age).UnixMilli()
	}
}

// RouterHistory tells which edits a router may have missed.
type RouterHistory struct {
	// HeardIndex is the index up to which it had heard of changes, and ConnectedIndex the controller's when it connected.
	HeardIndex, ConnectedIndex uint64
}

// SignMissedAttributes returns the identity's statement if the router may have missed the loss of an attribute, and otherwise nil.
// A stream outlasts its token, so that has no time limit. The router holds an allow from allowedIndex.
func (a *Authority) SignMissedAttributes(state *State, id ids.Identity, router RouterHistory, allowedIndex uint64) []byte {
	lossIndex := state.Snapshot.AttributeLossIndex(id)
	if wasMissed := router.HeardIndex < lossIndex && lossIndex <= router.ConnectedIndex; !wasMissed {
		// A store that was loaded from a snapshot lists no earlier loss.
		if lossIndex = state.Snapshot.UnlistedLossIndex(); allowedIndex == 0 || max(router.HeardIndex, allowedIndex) >= lossIndex {
			return nil
		}
	}
	if router.HeardIndex == 0 {
		return nil
	}
	return a.signLoss(state, id, lossIndex)
}

// SignLostAttributes returns the identity's statement if it may ever have lost an attribute, and otherwise nil.
// A new cluster epoch may have undone a gain.
func (a *Authority) SignLostAttributes(state *State, id ids.Identity) []byte {
	return a.signLoss(state, id, max(state.Snapshot.AttributeLossIndex(id), state.Snapshot.UnlistedLossIndex(), state.Snapshot.EpochStartIndex()))
}

func (a *Authority) signLoss(state *State, id ids.Identity, lossIndex uint64) []byte {
	identity, exists := state.Snapshot.Identity(id)
	signer, err := a.readSigner(state.Snapshot)
	if lossIndex == 0 || !exists || err != nil {
		return nil
	}
	return a.encodeAttributes(state, signer.key, &identity, lossIndex)
}

// recordUnlistedLoss compares a verified token with its identity, because a store that was loaded from a snapshot lists no earlier loss.
func (a *Authority) recordUnlistedLoss(state *State, identity *store.Identity, session *token.Session) {
	isLost := func(attribute string) bool { return !slices.Contains(identity.Attributes, attribute) }
	index := state.Snapshot.Index()
	if session.Index < index && state.Snapshot.AttributeLossIndex(identity.ID) <= session.Index && slices.ContainsFunc(session.Attributes, isLost) {
		a.attributeStatements.Store(identity.ID, &attributeStatement{lossIndex: index})
	}
}

// PruneStatements drops the statements of the services and identities that snapshot has deleted.
// It keeps an ID that snapshot has not assigned yet, which a concurrent decision may have stored.
func (a *Authority) PruneStatements(snapshot *store.Snapshot) {
	for key := range a.serviceStatements.Range {
		if id := key.(uint32); id <= snapshot.LastID(apiv1.Kind_KIND_SERVICE) && snapshot.Service(ids.Service(id)) == nil {
			a.serviceStatements.Delete(key)
		}
	}
	for key := range a.attributeStatements.Range {
		if id := uint32(key.(ids.Identity)); id <= snapshot.LastID(apiv1.Kind_KIND_IDENTITY) && snapshot.FindName(apiv1.Kind_KIND_IDENTITY, id) == "" {
			a.attributeStatements.Delete(key)
		}
	}
}
