package controllers

import "github.com/wirrin-logistics/holdfast/internal/ids"

// AllowsDirectLink reports whether peer, which has proved publicKey, may have a direct link to this router. The feed
// must list that key. Only while a controller without a feed is ahead of the replica, and so may have enrolled
// peer, does the certificate of a router that is not known to be deleted suffice.
func (p *Pool) AllowsDirectLink(peer ids.Router, publicKey []byte) bool {
	listedIndex := p.Feed.Index()
	if listedIndex == 0 || listedIndex < p.Feed.unreplicatedIndex {
		listedIndex = 0
	} else if !p.Feed.AllowsDirectLink(peer, publicKey) {
		return false
	}
	_, isDeleted := p.Denials.Find(Access{Router: peer}, listedIndex)
	return !isDeleted
}
