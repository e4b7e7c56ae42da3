package intercept

import (
	"net/netip"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

// claim is an assignment with the sender of its datagram.
type claim struct {
	assignment
	sender announcementSender
}

type claimKey struct {
	ip         netip.Addr
	identityID uint32
}

// claimTable holds the last name that each identity has announced for each address. It is not safe for concurrent use.
//
// Nothing says which identities are gateways, so no claim replaces another identity's, and an address means a name only while all of its claims agree.
type claimTable struct {
	// claims charges each entry to its identity.
	claims      *fairtable.Table[uint32, claimKey, claim]
	identityIDs map[netip.Addr][]uint32
	// lastAddresses holds the address of each name's last claim.
	lastAddresses map[string]netip.Addr
}

func newClaimTable(limit int) claimTable {
	return claimTable{fairtable.New[uint32, claimKey, claim](limit), map[netip.Addr][]uint32{}, map[string]netip.Addr{}}
}

func (c claimTable) addClaim(added claim) {
	key := claimKey{added.ip, added.sender.identityID}
	if replaced, found := c.claims.Get(key); found {
		c.removeFromIndexes(replaced)
	}
	c.identityIDs[added.ip], c.lastAddresses[added.name] = append(c.identityIDs[added.ip], key.identityID), added.ip
	if evicted, didEvict := c.claims.Add(key.identityID, key, added); didEvict {
		c.removeFromIndexes(evicted)
	}
}

// evictClaim removes the oldest claim of the identity that has the most, and returns its address. The table must not be empty.
func (c claimTable) evictClaim() netip.Addr {
	evicted, _ := c.claims.Evict()
	c.removeFromIndexes(evicted)
	return evicted.ip
}

func (c claimTable) removeFromIndexes(removed claim) {
	c.identityIDs[removed.ip] = slices.DeleteFunc(c.identityIDs[removed.ip], func(id uint32) bool { return id == removed.sender.identityID })
	if !c.isClaimed(removed.ip) {
		delete(c.identityIDs, removed.ip)
	}
	if c.lastAddresses[removed.name] == removed.ip {
		delete(c.lastAddresses, removed.name)
	}
}

func (c claimTable) isClaimed(ip netip.Addr) bool { return len(c.identityIDs[ip]) > 0 }

// findAgreedClaim returns the zero value if ip has no claim, or claims for different names.
func (c claimTable) findAgreedClaim(ip netip.Addr) (agreed claim) {
	for index, identityID := range c.identityIDs[ip] {
		if current, _ := c.claims.Get(claimKey{ip, identityID}); index == 0 {
			agreed = current
		} else if current.name != agreed.name {
			return claim{}
		}
	}
	return agreed
}
