package diagnosis

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestExpiringCertificatesAreCounted(t *testing.T) {
	const day = 24 * time.Hour
	f := newFleet(t)
	f.addRouter(&apiv1.Router{Name: "site"}, 0)
	f.addDevices("site", 4)
	for index, remainders := range [][]time.Duration{{day}, {300 * day, day}, {-day}, {}} {
		identity, _ := f.snapshot.IdentityByName(fmt.Sprintf("site-device-%d", index))
		for _, remaining := range remainders {
			f.devices.RecordCertificate(presence.Holder{Role: pki.RoleIdentity, ID: uint32(identity.ID)}, fleetTimeMs+remaining.Milliseconds())
		}
	}
	if count := f.newView().CountExpiring(30 * day); count != 1 {
		t.Errorf("count = %d, expected 1: the others are renewed, expired or unknown", count)
	}
}
