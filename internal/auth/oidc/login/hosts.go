package login

import (
	"net/url"

	"github.com/golang-jwt/jwt/v5"
)

// ListProviderHosts returns the hosts that a login or a refresh for identityFile contacts, or nil if it has no tokens.
func ListProviderHosts(identityFile string) (hosts []string) {
	tokens, err := loadTokens(identityFile)
	if err != nil {
		return nil
	}
	var claims jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(tokens.IDToken, &claims)
	for _, location := range []string{tokens.TokenEndpoint, claims.Issuer} {
		if parsed, err := url.Parse(location); err == nil && parsed.Host != "" {
			hosts = append(hosts, parsed.Hostname())
		}
	}
	return hosts
}
