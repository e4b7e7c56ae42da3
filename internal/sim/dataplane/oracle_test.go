package dataplane

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// invariantCommitted: a router opens only what one committed state allows, and not from before the last that it has heard of.
const invariantCommitted invariant = "committed state"

// side is one end of a circuit. router is nil if it is not part of the question.
type side struct {
	action  apiv1.Action
	holder  *device
	service string
	router  *router
}

func (s side) String() string {
	text := fmt.Sprint(permission{s.action, s.holder, s.service})
	if s.router != nil {
		text += " through " + s.router.name
	}
	return text
}

func (c *circuitRecord) listSides() []side {
	return []side{{apiv1.Action_ACTION_DIAL, c.client, c.host.service, c.ingress}, {apiv1.Action_ACTION_BIND, c.host, c.host.service, c.egress}}
}

// committedState is a state that some controller has applied. It judges from the objects as an
// administrator wrote them, and shares no code with policy.Check.
type committedState struct {
	*store.Snapshot
	// previous and command tell the states of diverged histories apart.
	previous *committedState
	command  string
	// currentAt is the last time at which a controller with this state renewed its lease.
	currentAt clock.Instant
	answers   map[side]bool
}

func isSelected(selector *apiv1.Selector, name string, attributes []string) bool {
	has := func(attribute string) bool { return slices.Contains(attributes, attribute) }
	lacks := func(attribute string) bool { return !has(attribute) }
	hasAll := len(selector.GetAllOf()) > 0 && !slices.ContainsFunc(selector.GetAllOf(), lacks)
	return selector.GetAll() || hasAll || slices.Contains(selector.GetNames(), name) || slices.ContainsFunc(selector.GetAnyOf(), has)
}

func (s *committedState) allows(asked side) bool {
	if _, isKnown := s.answers[asked]; !isKnown {
		s.answers[asked] = s.evaluate(asked)
	}
	return s.answers[asked]
}

func (s *committedState) evaluate(asked side) bool {
	identity, service := s.Get(apiv1.Kind_KIND_IDENTITY, asked.holder.name).GetIdentity(), s.ServiceByName(asked.service)
	if service == nil || identity.GetBlocked() || !slices.Equal(identity.GetPublicKey(), asked.holder.credentials.PublicKey()) {
		return false
	}
	isServiceAllowed, isRouterAllowed := false, asked.router == nil
	policies, _ := s.List(apiv1.Kind_KIND_POLICY, store.ListOptions{})
	for _, object := range policies {
		switch rule := object.GetPolicy(); {
		case !isSelected(rule.Identities, identity.Name, identity.Attributes):
		case rule.Action == asked.action:
			isServiceAllowed = isServiceAllowed || isSelected(rule.Services, service.Name, service.Attributes)
		case rule.Action == apiv1.Action_ACTION_USE_ROUTER && asked.router != nil:
			used := s.RouterByName(asked.router.name)
			isRouterAllowed = isRouterAllowed || used != nil && isSelected(rule.Routers, used.Name, used.Attributes)
		}
	}
	return isServiceAllowed && isRouterAllowed
}

// oracle knows every committed state, also those of histories that a recovery has discarded.
type oracle struct {
	states []*committedState
	// hasHistoryGap says that a controller has lost its history of changes, so that a router may lack the record of an identity.
	hasHistoryGap bool
	// isDiverged says that two states have had one index.
	isDiverged bool
}

// recordState returns the state that follows previous and entry. previous may be nil.
func (o *oracle) recordState(previous *committedState, entry logEntry, snapshot *store.Snapshot) *committedState {
	for _, known := range o.listStates(entry.index) {
		if entry.command == nil || known.previous == previous && known.command == string(entry.command) {
			return known
		}
		o.isDiverged = true
	}
	o.hasHistoryGap = o.hasHistoryGap || entry.command == nil
	o.states = append(o.states, &committedState{Snapshot: snapshot, previous: previous, command: string(entry.command), answers: map[side]bool{}})
	return o.states[len(o.states)-1]
}

func (o *oracle) listStates(index uint64) (listed []*committedState) {
	for _, state := range o.states {
		if state.Index() == index {
			listed = append(listed, state)
		}
	}
	return listed
}

// hasAllowingState reports whether one of the states that isCandidate selects allows all of sides.
func (o *oracle) hasAllowingState(isCandidate func(*committedState) bool, sides ...side) bool {
	for _, state := range slices.Backward(o.states) {
		if isCandidate(state) && !slices.ContainsFunc(sides, func(asked side) bool { return !state.allows(asked) }) {
			return true
		}
	}
	return false
}

// isWithinLease reports whether state may still authorize a circuit.
func (w *world) isWithinLease(state *committedState) bool {
	return w.now.Sub(state.currentAt) <= 2*w.limit
}

// checkCommitted fails unless a committed state within the lease allows each end of circuit.
func (r *router) checkCommitted(circuit *circuitRecord, action string) {
	for _, asked := range circuit.listSides() {
		if !r.oracle.hasAllowingState(r.isWithinLease, asked) {
			r.fail(invariantCommitted, "%s %s, although no committed state within the lease allows %v", r.name, action, asked)
		}
	}
	r.counts["opens that the oracle has judged"]++
}

// checkHeardStates fails if the ingress opens circuit by a state from before the last that it has heard of.
func (r *router) checkHeardStates(circuit *circuitRecord) {
	heardIndex := max(r.records.heardIndex, r.node.Pool.Feed.Index())
	isHeardOrLater := func(state *committedState) bool { return state.Index() >= heardIndex }
	for _, asked := range circuit.listSides() {
		isExplained := r.oracle.isDiverged || r.oracle.hasHistoryGap && r.lacksRecord(asked)
		if !r.oracle.hasAllowingState(isHeardOrLater, asked) && !isExplained {
			r.fail(invariantCommitted, "%s opens a circuit, although no state from index=%d on allows %v", r.name, heardIndex, asked)
		}
	}
}
