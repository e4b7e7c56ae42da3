// Package proxy admits an operator's browser to the console on a loopback port.
// Browsers cannot present Ed25519 client certificates, so a local process holds
// the admin identity, and this package decides who may use that process.
package proxy

import (
	"crypto/rand"
	"crypto/subtle"
	_ "embed"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
)

const (
	cookieName = "holdfast_console"
	loginPath  = "/login"
)

// signedOutPage is constant and loads nothing, because its reader has no session.
//
//go:embed signed_out.html
var signedOutPage []byte

// Listen refuses an address that is not a loopback IP address, because the proxy speaks plain HTTP.
func Listen(address string) (net.Listener, error) {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return nil, apierror.New(apierror.InvalidArgument, "listen address %q is not a loopback IP:PORT; for remote access, forward the port with ssh -L", address)
	}
	return net.Listen("tcp", address)
}

// Guard passes on only the requests of browsers that have redeemed a login link.
type Guard struct {
	next http.Handler
	// Browsers send a cookie to every port of its host, including those of `holdfast
	// proxy`. Scoping it to an unguessable path prefix keeps it from other servers.
	pathPrefix    string
	sessionSecret string
	announceLogin func(path string)

	// mutex is held during announceLogin.
	mutex      sync.Mutex
	loginToken string
}

// NewGuard calls announceLogin with the path of a single-use login link, now and
// after each use of one. next must serve console.Path.
func NewGuard(next http.Handler, announceLogin func(path string)) *Guard {
	g := &Guard{pathPrefix: "/" + rand.Text(), sessionSecret: rand.Text(), announceLogin: announceLogin}
	g.next = http.StripPrefix(g.pathPrefix, next)
	g.replaceToken()
	return g
}

func (g *Guard) replaceToken() {
	g.loginToken = rand.Text()
	g.announceLogin(loginPath + "?token=" + g.loginToken)
}

func (g *Guard) redeemToken(token string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isValid := equalSecrets(token, g.loginToken)
	if isValid {
		g.replaceToken()
	}
	return isValid
}

func (g *Guard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	switch {
	case !isLoopbackHost(request.Host):
		http.Error(writer, "The Host header is not a loopback address.", http.StatusMisdirectedRequest)
	case isForeignRequest(request):
		http.Error(writer, "A page of another origin has caused this request.", http.StatusForbidden)
	case request.Method == http.MethodGet && request.URL.Path == loginPath && g.redeemToken(request.URL.Query().Get("token")):
		// Strict would withhold the cookie from this redirect if the link was on a web page.
		http.SetCookie(writer, &http.Cookie{Name: cookieName, Value: g.sessionSecret, Path: g.pathPrefix, HttpOnly: true, SameSite: http.SameSiteLaxMode})
		http.Redirect(writer, request, g.pathPrefix+console.Path, http.StatusSeeOther)
	case g.hasSession(request):
		g.next.ServeHTTP(writer, request)
	default:
		writeSignedOutPage(writer)
	}
}

func writeSignedOutPage(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	writer.WriteHeader(http.StatusUnauthorized)
	_, _ = writer.Write(signedOutPage)
}

func (g *Guard) hasSession(request *http.Request) bool {
	cookie, err := request.Cookie(cookieName)
	return err == nil && equalSecrets(cookie.Value, g.sessionSecret) && strings.HasPrefix(request.URL.Path, g.pathPrefix)
}

// isLoopbackHost defeats DNS rebinding. It accepts any port, for SSH forwarding.
func isLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// isForeignRequest reports whether a page of another origin, which includes another port, has caused request other than by a link.
func isForeignRequest(request *http.Request) bool {
	site := request.Header.Get("Sec-Fetch-Site")
	isLink := request.Method == http.MethodGet && request.Header.Get("Sec-Fetch-Dest") == "document"
	return (site == "cross-site" || site == "same-site") && !isLink
}

func equalSecrets(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
