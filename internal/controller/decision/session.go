package decision

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/token"
)

// clockSkewAllowance is how far an issuer's cluster time may be ahead of this controller's.
const clockSkewAllowance = 2 * time.Second

func digestSession(identity *store.Identity, encoded string) sessionDigest {
	input := binary.BigEndian.AppendUint32(make([]byte, 0, 768), uint32(identity.ID))
	digest := sha256.Sum256(append(append(input, identity.PublicKey[:]...), encoded...))
	return sessionDigest(digest[:])
}

// verifySession returns the expiry of a token that is bound to identity's
// current key. A cached token stays valid only while its signing key is committed.
func (a *Authority) verifySession(state *State, identity *store.Identity, encoded string) (time.Time, error) {
	digest := digestSession(identity, encoded)
	cached, found := a.sessions.get(identity.ID, digest)
	if !found || token.KeyPrefix(state.Snapshot.SigningKey(cached.signer.Controller, cached.signer.Key)) != cached.signerPrefix {
		session, err := token.VerifySession(encoded, a.clusterID, func(key token.KeyID) ed25519.PublicKey {
			return state.Snapshot.SigningKey(key.Controller, key.Key)
		})
		if coded, ok := errors.AsType[*apierror.Error](err); ok {
			return time.Time{}, coded.WithIndex(state.Snapshot.Index())
		}
		if err != nil || session.IdentityID != identity.ID || !identity.HasKey(session.PublicKey) {
			return time.Time{}, state.NewError(apierror.Unauthenticated, "the session token is not bound to the key of identity %q", identity.Name)
		}
		cached = a.cacheSession(state, digest, &session)
	}
	expiry := time.Unix(cached.expirySeconds, 0)
	maxLifetime := min(state.Limits().SessionTTL+clockSkewAllowance, token.MaxSessionLifetime)
	return expiry, token.CheckExpiry(expiry, state.Status.ClusterTime, maxLifetime)
}

func (a *Authority) cacheSession(state *State, digest sessionDigest, session *token.Session) cachedSession {
	cached := cachedSession{
		digest:        digest,
		expirySeconds: session.ExpiresAt.Unix(),
		signerPrefix:  token.KeyPrefix(state.Snapshot.SigningKey(session.KeyID.Controller, session.KeyID.Key)),
		signer:        session.KeyID,
	}
	a.sessions.put(session.IdentityID, cached, state.Status.ClusterTime.Unix())
	return cached
}

// CachedTokenCount returns the number of identities with a verified token in memory, expired ones included.
func (a *Authority) CachedTokenCount() int { return a.sessions.countIdentities() }
