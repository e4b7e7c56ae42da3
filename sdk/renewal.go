package sdk

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	renewalRetryInterval = 10 * time.Second
	// A connection that presented a superseded certificate is replaced at a
	// random time within reconnectWindow before that certificate expires.
	reconnectWindow = 24 * time.Hour
)

// renewal keeps the certificate valid and the identity file current.
type renewal struct {
	client *Client
	// updating serializes updateCredentials.
	updating sync.Mutex

	// mutex is a leaf in every lock order.
	mutex       sync.Mutex
	nextAttempt clock.Instant
}

// checkExpiry renews by cluster time, because a host may be unable to log in.
func (r *renewal) checkExpiry(through *connection, clusterTime time.Time) {
	remaining := through.certificateExpiry.Sub(clusterTime)
	if remaining >= pki.RenewalWindow {
		return
	}
	if !r.startIfDue(through, clusterTime, 0) && remaining < drawDuration(reconnectWindow, 0.5, 1) {
		through.frames.Close()
	}
}

// startIfDue reports whether the present certificate is due, and then renews it
// in the background. That certificate can be newer than the one of through.
func (r *renewal) startIfDue(through *connection, clusterTime time.Time, renewBeforeMs int64) bool {
	if _, expiry, err := r.client.credentials.Load().ReadValidity(); err == nil && !pki.IsRenewalDue(expiry, clusterTime, renewBeforeMs) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.ReadProcessClock()
	if r.nextAttempt != 0 && now < r.nextAttempt {
		return true
	}
	r.nextAttempt = now.Add(drawDuration(renewalRetryInterval, 0.5, 1))
	go func() {
		err := r.renew(through)
		if err == nil {
			r.client.options.logger.Info("renewed the certificate")
		} else if r.client.lifetime.Err() == nil {
			r.client.options.logger.Warn("certificate renewal failed", "error", err)
		}
	}()
	return true
}

func (r *renewal) renew(through *connection) error {
	request := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Renew{Renew: &wirev1.RenewRequest{}}}
	reply, err := through.request(r.client.lifetime, request, nil)
	if err != nil {
		return err
	}
	return r.updateCredentials(func(credentials *pki.Credentials) (*pki.Credentials, error) {
		return credentials.WithRelayedChain(reply.GetRenew().GetChain(), reply.GetRenew().GetRoots())
	})
}

// updateCredentials applies change in memory and to the identity file.
func (r *renewal) updateCredentials(change func(*pki.Credentials) (*pki.Credentials, error)) error {
	r.updating.Lock()
	defer r.updating.Unlock()
	updated, err := change(r.client.credentials.Load())
	if err != nil {
		return err
	}
	r.client.credentials.Store(updated)
	r.client.saver.Save(updated)
	r.client.saver.Flush()
	return nil
}
