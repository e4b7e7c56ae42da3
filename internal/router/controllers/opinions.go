package controllers

import "slices"

// Opinions holds the controllers that have answered one question about listeners. The zero value has none.
// An answer depends on which routers a controller hears, so only one that hears others can add to it.
type Opinions []opinionSource

type opinionSource struct {
	session                  *Session
	heardDigest, routeDigest uint64
	// informedIndex is the last revocation that an earlier answer to the question knew of, or 0.
	informedIndex uint64
}

func (o *Opinions) add(session *Session) {
	*o = append(*o, newOpinionSource(session, 0))
}

func newOpinionSource(session *Session, informedIndex uint64) opinionSource {
	return opinionSource{session, session.status.GetHeardDigest(), session.status.GetRouteDigest(), informedIndex}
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

// hasOtherRouteOpinion is HasOtherOpinion for this router's own tickets and routes, which no other ingress affects.
// A controller of v0.4.1 has no route digest.
func (p *Pool) hasOtherRouteOpinion(asked *Opinions) bool {
	return p.hasResponsive(func(other *Session) bool {
		hasSameRoutes := func(source opinionSource) bool {
			return source.routeDigest != 0 && source.routeDigest == other.status.RouteDigest
		}
		return asked.mayExtend(other) && !slices.ContainsFunc(*asked, hasSameRoutes)
	})
}

func (o *Opinions) mayExtend(candidate *Session) bool {
	return candidate.status.CanDial && !candidate.isOverdue() && !o.covers(candidate)
}

// HasOtherOpinion reports whether a controller that answers promptly may know of listeners that those of asked do not.
func (p *Pool) HasOtherOpinion(asked *Opinions) bool {
	return p.hasResponsive(asked.mayExtend)
}
