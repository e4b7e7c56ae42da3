package diagnosis

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ReadRouterExpiryMs returns the end of the newest certificate that router is known to have, or 0.
func (v *View) ReadRouterExpiryMs(router *apiv1.Router) int64 {
	return v.devices.ReadCertificateExpiryMs(presence.Holder{Role: pki.RoleRouter, ID: router.Id})
}

// visitCertificates passes each enrolled identity that is not blocked, with the end of its newest known certificate or 0.
func (v *View) visitCertificates(visit func(identity *store.Identity, expiryMs int64)) {
	var device presence.Device
	isAlive := v.isAlive
	for identity := range v.Snapshot.Identities() {
		if identity.Enrolled && !identity.Blocked {
			v.devices.ReadDevice(&device, &identity, v.nowMs, isAlive)
			visit(&identity, max(device.CertificateExpiryMs, v.devices.ReadCertificateExpiryMs(presence.Holder{Role: pki.RoleIdentity, ID: uint32(identity.ID)})))
		}
	}
}

// ListUnrenewed lists the holders with no known certificate from after the last rotation of the root. It scans all identities.
func (v *View) ListUnrenewed() *apiv1.ListUnrenewedResponse {
	response := &apiv1.ListUnrenewedResponse{Index: v.Snapshot.Index()}
	settings := v.Snapshot.Settings()
	if len(settings.GetRoots()) < 2 {
		return response
	}
	minExpiryMs := settings.GetRenewBeforeMs() + pki.LeafLifetime.Milliseconds()
	v.visitCertificates(func(identity *store.Identity, expiryMs int64) {
		if expiryMs < minExpiryMs {
			response.Identities = append(response.Identities, identity.Name)
		}
	})
	slices.Sort(response.Identities)
	for router := range v.Snapshot.Routers() {
		if len(router.PublicKey) > 0 && v.ReadRouterExpiryMs(router) < minExpiryMs {
			response.Routers = append(response.Routers, router.Name)
		}
	}
	return response
}

// CountExpiring counts the identities whose newest known certificate is valid, and ends within period. It scans all identities.
func (v *View) CountExpiring(period time.Duration) (count int) {
	v.visitCertificates(func(_ *store.Identity, expiryMs int64) {
		if expiryMs > v.nowMs && expiryMs < v.nowMs+period.Milliseconds() {
			count++
		}
	})
	return count
}

// MeasureRemaining returns the time from the view's cluster time to timeMs.
func (v *View) MeasureRemaining(timeMs int64) time.Duration {
	return time.Duration(timeMs-v.nowMs) * time.Millisecond
}
