package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

func TestOverwriteKeepsDeviceName(t *testing.T) {
	root, err := pki.NewRoot(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	issuer, err := root.IssueController(1, "c1", nil, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	for identityName, expected := range map[string]string{
		"ada+work@example.test": "", "+15550100": "", "+15550100+phone": "phone", "ada+desktop": "desktop",
		"ada+work@example.test+desktop": "desktop", "ada@example.test+ada@desktop": "ada@desktop", "ada@example.test+tablet+": "tablet+",
	} {
		enrollment := apiclient.Enrollment{IdentityFile: filepath.Join(t.TempDir(), "identity.pem")}
		credentials, err := issuer.IssueCredentials(pki.RoleIdentity, 7, identityName, pki.GenerateKey(), time.Now())
		if err == nil {
			err = credentials.Save(enrollment.IdentityFile)
		}
		if selectDeviceName(&enrollment, true); err != nil || enrollment.Name != expected {
			t.Errorf("identity=%q: device name=%q error=%v, expected %q", identityName, enrollment.Name, err, expected)
		}
	}
}
