package controller_test

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRenewalKeepsIdentityFileWithAnotherKey(t *testing.T) {
	c := startCluster(t, 1)
	path, replacement := c.saveIdentity(c.enroll(&apiv1.Identity{Name: "first"})), c.enroll(&apiv1.Identity{Name: "second"})
	running := c.openIdentity(path)
	requireCode(t, "replace the identity file", replacement.Save(path), 0)
	testcluster.RetryTransient(t, running.RenewCertificate)
	if stored := must(pki.LoadCredentials(path)); !stored.Key.Equal(replacement.Key) {
		t.Errorf("the file holds the key of %q, expected %q", stored.Name, replacement.Name)
	}
}
