package login

import (
	"slices"
	"testing"
)

func TestListProviderHostsNamesTokenEndpointAndIssuer(t *testing.T) {
	f := newFixture(t)
	tokens, err := loadTokens(f.identityFile)
	f.requireNoError(err)
	tokens.TokenEndpoint = "https://login.corp.example:8443/token"
	f.requireNoError(tokens.Save(t.Context(), f.identityFile))
	if hosts := ListProviderHosts(f.identityFile); !slices.Equal(hosts, []string{"login.corp.example", "127.0.0.1"}) {
		t.Errorf("hosts = %q, expected the token endpoint's and the issuer's", hosts)
	}
}
