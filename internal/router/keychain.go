package router

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/control"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const renewalCheckInterval = 10 * time.Second

// keychain holds the router's current credentials and renews them.
type keychain struct {
	path         string
	logger       *slog.Logger
	credentials  atomic.Pointer[pki.Credentials]
	serverConfig atomic.Pointer[tls.Config]
	// checkAt is used only by the goroutine that calls RenewIfDue.
	checkAt clock.Instant
	// updateMutex orders changes, and saveMutex their writes.
	updateMutex, saveMutex sync.Mutex
}

func newKeychain(credentials *pki.Credentials, path string, logger *slog.Logger) *keychain {
	k := &keychain{path: path, logger: logger}
	k.publish(credentials)
	return k
}

// Credentials returns the current credentials.
func (k *keychain) Credentials() *pki.Credentials { return k.credentials.Load() }

// ServerTLS returns a configuration that follows changes of the credentials.
func (k *keychain) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return k.serverConfig.Load(), nil },
	}
}

func (k *keychain) publish(credentials *pki.Credentials) {
	k.credentials.Store(credentials)
	k.serverConfig.Store(credentials.ServerTLS(wire.ProtocolEdge, wire.ProtocolLink))
}

// replace publishes credentials and saves them in the background.
func (k *keychain) replace(credentials *pki.Credentials) {
	k.publish(credentials)
	if k.path == "" {
		return
	}
	go func() {
		k.saveMutex.Lock()
		defer k.saveMutex.Unlock()
		if err := k.Credentials().Save(k.path); err != nil {
			k.logger.Warn("credentials are not saved", "error", err)
		}
	}()
}

// TrustRoots replaces the trusted roots with the committed ones.
func (k *keychain) TrustRoots(roots [][]byte) {
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	if updated := *k.Credentials(); len(roots) > 0 && !slices.EqualFunc(updated.Roots, roots, bytes.Equal) {
		updated.Roots = roots
		k.replace(&updated)
	}
}

// RenewIfDue asks for a new certificate when the current one nears its expiry
// or predates a rotation of the CA.
func (k *keychain) RenewIfDue(now clock.Instant, pool *control.Pool, config *wirev1.RouterConfig) {
	if now < k.checkAt {
		return
	}
	k.checkAt = now.Add(renewalCheckInterval/2 + rand.N(renewalCheckInterval))
	clusterTime := pool.ClusterTime()
	_, notAfter, err := k.Credentials().ReadValidity()
	if err != nil || clusterTime.IsZero() || !pki.IsRenewalDue(notAfter, clusterTime, config.GetRenewBeforeMs()) {
		return
	}
	pool.Call(control.Call{
		Need: control.NeedLogin,
		NewRequest: func(ids.Controller) *wirev1.RouterMessage {
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: &wirev1.RenewRequest{}}}
		},
		Finish: func(_ ids.Controller, reply *wirev1.ControllerMessage) {
			if err := k.applyRenewal(reply); err != nil {
				k.logger.Warn("certificate is not renewed", "error", err)
			}
		},
	})
}

func (k *keychain) applyRenewal(reply *wirev1.ControllerMessage) error {
	if err := apierror.FromProto(reply.GetError()); err != nil {
		return err
	}
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	renewed, err := k.Credentials().WithChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
	if err == nil {
		k.replace(renewed)
	}
	return err
}
