package router

import (
	"bytes"
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	renewalCheckInterval = 10 * time.Second
	// replacementInterval lets a replaced control connection report the router's state before the next one closes.
	replacementInterval = 4 * time.Second
)

// presentedCertificate is what a controller knows of the router's certificate for as long as one connection lasts.
type presentedCertificate struct {
	leaf        []byte
	savedRootID pki.RootID
}

// replaceOutdatedConnection closes one control connection that predates a renewal or its saving. The
// connection loop opens it again. The choice is random, which spreads the routers over the controllers.
func (r *Router) replaceOutdatedConnection(now clock.Instant) {
	if now < r.nextReplacementAt {
		return
	}
	leaf, savedRootID := r.credentials.Load().Chain[0], r.saver.ReadSavedRootID()
	for session, presented := range r.presented {
		if !bytes.Equal(presented.leaf, leaf) || presented.savedRootID != savedRootID {
			r.logger.Info("reconnecting to present the renewed certificate", "controller_id", session.ID())
			r.nextReplacementAt = now.Add(replacementInterval / 2)
			r.node.Pool.Remove(now, session)
			return
		}
	}
}

// replaceCredentials publishes credentials and saves them in the background. It requires the lock, as do its callers.
func (r *Router) replaceCredentials(credentials *pki.Credentials) {
	r.credentials.Store(credentials)
	r.serverTLS.Store(credentials.ServerTLS(protocol.Edge, protocol.Link, protocol.Bulk, protocol.ControlProxy))
	r.saver.Save(credentials)
	if r.peers.SetRoots(credentials.Roots) {
		close(r.rootsChanged)
		r.rootsChanged = make(chan struct{})
	}
}

// trustRoots replaces the trusted roots with those of config, unless the credentials hold later ones.
func (r *Router) trustRoots(config *wirev1.RouterConfig) {
	if updated := *r.credentials.Load(); updated.ReplaceRoots(config.GetIndex(), config.GetRoots()) {
		r.replaceCredentials(&updated)
	}
}

// renewIfDue asks for a new certificate when the current one nears its expiry
// or predates a rotation of the CA.
func (r *Router) renewIfDue(now clock.Instant) {
	nowMs := r.node.Pool.ClusterTimeMs()
	credentials, config := r.credentials.Load(), r.node.Pool.Config()
	_, notAfter, err := credentials.ReadValidity()
	isSuperseded := credentials.ReadRootID().IsSupersededBy(pki.IdentifyRequiredRoot(config.GetRoots()))
	if err != nil || nowMs == 0 || !isSuperseded && !pki.IsRenewalDue(notAfter, time.UnixMilli(nowMs), config.GetRenewBeforeMs()) {
		return
	}
	r.node.Pool.Call(now, controllers.Call{
		Need:    controllers.NeedLogin,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: &wirev1.RenewRequest{}}},
		Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
			renewed, err := r.credentials.Load().WithIndexedRenewal(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots(), 0)
			if err = cmp.Or(apierror.FromProto(reply.GetError()), err); err != nil {
				r.logger.Warn("certificate is not renewed", "error", err)
			} else {
				r.replaceCredentials(renewed)
				r.workers.Go(func() {
					r.saver.Flush()
					r.runStep(r.replaceOutdatedConnection)
				})
			}
		},
	})
}
