package controllers

import (
	"maps"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// conflictTTL covers the wait before a refused router dials the controller again.
const conflictTTL = 2 * protocol.CloseTimeout

// IsDuplicate reports whether controllers serve another process with this router's key in place of this one.
func (p *Pool) IsDuplicate() bool { return p.isDuplicate }

// isMostlyRefused reports whether at least as many controllers answer CONFLICT as serve this process.
func (p *Pool) isMostlyRefused(now clock.Instant) bool {
	maps.DeleteFunc(p.conflictAt, func(_ ids.Controller, refusedAt clock.Instant) bool { return now.Sub(refusedAt) >= conflictTTL })
	return len(p.conflictAt) >= p.CountResponsive()
}

// recordConflict makes a process that is mostly refused leave its other controllers, so that all serve the same one.
func (p *Pool) recordConflict(now clock.Instant, sender ids.Controller) {
	if p.conflictAt[sender] = now; p.isMostlyRefused(now) {
		p.isDuplicate = true
		for _, session := range p.listResponsive() {
			p.Remove(now, session)
		}
	}
}

// recordAcceptance follows each status of a controller that is ready.
func (p *Pool) recordAcceptance(now clock.Instant, sender ids.Controller) {
	delete(p.conflictAt, sender)
	p.isDuplicate = p.isDuplicate && p.isMostlyRefused(now)
}
