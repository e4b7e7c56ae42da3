package consensus

// KeyRevocations yields a request whenever earlier tokens could outlive their lifetime. The node is not ready until the receiver
// has committed a revocation of every signing key, and has passed the latest request to ConfirmKeyRevocation.
func (n *Node) KeyRevocations() <-chan uint64 { return n.keyRevocations }

// ConfirmKeyRevocation ends a request from KeyRevocations.
func (n *Node) ConfirmKeyRevocation(request uint64) {
	n.enqueue(func() { n.core.HandleKeysRevoked(request) })
}

// requestKeyRevocation never blocks, because the loop is the only sender.
func (n *Node) requestKeyRevocation(request uint64) {
	select {
	case <-n.keyRevocations:
	default:
	}
	n.keyRevocations <- request
}
