// Package feed replicates the inputs of policy.Check from controllers to routers.
//
// Its invariant is that a Replica equals the committed state at one log index: it holds every policy,
// service and router of that state, and can bring the record of an identity from an earlier index up to it.
// Where it cannot, it says so, and then denies too much and never too little.
//
// A Log is part of each snapshot of a controller, and a Source reads pages from it. A Replica applies them.
// Nothing here does I/O or reads a clock. docs/internals/feed.md derives the rules.
package feed

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// FormatVersion is that of the feed's messages, and of a saved replica.
const FormatVersion = 1

const (
	// changeRetention outlasts the lease of every controller that lacks a change, and whatever it has issued.
	changeRetention = protocol.KeySetLifetime + time.Minute
	// maxHistorySize bounds each list of changes. A change counts as its encoded size plus changeOverhead.
	maxHistorySize = 16 << 20
	changeOverhead = 128
)
