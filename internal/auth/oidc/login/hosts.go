package login

import (
	"cmp"
	"net"
	"net/url"

	"github.com/golang-jwt/jwt/v5"
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// ListProviderAddresses returns each HOST:PORT that a login or a refresh for identityFile contacts, or nil if it has no tokens.
func ListProviderAddresses(identityFile string) (hosts []string) {
	tokens, err := loadTokens(identityFile)
	if err != nil {
		return nil
	}
	var claims jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(tokens.IDToken, &claims)
	for _, location := range []string{tokens.TokenEndpoint, claims.Issuer} {
		if parsed, err := url.Parse(location); err == nil && parsed.Host != "" {
			hosts = append(hosts, net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme])))
		}
	}
	return hosts
}
