package sdk

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

type clientOptions struct {
	clientHook
	controller string
	network    Network
	// These two may be nil. They are called without the lock.
	idTokenSource func(context.Context) (string, error)
	loginObserver func(Login)
}

// Option configures a Client.
type Option func(*clientOptions)

// WithRouters uses only the named routers, in that order of preference. By
// default the client uses all permitted routers, nearest first.
func WithRouters(names ...string) Option {
	return func(o *clientOptions) { o.Routers = slices.Clone(names) }
}

// WithController asks only the controller at address (HOST:PORT) for the
// addresses of routers. An empty address means all known controllers.
func WithController(address string) Option {
	return func(o *clientOptions) { o.controller = address }
}

// Network opens connections to routers and controllers.
type Network interface {
	// Dial connects to address, which is HOST:PORT.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// WithNetwork replaces TCP, which by default follows HTTPS_PROXY.
func WithNetwork(network Network) Option {
	return func(o *clientOptions) { o.network = network }
}

// WithLogger reports connections, bindings and background failures to logger.
func WithLogger(logger *slog.Logger) Option {
	return func(o *clientOptions) { o.Logger = logger }
}

// WithIDTokenSource supplies the OIDC ID token that a staff identity presents
// at each login. An error from source fails that login as ErrUnauthenticated.
func WithIDTokenSource(source func(context.Context) (string, error)) Option {
	return func(o *clientOptions) { o.idTokenSource = source }
}

// Login is the outcome of one login or refresh attempt.
type Login struct {
	// Elapsed is the time since the attempt started.
	Elapsed time.Duration
	// Err is nil on success. The fields below are set only then.
	Err error
	// Token is the session's JWT. Do not log it.
	Token    string
	Lifetime time.Duration
	// Index is the log index at which the controller decided.
	Index uint64
}

// WithLoginObserver calls observer after every login attempt, background
// refreshes included. Dials may wait for it, so it must not block.
func WithLoginObserver(observer func(Login)) Option {
	return func(o *clientOptions) { o.loginObserver = observer }
}

// WithIngressCheck pings the ingress after interval of silence, while the client has a connection and another
// router. A host's first message after a silent failure of the ingress then waits about interval plus 200 ms,
// and not up to 12 s. It is off by default, because each ping costs two packets: see journal/ingress-failures.md.
// Use it where hosts send urgent messages on idle connections. An interval below 100 ms counts as that, and 0 is off.
func WithIngressCheck(interval time.Duration) Option {
	return func(o *clientOptions) { o.IngressCheckInterval = interval }
}

// WithMemoryLimit bounds the buffers of all connections together, in bytes. The default is 256 MiB.
func WithMemoryLimit(limit int64) Option {
	return func(o *clientOptions) { o.MemoryLimit = limit }
}

type listenOptions struct {
	listenHook
	isManual bool
}

func newListenOptions(service string, options []ListenOption) listenOptions {
	var settings listenOptions
	settings.ListenOptions = client.ListenOptions{Service: service, Network: endpoint.NetworkTCP, RouterCount: 2}
	for _, option := range options {
		option(&settings)
	}
	return settings
}

// ListenOption configures a Listener.
type ListenOption func(*listenOptions)

// WithInstance distinguishes several listeners of one identity and service in
// the terminator records. Keep it stable across restarts.
func WithInstance(instance string) ListenOption {
	return func(o *listenOptions) { o.Instance = instance }
}

// WithRegion states the region of the listener's machine, for `holdfast cluster status` and `what-if`.
// The default is the region of the nearest routers that it binds through. It does not affect routing.
func WithRegion(region string) ListenOption {
	return func(o *listenOptions) { o.Region = region }
}

// WithRouterCount binds through count routers instead of two.
func WithRouterCount(count int) ListenOption {
	return func(o *listenOptions) { o.RouterCount = count }
}

// WithDatagrams also accepts flows of datagrams, as connections whose Network is "udp".
func WithDatagrams() ListenOption {
	return func(o *listenOptions) { o.Network = "" }
}

// WithManualAccept makes each client's dial wait for Conn.Confirm or Conn.Reject,
// so that a relay can first connect to its target.
func WithManualAccept() ListenOption {
	return func(o *listenOptions) { o.isManual = true }
}

// WithHealth sets what Listener.SetHealthy does, from the first bind on. The default is true.
func WithHealth(isHealthy bool) ListenOption {
	return func(options *listenOptions) { options.IsUnhealthy = !isHealthy }
}
