package controllers

import "slices"

// Opinions holds the controllers that have answered one question about listeners. The zero value has none.
// An answer depends on which routers a controller hears, so only one that hears others can add to it.
type Opinions []opinionSource

type opinionSource struct {
	session     *Session
	heardDigest uint64
	// informedIndex is the last revocation that an earlier answer to the question knew of, or 0.
	informedIndex uint64
}

func (o *Opinions) add(session *Session) {
	*o = append(*o, opinionSource{session: session, heardDigest: session.status.GetHeardDigest()})
}

// FindPermissionIndex returns the index up to which the answers cover every revocation. The last is from answerIndex.
func (o *Opinions) FindPermissionIndex(answerIndex uint64) uint64 {
	if len(*o) == 0 {
		return answerIndex
	}
	return max(answerIndex, (*o)[len(*o)-1].informedIndex)
}

// covers reports whether candidate would only repeat an answer.
func (o *Opinions) covers(candidate *Session) bool {
	return slices.ContainsFunc(*o, func(source opinionSource) bool {
		return source.session == candidate || source.heardDigest == candidate.status.GetHeardDigest()
	})
}

// HasOtherOpinion reports whether a controller that answers promptly may know of listeners that those of asked do not.
func (p *Pool) HasOtherOpinion(asked *Opinions) bool {
	return p.hasResponsive(func(other *Session) bool { return other.status.CanDial && !other.isOverdue() && !asked.covers(other) })
}
