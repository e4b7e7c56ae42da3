package decision

import (
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// statementCache holds the last statement of each subject. Its values are immutable.
type statementCache struct {
	// services maps an ids.Service to a *Statement, and attributes an ids.Identity to an *attributeStatement.
	services, attributes sync.Map
}

type attributeStatement struct {
	lossIndex uint64
	// neededUntilMs is when the last token from before lossIndex has expired, or 0 before the first use. encoded is nil from then on.
	neededUntilMs int64
	signer        token.KeyID
	encoded       []byte
}

// isReusable reports whether s, which may be nil, is nearly as good as a new statement.
func (s *Statement) isReusable(state *State, service *apiv1.Service, signer token.KeyID) bool {
	if s == nil || s.service != service || s.signer != signer {
		return false
	}
	deadlineMs := state.ServeDeadlineMs()
	gainMs := deadlineMs - s.ExpiryMs
	return gainMs >= 0 && gainMs <= max(0, deadlineMs-state.Status.ClusterTime.UnixMilli())/statementReuseDivisor
}

// SignService returns the statement of the addresses and ports of service.
func (a *Authority) SignService(state *State, service *apiv1.Service) (*Statement, error) {
	signer, err := a.readSigner(state.Snapshot)
	if err != nil {
		return nil, err
	}
	cached, _ := a.statements.services.Load(ids.Service(service.Id))
	if statement, _ := cached.(*Statement); statement.isReusable(state, service, signer.key.ID) {
		return statement, nil
	}
	statement := &Statement{ExpiryMs: state.ServeDeadlineMs(), service: service, signer: signer.key.ID}
	statement.Encoded = token.Encode(token.SignServiceStatement(signer.key, a.clusterID, &wirev1.ServiceStatement{
		ServiceId: service.Id, Index: state.Snapshot.Index(), ExpiryMs: statement.ExpiryMs, Addresses: service.Addresses, Ports: service.Ports,
	}))
	a.statements.services.Store(ids.Service(service.Id), statement)
	return statement, nil
}

// signAttributes returns nil unless a valid token may hold an attribute that the identity has lost.
func (a *Authority) signAttributes(state *State, id ids.Identity) []byte {
	var next attributeStatement
	if cached, isCached := a.statements.attributes.Load(id); isCached {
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
	case next.signer != signer.key.ID:
		next.signer = signer.key.ID
		next.encoded = token.Encode(token.SignAttributeStatement(signer.key, a.clusterID, &wirev1.AttributeStatement{
			IdentityId: uint32(id), Index: lossIndex, Attributes: identity.Attributes,
		}))
	}
	a.statements.attributes.Store(id, &next)
	return next.encoded
}

// recordUnlistedLoss compares a verified token with its identity, because a store that was loaded from a snapshot lists no earlier loss.
func (a *Authority) recordUnlistedLoss(state *State, identity *store.Identity, session *token.Session) {
	isLost := func(attribute string) bool { return !slices.Contains(identity.Attributes, attribute) }
	index := state.Snapshot.Index()
	if session.Index < index && state.Snapshot.AttributeLossIndex(identity.ID) <= session.Index && slices.ContainsFunc(session.Attributes, isLost) {
		a.statements.attributes.Store(identity.ID, &attributeStatement{lossIndex: index})
	}
}

// CollectAttributeStatements returns RevalidateReply.AttributeStatements.
func (a *Authority) CollectAttributeStatements(state *State, accesses []*wirev1.Access) (statements map[uint32][]byte) {
	for _, access := range accesses {
		if statement := a.signAttributes(state, ids.Identity(access.IdentityId)); statement != nil {
			if statements == nil {
				statements = map[uint32][]byte{}
			}
			statements[access.IdentityId] = statement
		}
	}
	return statements
}
