package feed

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ConfiguredSettings is what apiv1.Terminator and apiv1.HostSettings have in common.
type ConfiguredSettings interface {
	GetCost() uint32
	GetPrecedence() apiv1.Precedence
	GetDisabled() bool
	GetWeight() uint32
}

// EncodeSettings returns nil for the defaults.
func EncodeSettings(configured ConfiguredSettings) *wirev1.ListenerSettings {
	settings := &wirev1.ListenerSettings{Cost: configured.GetCost(), Precedence: configured.GetPrecedence(), IsDisabled: configured.GetDisabled(), Weight: configured.GetWeight()}
	if settings.SizeVT() == 0 {
		return nil
	}
	return settings
}

// SettingsDigest changes with any result of FindSettings.
func (r *Replica) SettingsDigest() uint64 { return r.records.listenerDigest }

// FindSettings returns the settings of host or, if that is 0, of the router-hosted terminator with terminatorID.
func (r *Replica) FindSettings(service ids.Service, host ids.Identity, terminatorID uint32) (settings *wirev1.ListenerSettings) {
	records := &r.records
	if host == 0 {
		return records.findRow(newKey(terminatorKind, terminatorID)).getListener().GetSettings()
	}
	prefix := formatHostPrefix(uint32(service), uint32(host))
	records.hostSettings.Ascend(prefix, records.formatSettingsKey, func(id uint32) bool {
		if strings.HasPrefix(records.formatSettingsKey(id), prefix) {
			settings = records.findRow(newKey(hostSettingsKind, id)).getListener().GetSettings()
		}
		return false
	})
	return settings
}

func formatHostPrefix(serviceID, hostID uint32) string {
	return fmt.Sprintf("%x/%x/", serviceID, hostID)
}

// formatSettingsKey ends with id, because a transfer may get the successor of a record before its deletion.
func (t *indexedTable) formatSettingsKey(id uint32) string {
	listener := t.findRow(newKey(hostSettingsKind, id)).getListener()
	return fmt.Sprintf("%s%x", formatHostPrefix(listener.GetServiceId(), listener.GetHostId()), id)
}

// putHostSettings takes nil for a deletion.
func (t *indexedTable) putHostSettings(owner persistent.Owner, id uint32, stored *row) {
	key := newKey(hostSettingsKind, id)
	if t.findRow(key) != nil {
		t.hostSettings.Delete(owner, t.formatSettingsKey(id), t.formatSettingsKey)
	}
	if t.putRow(owner, key, stored); stored != nil {
		t.hostSettings.Insert(owner, t.formatSettingsKey(id), id, t.formatSettingsKey)
	}
}

// getListener accepts nil, for an absent record.
func (r *row) getListener() *wirev1.FeedListener {
	if r == nil {
		return nil
	}
	return r.listener
}

// matchesTerminator accepts nil for configured. A targetHash of 0 matches any target.
func matchesTerminator(configured *wirev1.FeedListener, routerID, serviceID uint32, targetHash uint64) bool {
	hasTarget := targetHash == 0 || targetHash == configured.GetTargetHash()
	return hasTarget && configured.GetRouterId() == routerID && configured.GetServiceId() == serviceID
}

// hasLostTerminator reports whether before is a terminator that after, which may be nil, deletes or moves. Settings remove no access.
func hasLostTerminator(before, after *wirev1.FeedListener) bool {
	return before.RouterId != 0 && !matchesTerminator(after, before.RouterId, before.ServiceId, before.TargetHash)
}

func (v view) HostsTerminator(router ids.Router, service ids.Service, id uint32, targetHash uint64) bool {
	found := v.findRow(terminatorKind, id)
	return found != nil && matchesTerminator(found.listener, uint32(router), uint32(service), targetHash)
}
