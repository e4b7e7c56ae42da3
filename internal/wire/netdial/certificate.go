package netdial

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// ParseServerName returns the name for a TLS handshake with a HOST:PORT. crypto/tls sends none for an IP address.
func ParseServerName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// CheckNodeCertificate explains a leaf that no Holdfast cluster has issued. It authenticates nothing.
// A firewall may copy a node's names, but signs them as another issuer.
func CheckNodeCertificate(leaf *x509.Certificate) error {
	namesClusterOfIssuer := func(uri *url.URL) bool {
		return uri.Scheme == "holdfast" && slices.ContainsFunc(leaf.Issuer.Organization, func(clusterID string) bool { return strings.EqualFold(uri.Host, clusterID) })
	}
	if slices.ContainsFunc(leaf.URIs, namesClusterOfIssuer) {
		return nil
	}
	return fmt.Errorf("the certificate is not a Holdfast node's, and has issuer=%.128q: "+
		"a firewall intercepts TLS and must exempt this address, or another server has it", leaf.Issuer.String())
}
