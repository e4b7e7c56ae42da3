package sdk

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire"
)

type options struct {
	routers       []string
	controller    string
	network       wire.Network
	logger        *slog.Logger
	idTokenSource func(context.Context) (string, error)
	onLogin       func(Login)
}

// Option configures a Client.
type Option func(*options)

// WithRouters uses only the named routers, in that order of preference. By
// default the client uses all permitted routers, in an order fixed by its identity.
func WithRouters(names ...string) Option {
	return func(o *options) { o.routers = slices.Clone(names) }
}

// WithController asks only the controller at address (HOST:PORT) for the
// addresses of routers. An empty address means all known controllers.
func WithController(address string) Option {
	return func(o *options) { o.controller = address }
}

// WithNetwork replaces TCP. The client calls only network.Dial.
func WithNetwork(network wire.Network) Option {
	return func(o *options) { o.network = network }
}

// WithLogger reports connections, bindings and background failures to logger.
func WithLogger(logger *slog.Logger) Option {
	return func(o *options) { o.logger = logger }
}

// WithIDTokenSource supplies the OIDC ID token that a staff identity presents
// at each login. An error from source fails that login as ErrUnauthenticated.
func WithIDTokenSource(source func(context.Context) (string, error)) Option {
	return func(o *options) { o.idTokenSource = source }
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
	return func(o *options) { o.onLogin = observer }
}

type listenOptions struct {
	instance    string
	routerCount int
}

// ListenOption configures a Listener.
type ListenOption func(*listenOptions)

// WithInstance distinguishes several listeners of one identity and service in
// the terminator records. Keep it stable across restarts.
func WithInstance(instance string) ListenOption {
	return func(o *listenOptions) { o.instance = instance }
}

// WithRouterCount binds through count routers instead of two.
func WithRouterCount(count int) ListenOption {
	return func(o *listenOptions) { o.routerCount = count }
}
