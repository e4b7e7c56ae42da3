package session

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// view caches the identity's access at one log index, and keeps it current while anybody watches.
// Invariant: held changes only to a complete list with no lesser index, so a missing page or delta takes nothing from it.
type view struct {
	// held is nil before the first complete answer.
	held *ServiceList
	// signed is nil, or the last complete list from signed pages. partial is nil unless signed pages have followed it.
	signed, partial *ServiceList
	// announcedIndex is the greatest index at which a router said that some view changed.
	announcedIndex uint64
	// linearizableCount counts the calls of LookupLinearizable that wait.
	linearizableCount int
	retry             reconcile.Retry
	waiting           reconcile.WaitList
	watchers          []*func(*ServiceList)
}

// Lookup ends with a list that a controller has confirmed since now, or with
// the cached one if every reachable controller is behind it.
func (s *Session) Lookup(now clock.Instant, done func(*ServiceList, error)) reconcile.Cancel {
	explain := func(cause error) error { return s.ExplainCancellation(cause, s.view.retry.Err) }
	return s.view.waiting.Add(s.Loop, now, explain, func(err error) { done(s.view.held, err) })
}

// LookupLinearizable is Lookup for a list that, with quorum, has every write which was acknowledged before now.
func (s *Session) LookupLinearizable(now clock.Instant, done func(*ServiceList, error)) reconcile.Cancel {
	s.view.linearizableCount++
	return s.Lookup(now, func(list *ServiceList, err error) {
		s.view.linearizableCount--
		done(list, err)
	})
}

// Watch calls notify with the list, and again whenever its content changes or gains a statement, until stop is called.
func (s *Session) Watch(now clock.Instant, notify func(*ServiceList)) (stop func()) {
	v := &s.view
	v.watchers = append(v.watchers, &notify)
	if v.held != nil {
		notify(v.held)
	}
	s.Run(now)
	return func() {
		v.watchers = slices.DeleteFunc(v.watchers, func(other *func(*ServiceList)) bool { return other == &notify })
	}
}

// HasWatcher reports whether a call of Watch has not been stopped.
func (s *Session) HasWatcher() bool { return len(s.view.watchers) > 0 }

// isAwaited reports whether a caller waits for a lookup, or a watcher has nothing yet.
func (v *view) isAwaited() bool {
	return len(v.waiting) > 0 || (len(v.watchers) > 0 && v.held == nil)
}

func (v *view) reconcile(s *Session, now clock.Instant) {
	ingress := s.selector.Ingress()
	held := cmp.Or(v.held, noServices)
	isOutdated := len(v.watchers) > 0 && v.announcedIndex > held.Index
	isForeground := v.isAwaited()
	if ingress == nil || (!isForeground && !isOutdated) || !s.HasToken() || !v.retry.IsDue(s.Loop, now, isForeground) {
		return
	}
	base := cmp.Or(v.partial, v.signed, noServices)
	if base.hasRevokedSigner(s.endpoint.Trust()) {
		base = noServices
	}
	serial := s.serial
	covered, requestedAt := slices.Clone(v.waiting), now
	lookup := &wirev1.LookupRequest{Token: s.token, MinIndex: max(held.Index, base.Index), Digest: held.digest, Position: base.position}
	lookup.Linearizable = v.linearizableCount > 0
	if !isForeground {
		lookup.MinIndex = max(lookup.MinIndex, v.announcedIndex)
	}
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: lookup}}
	ingress.SendRequest(now, &v.retry, outgoing, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		var isComplete bool
		if err == nil {
			isComplete, err = v.store(s, reply.GetLookup(), held, base)
		}
		if index := reply.GetLookup().GetIndex(); err == nil && index < lookup.MinIndex {
			err = apierror.New(apierror.StaleReplica, "the view has index=%d, expected at least %d", index, lookup.MinIndex)
		}
		v.retry.Record(s.Loop, now, err)
		isStale := errors.Is(err, apierror.StaleReplica)
		if isStale {
			// The controllers that sent its pages may be gone, and the others are behind them.
			v.partial = nil
		}
		switch {
		case s.RenewToken(now, &v.retry, serial, err):
		case err == nil && !isComplete:
		case err == nil || (isStale && held != noServices):
			v.waiting.SucceedCovered(covered)
		default:
			v.waiting.Fail(now, requestedAt, err)
			if isForeground {
				ingress.RequireController(now, err)
			}
		}
	})
}

// store applies the reply to a request that had the digest of held and the position of base, unless the cache is newer.
// isComplete is false if more pages follow.
func (v *view) store(s *Session, reply *wirev1.LookupReply, held, base *ServiceList) (isComplete bool, err error) {
	var list *ServiceList
	if len(reply.GetPage()) > 0 {
		list, err = applyPage(s, reply, base)
	} else {
		list, err = decodeWholeView(s, reply, held)
	}
	switch {
	case err != nil:
		return false, err
	case v.held != nil && list.Index < v.held.Index:
	case list.isComplete():
		v.publish(s, list)
	default:
		v.partial = list
	}
	return list.isComplete(), nil
}

func (v *view) publish(s *Session, list *ServiceList) {
	previous := v.held
	v.held = list
	if list.Statement != nil {
		v.partial = nil
	}
	if list.signers != nil {
		v.signed = list
	}
	s.identity.ObserveIndex(list.Index)
	if previous != nil && (list.Statement == nil || previous.Statement != nil) && list.hasEqualServices(previous) {
		return
	}
	for _, notify := range v.watchers {
		(*notify)(list)
	}
}
