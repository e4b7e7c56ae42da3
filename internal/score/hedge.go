package score

const (
	// attemptsPerHedge keeps hedges at 4% of the attempts, however late those are.
	attemptsPerHedge = 25
	// hedgeBurst lets a node that makes few attempts hedge its first late ones.
	hedgeBurst = 4
)

// HedgeBudget bounds second attempts by a share of first ones. The zero value allows a burst.
type HedgeBudget struct {
	// debt is the number of attempts that must precede a full budget.
	debt int
}

// RecordAttempt earns part of a hedge.
func (b *HedgeBudget) RecordAttempt() { b.debt = max(b.debt-1, 0) }

// TryHedge spends one hedge, and reports whether the budget had it.
func (b *HedgeBudget) TryHedge() bool {
	if b.debt > (hedgeBurst-1)*attemptsPerHedge {
		return false
	}
	b.debt += attemptsPerHedge
	return true
}
