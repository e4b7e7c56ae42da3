package session

import (
	"bytes"
	"errors"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// view caches the identity's access at one log index, and keeps it current while anybody watches.
type view struct {
	// held is immutable, and nil before the first answer. Its View is an encoded wirev1.ServiceView, and its Statement
	// is valid or empty.
	held *wirev1.LookupReply
	// announcedIndex is the greatest index at which a router said that some view changed.
	announcedIndex uint64
	retry          reconcile.Retry
	waiting        reconcile.WaitList
	watchers       []*func(*wirev1.LookupReply)
	// refusal is set while the view is too large to be sent. That lasts until it changes after refusedIndex.
	refusal      error
	refusedIndex uint64
}

// Lookup ends with a view that a controller has confirmed since now, or with
// the cached one if every reachable controller is behind it.
func (s *Session) Lookup(now clock.Instant, done func(*wirev1.LookupReply, error)) reconcile.Cancel {
	explain := func(cause error) error { return s.ExplainCancellation(cause, s.view.retry.Err) }
	return s.view.waiting.Add(s.Loop, now, explain, func(err error) { done(s.view.held, err) })
}

// Watch calls notify with the view, and again whenever its content changes or gains a statement, until stop is called.
func (s *Session) Watch(now clock.Instant, notify func(*wirev1.LookupReply)) (stop func()) {
	v := &s.view
	v.watchers = append(v.watchers, &notify)
	if v.held != nil {
		notify(v.held)
	}
	s.Run(now)
	return func() {
		v.watchers = slices.DeleteFunc(v.watchers, func(other *func(*wirev1.LookupReply)) bool { return other == &notify })
	}
}

// setRefusal logs the beginning and the end of a refusal, of which watchers learn nothing else.
func (v *view) setRefusal(s *Session, err error, index uint64) {
	switch {
	case err == nil && v.refusal == nil:
		return
	case err == nil:
		s.Logger.Info("the list of services is available again")
	case v.refusal == nil:
		s.Logger.Error("the list of services is unavailable, so only services' names and the addresses of the last list can be dialed", "error", err)
	}
	v.refusal, v.refusedIndex = err, index
	if s.config.ObserveViewRefusal != nil {
		s.config.ObserveViewRefusal(err)
	}
}

// HasWatcher reports whether a call of Watch has not been stopped.
func (s *Session) HasWatcher() bool { return len(s.view.watchers) > 0 }

// isAwaited reports whether a caller waits for a lookup, or a watcher has nothing yet.
func (v *view) isAwaited() bool {
	return len(v.waiting) > 0 || (len(v.watchers) > 0 && v.held == nil && v.refusal == nil)
}

func (v *view) reconcile(s *Session, now clock.Instant) {
	ingress := s.selector.Ingress()
	isOutdated := len(v.watchers) > 0 && v.announcedIndex > max(v.held.GetIndex(), v.refusedIndex)
	isForeground := v.isAwaited()
	if ingress == nil || (!isForeground && !isOutdated) || !s.HasToken() || !v.retry.IsDue(s.Loop, now, isForeground) {
		return
	}
	held := v.held
	serial := s.serial
	covered, requestedAt := slices.Clone(v.waiting), now
	lookup := &wirev1.LookupRequest{Token: s.token, MinIndex: held.GetIndex(), Digest: held.GetDigest()}
	if !isForeground {
		lookup.MinIndex = v.announcedIndex
	}
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: lookup}}
	ingress.SendRequest(now, &v.retry, outgoing, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if err == nil {
			err = v.store(s, reply.GetLookup(), held)
		}
		if err == nil && v.held.GetIndex() < lookup.MinIndex {
			err = apierror.New(apierror.StaleReplica, "the view has index=%d, expected at least %d", v.held.GetIndex(), lookup.MinIndex)
		}
		if errors.Is(err, apierror.InvalidArgument) {
			// The next attempt waits for a change, and needs no backoff.
			v.retry.Record(s.Loop, now, nil)
			v.setRefusal(s, err, max(v.refusedIndex, lookup.MinIndex))
			v.waiting.Fail(now, requestedAt, err)
			return
		}
		v.retry.Record(s.Loop, now, err)
		switch {
		case s.RenewToken(now, &v.retry, serial, err):
		case err == nil || (errors.Is(err, apierror.StaleReplica) && held != nil):
			v.waiting.SucceedCovered(covered)
		default:
			v.waiting.Fail(now, requestedAt, err)
			if isForeground {
				ingress.RequireController(now, err)
			}
		}
	})
}

// store applies the reply to a request that named held, unless the cache is newer.
func (v *view) store(s *Session, reply, held *wirev1.LookupReply) error {
	if len(reply.GetDigest()) == 0 {
		return apierror.New(apierror.Internal, "the view at index=%d has no digest", reply.GetIndex())
	}
	if bytes.Equal(reply.Digest, held.GetDigest()) {
		reply.View = held.View
	}
	if !hasValidStatement(s, reply) {
		reply.Statement = nil
	}
	if reply.Index >= v.held.GetIndex() {
		for _, notify := range v.watchers {
			if !bytes.Equal(reply.Digest, v.held.GetDigest()) || len(reply.Statement) > 0 && len(v.held.GetStatement()) == 0 {
				(*notify)(reply)
			}
		}
		v.held = reply
		if reply.Index >= v.refusedIndex {
			v.setRefusal(s, nil, 0)
		}
		s.identity.ObserveIndex(reply.Index)
	}
	return nil
}

// hasValidStatement reports whether a controller has signed the content and the index of reply for this identity.
func hasValidStatement(s *Session, reply *wirev1.LookupReply) bool {
	statement, err := secure.VerifyStatement(s.endpoint.Trust(), reply.Statement, token.VerifyViewStatement)
	return err == nil && statement.IdentityId == s.identity.Credentials().ID && statement.Index == reply.Index && bytes.Equal(statement.Digest, token.HashView(reply.View))
}
