package device

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// View is the identity's access at one log index. It is immutable. Devices of
// one process that have equal access share the encoding.
type View struct {
	Index uint64
	// digest is nil before the first answer.
	digest  []byte
	encoded unique.Handle[string]
}

// Decode returns the services, sorted by name.
func (v View) Decode() ([]*wirev1.ServiceEntry, error) {
	var decoded wirev1.ServiceView
	if err := decoded.UnmarshalVT([]byte(v.encoded.Value())); err != nil {
		return nil, fmt.Errorf("decode the service view at index=%d: %w", v.Index, err)
	}
	return decoded.Services, nil
}

// view caches the View, and keeps it current while anybody watches.
type view struct {
	held View
	// announcedIndex is the greatest index at which a router said that some view changed.
	announcedIndex uint64
	retry          retry
	tokenRetry     tokenRetry
	waiting        waitList
	watchers       []*func(View)
}

// Lookup ends with a view that a controller has confirmed since now, or with
// the cached one if every reachable controller is behind it.
func (m *Machine) Lookup(now clock.Instant, done func(View, error)) Cancel {
	return m.addOperation(now, &m.view.waiting, &m.view.retry, func(err error) { done(m.view.held, err) })
}

// Watch calls notify with the view, and again whenever its content changes, until stop is called.
func (m *Machine) Watch(now clock.Instant, notify func(View)) (stop func()) {
	v := &m.view
	v.watchers = append(v.watchers, &notify)
	if v.held.digest != nil {
		notify(v.held)
	}
	m.start(now)
	m.invalidate(now)
	m.finishInput(now)
	return func() {
		v.watchers = slices.DeleteFunc(v.watchers, func(other *func(View)) bool { return other == &notify })
	}
}

// needsFirstView reports whether a caller waits for a lookup, or a watcher has nothing yet.
func (m *Machine) needsFirstView() bool {
	v := &m.view
	return len(v.waiting) > 0 || (len(v.watchers) > 0 && v.held.digest == nil)
}

// coverFirstView reports whether a login that is sent now should ask for the view.
func (m *Machine) coverFirstView() bool {
	if m.view.held.digest != nil || !m.needsFirstView() {
		return false
	}
	m.view.coverWaiting()
	return true
}

func (v *view) coverWaiting() {
	for _, waiting := range v.waiting {
		waiting.isCovered = true
	}
}

func (v *view) finishCovered() {
	v.waiting.finish(nil, func(waiting *operation) bool { return waiting.isCovered })
}

// acceptLoginView leaves a missing or invalid view to a lookup.
func (m *Machine) acceptLoginView(reply *wirev1.LookupReply) {
	if reply != nil && m.storeView(reply, View{}) == nil {
		m.view.finishCovered()
	}
}

func (m *Machine) reconcileView(now clock.Instant) {
	v := &m.view
	ingress := m.selection.ingress
	isOutdated := len(v.watchers) > 0 && v.announcedIndex > v.held.Index
	isForeground := m.needsFirstView()
	if ingress == nil || (!isForeground && !isOutdated) || !m.hasToken() || !v.retry.isDue(m, now, isForeground) {
		return
	}
	held := v.held
	serial := m.session.serial
	lookup := &wirev1.LookupRequest{Token: m.session.token, MinIndex: held.Index, Digest: held.digest}
	if !isForeground {
		lookup.MinIndex = v.announcedIndex
	}
	v.coverWaiting()
	v.retry.isPending = true
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: lookup}}
	ingress.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if err == nil {
			err = m.storeView(reply.GetLookup(), held)
		}
		if err == nil && v.held.Index < lookup.MinIndex {
			err = apierror.New(apierror.StaleReplica, "the view has index=%d, expected at least %d", v.held.Index, lookup.MinIndex)
		}
		v.retry.finish(m, now, err)
		switch {
		case v.tokenRetry.start(m, now, serial, err):
		case err == nil || (errors.Is(err, apierror.StaleReplica) && held.digest != nil):
			v.finishCovered()
		default:
			v.waiting.fail(now, err)
			if isForeground {
				ingress.requireController(now, err)
			}
		}
	})
}

// storeView applies the reply to a request that named held, unless the cache is newer.
func (m *Machine) storeView(reply *wirev1.LookupReply, held View) error {
	if len(reply.GetDigest()) == 0 {
		return apierror.New(apierror.Internal, "the view at index=%d has no digest", reply.GetIndex())
	}
	received := View{Index: reply.Index, digest: reply.Digest, encoded: held.encoded}
	if !bytes.Equal(reply.Digest, held.digest) {
		received.encoded = unique.Make(string(reply.View))
	}
	if v := &m.view; received.Index >= v.held.Index {
		for _, notify := range v.watchers {
			if !bytes.Equal(received.digest, v.held.digest) {
				(*notify)(received)
			}
		}
		v.held = received
		m.knownIndex = max(m.knownIndex, received.Index)
	}
	return nil
}
