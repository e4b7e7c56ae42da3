package controllers

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The feed has no addresses and ports. A router keeps the signed statement that follows each edit of them, and adds it
// to any bind or ticket from a lesser index, until every controller that has missed the edit has lost its lease.

const (
	// maxStatementsSize bounds the sum of the statements. Past it, the oldest is dropped.
	maxStatementsSize = 1 << 20
	// statementExpiryMargin covers the part of its life for which a controller reuses a statement.
	statementExpiryMargin = 2 * time.Minute
)

// ServiceStatement is an encoded, signed wirev1.ServiceStatement. The zero value is none.
type ServiceStatement struct {
	Encoded  []byte
	Index    uint64
	service  ids.Service
	expiryMs int64
}

// FindServiceStatement returns the statement of service, if the router has one from after index.
func (p *Pool) FindServiceStatement(service ids.Service, index uint64) ServiceStatement {
	for _, held := range p.serviceStatements {
		if held.service == service && held.Index > index {
			return held
		}
	}
	return ServiceStatement{}
}

// storeServiceStatements takes those of a controller, or of an earlier start. The host verifies them.
func (p *Pool) storeServiceStatements(statements [][]byte) {
	hasChanged := false
	for _, encoded := range statements {
		signed, err := token.ParseSigned(encoded)
		content := new(wirev1.ServiceStatement)
		if err != nil || content.UnmarshalVT(signed.Content) != nil {
			continue
		}
		added := ServiceStatement{Encoded: encoded, Index: content.Index, service: ids.Service(content.ServiceId), expiryMs: content.ExpiryMs}
		if p.FindServiceStatement(added.service, added.Index-1).Encoded == nil {
			others := slices.DeleteFunc(p.serviceStatements, func(held ServiceStatement) bool { return held.service == added.service })
			p.serviceStatements, hasChanged = append(others, added), true
		}
	}
	if hasChanged {
		p.saveServiceStatements()
	}
}

func (p *Pool) removeExpiredStatements(clock.Instant) {
	count := len(p.serviceStatements)
	if count == 0 {
		return
	}
	minExpiryMs := p.ClusterTimeMs() - statementExpiryMargin.Milliseconds()
	p.serviceStatements = slices.DeleteFunc(p.serviceStatements, func(held ServiceStatement) bool { return held.expiryMs < minExpiryMs })
	if len(p.serviceStatements) != count {
		p.saveServiceStatements()
	}
}

// saveServiceStatements first enforces maxStatementsSize.
func (p *Pool) saveServiceStatements() {
	var saved [][]byte
	size := 0
	for _, held := range slices.Backward(p.serviceStatements) {
		if size += len(held.Encoded); size <= maxStatementsSize {
			saved = append(saved, held.Encoded)
		}
	}
	slices.Reverse(saved)
	p.serviceStatements = slices.Delete(p.serviceStatements, 0, len(p.serviceStatements)-len(saved))
	p.state.ServiceStatements = saved
	p.requestSave()
}
