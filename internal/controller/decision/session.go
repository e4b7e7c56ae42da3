package decision

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// digestSession includes the version of the signing keys, so that a token is verified again after any change to them.
func digestSession(state *State, identity *store.Identity, tokenHash [sha256.Size]byte) sessionDigest {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 128), state.Snapshot.KeySetVersion())
	digest := sha256.Sum256(append(append(input, identity.PublicKey[:]...), tokenHash[:]...))
	return sessionDigest(digest[:])
}

// hashServices summarizes the part of serviceIDs that a token lists. A collision only withholds a grant.
func hashServices[ID ~uint32](serviceIDs []ID) (hash uint64) {
	for _, id := range serviceIDs[:min(len(serviceIDs), token.MaxListedServices)] {
		hash += protocol.HashCircuit(uint64(id))
	}
	return hash
}

// verifySession checks that a token is valid and bound to identity's current key.
func (a *Authority) verifySession(state *State, identity *store.Identity, encoded string) (cachedSession, error) {
	digest := digestSession(state, identity, token.HashSession(encoded))
	cached, found := a.sessions.get(identity.ID, digest)
	if !found {
		session, err := token.VerifySession(encoded, a.clusterID, state.resolveKey)
		if err != nil {
			return cachedSession{}, state.AddIndex(err)
		}
		if session.IdentityID != identity.ID || !identity.HasKey(session.PublicKey) {
			return cachedSession{}, state.NewError(apierror.Unauthenticated, "the session token is not bound to the key of identity %q", identity.Name)
		}
		a.recordUnlistedLoss(state, identity, &session)
		cached = newCachedSession(digest, &session, hashServices(session.ServiceIDs))
		a.sessions.put(identity.ID, cached, state.Status.ClusterTime.Unix())
	}
	return cached, state.checkExpiry(cached)
}

func (s *State) checkExpiry(session cachedSession) error {
	maxLifetime := token.ComputeMaxLifetime(s.Limits().SessionTTL)
	return s.AddIndex(token.CheckSessionTime(time.Unix(int64(session.issuedAtSeconds), 0), time.UnixMilli(session.expiryMs()), s.Status.ClusterTime, maxLifetime))
}

// hasValidSession reports whether verifySession has accepted the token with tokenHash, and still would.
func (a *Authority) hasValidSession(state *State, identity *store.Identity, tokenHash []byte) bool {
	if len(tokenHash) != sha256.Size {
		return false
	}
	cached, found := a.sessions.get(identity.ID, digestSession(state, identity, [sha256.Size]byte(tokenHash)))
	return found && state.checkExpiry(cached) == nil
}

// describeParty returns the Party of a request for which only staff need a token, and the expiry of
// their session, or 0.
func (a *Authority) describeParty(state *State, identity *store.Identity, encoded string) (party Party, expiryMs int64) {
	party = NewParty(identity)
	if identity.Staff != nil {
		session, err := a.verifySession(state, identity, encoded)
		if party.SessionExpired = err != nil; err == nil {
			expiryMs = session.expiryMs()
		}
	}
	return party, expiryMs
}

func (s *State) resolveKey(key token.KeyID) ed25519.PublicKey {
	return s.Snapshot.SigningKey(key.Controller, key.Key)
}

func (s *cachedSession) expiryMs() int64 { return time.Unix(int64(s.expirySeconds), 0).UnixMilli() }

// CachedTokenCount returns the number of identities with a verified token in memory, expired ones included.
func (a *Authority) CachedTokenCount() int { return a.sessions.countIdentities() }
