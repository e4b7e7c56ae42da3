package controllers

import (
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// connectedIdentity lets a router apply a block from a controller that is too far behind to know the identity's ID.
type connectedIdentity struct {
	// name is from the identity's certificate.
	name            string
	connectionCount int
}

func (b *block) coversName(identity ids.Identity, name string) bool {
	relayed := b.relayed
	isPerson := relayed.PersonName != "" && strings.HasPrefix(name+"+", relayed.PersonName+"+")
	return !b.isReopened && uint32(identity) > relayed.LastIdentityId && (name == relayed.Name || isPerson) && !slices.Contains(b.identities, identity)
}

// AddIdentity records a device's connection until RemoveIdentity. name is not empty.
func (p *Pool) AddIdentity(now clock.Instant, identity ids.Identity, name string) {
	p.identities[identity] = connectedIdentity{name, p.identities[identity].connectionCount + 1}
	for _, pending := range p.blocks.CloneValues() {
		if pending.coversName(identity, name) {
			pending.identities = append(pending.identities, identity)
			if pending.isEnforced {
				p.denyIdentity(now, identity)
			}
		}
	}
}

// RemoveIdentity undoes one AddIdentity.
func (p *Pool) RemoveIdentity(identity ids.Identity) {
	if known := p.identities[identity]; known.connectionCount > 1 {
		p.identities[identity] = connectedIdentity{known.name, known.connectionCount - 1}
	} else {
		delete(p.identities, identity)
	}
}

// findCoveredIdentities sets the identities of a new block.
func (p *Pool) findCoveredIdentities(added *block) {
	if id := ids.Identity(added.relayed.IdentityId); id != ids.UnresolvedIdentity {
		added.identities = []ids.Identity{id}
	}
	if added.relayed.Name == "" && added.relayed.PersonName == "" {
		return
	}
	for identity, connected := range p.identities {
		if added.coversName(identity, connected.name) {
			added.identities = append(added.identities, identity)
		}
	}
	slices.Sort(added.identities)
}
