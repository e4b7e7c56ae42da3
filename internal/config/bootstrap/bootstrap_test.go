package bootstrap

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var testMember = Member{Name: "c1", Region: "east", Address: "c1.example:7443"}

func createCluster(t *testing.T, plan Plan) *Cluster {
	t.Helper()
	plan.Members = []Member{testMember}
	cluster, err := NewCluster(plan)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestInvalidPlansAreRefused(t *testing.T) {
	for name, plan := range map[string]Plan{
		"no member":         {},
		"raised limit":      {Members: []Member{testMember}, SessionTTL: 11 * time.Minute},
		"repeated address":  {Members: []Member{testMember, {Name: "c2", Region: "east", Address: testMember.Address}}},
		"repeated name":     {Members: []Member{testMember, {Name: "c1", Region: "east", Address: "c2.example:7443"}}},
		"wildcard address":  {Members: []Member{{Name: "c1", Region: "east", Address: "0.0.0.0:7443"}}},
		"name with a slash": {Members: []Member{{Name: "../c1", Region: "east", Address: "c1.example:7443"}}},
	} {
		if _, err := NewCluster(plan); !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("%s: error = %v, expected INVALID_ARGUMENT", name, err)
		}
	}
}

func TestEntropyDeterminesGenesis(t *testing.T) {
	now := time.Now()
	createGenesis := func(seed byte) []byte {
		return createCluster(t, Plan{Entropy: rand.NewChaCha8([32]byte{seed}), Now: now}).command
	}
	if first := createGenesis(1); !bytes.Equal(first, createGenesis(1)) || bytes.Equal(first, createGenesis(2)) {
		t.Error("expected equal commands for equal seeds only")
	}
}

func TestIssueCredentialsNeedsThePlannedKey(t *testing.T) {
	key, object := pki.GenerateKey(), store.NewObject(&apiv1.Router{Id: 9, Name: "edge", Region: "east"})
	SetKey(object, key)
	cluster := createCluster(t, Plan{Objects: []*apiv1.Object{object}})
	if credentials, err := cluster.IssueCredentials(pki.RoleRouter, "edge", key); err != nil || credentials.ID != 9 {
		t.Errorf("error = %v, expected credentials with ID 9", err)
	}
	if _, err := cluster.IssueCredentials(pki.RoleRouter, "edge", pki.GenerateKey()); err == nil {
		t.Error("issued credentials for a key outside the plan")
	}
}

func TestSaveKeepsKeysPrivateAndNeverOverwrites(t *testing.T) {
	outputDirectory := t.TempDir()
	files, err := createCluster(t, Plan{}).Save(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{files.RootKeyFile, files.AdminIdentity, files.Controllers[0].CredentialsFile, files.Controllers[0].Directory} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: info = %v, error = %v, expected access for the owner only", path, info, err)
		}
	}
	if _, err := createCluster(t, Plan{}).Save(outputDirectory); !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", err)
	}
}
