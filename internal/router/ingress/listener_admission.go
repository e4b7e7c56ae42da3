package ingress

// listenerAdmission is what limits the new opens to a listener.
type listenerAdmission struct {
	// load is nil unless the host or a router on the way is overloaded.
	load          *listenerLoad
	congestion    congestionScore
	lastOpen      openOutcome
	minAnswerTime answerMinimum
}
