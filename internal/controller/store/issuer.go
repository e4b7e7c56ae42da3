package store

import (
	"bytes"
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// IsIssuerRevoked reports whether issuerKey belonged to a controller and no longer does.
func (s *Snapshot) IsIssuerRevoked(issuerKey []byte) bool {
	return slices.ContainsFunc(s.Settings().GetRevokedIssuers(), func(revoked []byte) bool { return bytes.Equal(revoked, issuerKey) })
}

// revokeIssuers records the issuer keys that the transaction removed, and refuses the reuse of any.
func (e *edit) revokeIssuers() (err error) {
	for before := range e.base.controllers.rows.NotSharedWith(&e.controllers.rows) {
		if !isKeyReplaced(before.IssuerKey, e.controllers.rows.Get(before.Id).GetIssuerKey()) {
			continue
		}
		settings := e.Settings().CloneVT()
		if settings == nil {
			settings = &apiv1.ClusterSettings{Name: SettingsName}
		}
		if settings.Id, err = e.assignID(apiv1.Kind_KIND_CLUSTER_SETTINGS, SettingsName, 0); err != nil {
			return err
		}
		settings.RevokedIssuers = append(settings.RevokedIssuers, before.IssuerKey)
		if err := e.write(apiv1.Kind_KIND_CLUSTER_SETTINGS, settings); err != nil {
			return err
		}
	}
	for after := range e.controllers.rows.NotSharedWith(&e.base.controllers.rows) {
		if e.IsIssuerRevoked(after.IssuerKey) {
			return newInvalid("the issuer_key of controller %q is revoked; issue new credentials", after.Name)
		}
	}
	return nil
}
