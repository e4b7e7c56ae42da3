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

// visitCertificates passes each enrolled identity that is not blocked, with its presence.
func (v *View) visitCertificates(visit func(identity *store.Identity, holder presence.Holder, device *presence.Device)) {
	var device presence.Device
	isAlive := v.isAlive
	for identity := range v.Snapshot.Identities() {
		if identity.Enrolled && !identity.Blocked {
			v.devices.ReadDevice(&device, &identity, v.nowMs, isAlive)
			visit(&identity, presence.Holder{Role: pki.RoleIdentity, ID: uint32(identity.ID)}, &device)
		}
	}
}

// ListUnrenewed lists, during a rotation, the holders whose last presented certificate is not under the newest root.
// savedRootID is that of this controller, whose ID is selfID. It scans all identities.
func (v *View) ListUnrenewed(selfID uint32, savedRootID pki.RootID) *apiv1.ListUnrenewedResponse {
	response := &apiv1.ListUnrenewedResponse{Index: v.Snapshot.Index()}
	required := pki.IdentifyRequiredRoot(v.Snapshot.Settings().GetRoots())
	if required == 0 {
		return response
	}
	v.visitCertificates(func(identity *store.Identity, holder presence.Holder, device *presence.Device) {
		usesOldRoot := slices.ContainsFunc(device.RootIDs, func(id pki.RootID) bool { return id != required })
		isRenewed := len(device.RootIDs) > 0 && !usesOldRoot
		if direct := v.devices.ReadRoot(holder); usesOldRoot && device.IsOnline {
			response.ConnectedIdentities = append(response.ConnectedIdentities, identity.Name)
		} else if len(device.RootIDs) == 0 || !device.IsOnline && direct.TimeMs > device.LastSeenMs {
			isRenewed = direct.ID == required
		}
		if !isRenewed {
			response.Identities = append(response.Identities, identity.Name)
		}
	})
	slices.Sort(response.Identities)
	for router := range v.Snapshot.Routers() {
		if len(router.PublicKey) > 0 && v.devices.ReadRoot(presence.Holder{Role: pki.RoleRouter, ID: router.Id}).ID != required {
			response.Routers = append(response.Routers, router.Name)
		}
	}
	for member := range v.Snapshot.Controllers() {
		if member.Id != selfID || savedRootID != required {
			response.Controllers = append(response.Controllers, member.Name)
		}
	}
	slices.Sort(response.Routers)
	slices.Sort(response.Controllers)
	return response
}

// CountExpiring counts the identities whose newest known certificate is valid, and ends within period. It scans all identities.
func (v *View) CountExpiring(period time.Duration) (count int) {
	v.visitCertificates(func(_ *store.Identity, holder presence.Holder, device *presence.Device) {
		expiryMs := max(device.CertificateExpiryMs, v.devices.ReadCertificateExpiryMs(holder))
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
