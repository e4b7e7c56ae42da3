package router

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const renewalCheckInterval = 10 * time.Second

// credentialStore holds the router's current credentials and renews them.
// The methods that change them require Router.driver.
type credentialStore struct {
	saver        *pki.Saver
	logger       *slog.Logger
	credentials  atomic.Pointer[pki.Credentials]
	serverConfig atomic.Pointer[tls.Config]
}

func newCredentialStore(credentials *pki.Credentials, path string, logger *slog.Logger) *credentialStore {
	c := &credentialStore{saver: pki.NewSaver(path, credentials, logger), logger: logger}
	c.publish(credentials)
	return c
}

// Credentials returns the current credentials.
func (c *credentialStore) Credentials() *pki.Credentials { return c.credentials.Load() }

// ServerTLS returns a configuration that follows changes of the credentials.
func (c *credentialStore) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.serverConfig.Load(), nil },
	}
}

func (c *credentialStore) publish(credentials *pki.Credentials) {
	c.credentials.Store(credentials)
	c.serverConfig.Store(credentials.ServerTLS(protocol.Edge, protocol.Link))
}

// replace publishes credentials and saves them in the background.
func (c *credentialStore) replace(credentials *pki.Credentials) {
	c.publish(credentials)
	c.saver.Save(credentials)
}

// TrustRoots replaces the trusted roots with the committed ones.
func (c *credentialStore) TrustRoots(roots [][]byte) {
	if updated := *c.Credentials(); len(roots) > 0 && !slices.EqualFunc(updated.Roots, roots, bytes.Equal) {
		updated.Roots = roots
		c.replace(&updated)
	}
}

// RenewIfDue asks for a new certificate when the current one nears its expiry
// or predates a rotation of the CA.
func (c *credentialStore) RenewIfDue(now clock.Instant, pool *controllers.Pool) {
	nowMs := pool.ClusterTimeMs()
	_, notAfter, err := c.Credentials().ReadValidity()
	if err != nil || nowMs == 0 || !pki.IsRenewalDue(notAfter, time.UnixMilli(nowMs), pool.Config().GetRenewBeforeMs()) {
		return
	}
	pool.Call(now, controllers.Call{
		Need:    controllers.NeedLogin,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: &wirev1.RenewRequest{}}},
		Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
			if err := c.applyRenewal(reply); err != nil {
				c.logger.Warn("certificate is not renewed", "error", err)
			}
		},
	})
}

// Close saves what is unsaved.
func (c *credentialStore) Close() { c.saver.Close() }

func (c *credentialStore) applyRenewal(reply *wirev1.ControllerMessage) error {
	if err := apierror.FromProto(reply.GetError()); err != nil {
		return err
	}
	renewed, err := c.Credentials().WithChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
	if err == nil {
		c.replace(renewed)
	}
	return err
}
