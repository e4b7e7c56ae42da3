package login

import (
	"strings"
	"testing"
)

func TestListProviderAddressesNamesTokenEndpointAndIssuer(t *testing.T) {
	f := newFixture(t)
	tokens, err := loadTokens(f.identityFile)
	f.requireNoError(err)
	tokens.TokenEndpoint = "https://login.corp.example/token"
	f.requireNoError(tokens.Save(t.Context(), f.identityFile))
	if hosts := ListProviderAddresses(f.identityFile); len(hosts) != 2 || hosts[0] != "login.corp.example:443" || !strings.HasPrefix(hosts[1], "127.0.0.1:") {
		t.Errorf("hosts = %q, expected the token endpoint's and the issuer's", hosts)
	}
}
