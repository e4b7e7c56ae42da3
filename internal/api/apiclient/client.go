// Package apiclient calls the controllers' HTTPS API.
//
// A Client probes all controllers in parallel and sends a request to one that
// has just answered, so a silent controller costs nothing. It sends the highest
// index that it has seen with every read. Every error is an *apierror.Error,
// except for those of local files.
package apiclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Options may be zero.
type Options struct {
	// Controller is the only HOST:PORT to use, if set.
	Controller string
	Network    transport.Dialer
	// ReadIDToken returns the ID token that a staff identity sends with each request, or "".
	ReadIDToken func() string
	// ReportRefusedIDToken, if set, follows an UNAUTHENTICATED. The request is repeated if ReadIDToken then returns another token.
	ReportRefusedIDToken func(idToken string)
}

// Client is safe for concurrent use. Its methods do not modify their requests.
type Client struct {
	// credentials is what new connections present and trust. It is nil on the local socket.
	credentials  atomic.Pointer[pki.Credentials]
	identityFile string
	state        *state
	pool         *pool
	// isPinned means that Options.Controller is set, so pool never changes.
	isPinned bool
	// addEndpoint connects to a controller that may be outside pool.
	addEndpoint func(address string) *endpoint
	disconnect  context.CancelFunc
	hasRenewed  atomic.Bool
	// restoration runs the read of StartRestoringIndex.
	restoration sync.WaitGroup
}

// Open returns a client for an identity file. It keeps the highest index and
// the requests with unknown outcome in identityFile + ".state".
func Open(identityFile string, options Options) (*Client, error) {
	credentials, err := pki.LoadCredentials(identityFile)
	if err != nil {
		return nil, err
	}
	return newAuthenticatedClient(credentials, identityFile, options)
}

// New returns a client that uses no file. It connects on first use.
func New(credentials *pki.Credentials, options Options) (*Client, error) {
	return newAuthenticatedClient(credentials, "", options)
}

func newAuthenticatedClient(credentials *pki.Credentials, identityFile string, options Options) (*Client, error) {
	config := credentials.ClientTLS(pki.ProtocolHTTP2, pki.RoleController)
	c, err := newClient(credentials.Controllers, config, options)
	if err != nil {
		return nil, err
	}
	buildCurrent := func() *tls.Config { return c.Credentials().ClientTLS(pki.ProtocolHTTP2, pki.RoleController) }
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return buildCurrent().GetClientCertificate(request)
	}
	config.VerifyConnection = func(state tls.ConnectionState) error { return buildCurrent().VerifyConnection(state) }
	c.credentials.Store(credentials)
	c.identityFile, c.state = identityFile, loadState(identityFile, credentials.ClusterID)
	c.state.identityID = credentials.ID
	return c, nil
}

func newClient(addresses []string, config *tls.Config, options Options) (*Client, error) {
	if options.Controller != "" {
		addresses = []string{options.Controller}
	}
	if len(addresses) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "no controller address is known")
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "controller address %q is not HOST:PORT", address)
		}
	}
	if options.Network == nil {
		options.Network = transport.TCP{}
	}
	lifetime, disconnect := context.WithCancel(context.Background())
	c := &Client{state: &state{}, pool: &pool{}, isPinned: options.Controller != "", disconnect: disconnect}
	c.addEndpoint = func(address string) *endpoint { return newEndpoint(lifetime, options, address, config) }
	var endpoints []*endpoint
	for _, address := range addresses {
		endpoints = append(endpoints, c.addEndpoint(address))
	}
	c.pool.endpoints.Store(&endpoints)
	return c, nil
}

// Close drops all connections. It returns an error if the state file is out of date.
func (c *Client) Close() error {
	c.disconnect()
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	return cmp.Or(c.state.loadError, c.state.saveError)
}

// Credentials returns the credentials that the client was created with, or those of its last renewal.
func (c *Client) Credentials() *pki.Credentials { return c.credentials.Load() }

// ScaleTimeout returns timeout plus the round trips that one request may need on the slowest measured path.
func (c *Client) ScaleTimeout(timeout time.Duration) time.Duration {
	var roundTrip time.Duration
	for _, e := range c.pool.listEndpoints() {
		roundTrip = max(roundTrip, e.getRoundTrip())
	}
	return timeout + silenceRoundTrips*roundTrip
}

// Index returns the highest index seen.
func (c *Client) Index() uint64 { return c.state.readIndex() }

// ObserveIndex records an index that the caller learned elsewhere.
func (c *Client) ObserveIndex(index uint64) { c.state.raiseIndex(index) }

// restoreIndex makes a linearizable read if the state file has lost the highest index seen. Until one succeeds, local reads are refused.
func (c *Client) restoreIndex(ctx context.Context) {
	if c.state.checkIndex() == nil {
		return
	}
	if response, err := c.ListServices(ctx, &apiv1.ListServicesRequest{Linearizable: true}); err == nil {
		c.state.restoreIndex(response.Index)
	}
}

// StartRestoringIndex runs restoreIndex in the background, and must precede the client's other requests.
// Only local reads wait for it, so that it delays no write or refusal.
func (c *Client) StartRestoringIndex(ctx context.Context) {
	if c.state.checkIndex() != nil {
		c.restoration.Go(func() { c.restoreIndex(ctx) })
	}
}

// AwaitIndex waits for StartRestoringIndex. It returns an error if Index may then be less than an index that was seen before.
func (c *Client) AwaitIndex() error {
	c.restoration.Wait()
	return c.state.checkIndex()
}

// checkReadable refuses a request under policy whose index might fall.
func (c *Client) checkReadable(policy retryPolicy) error {
	if policy.needsQuorum || policy.acceptsLesserIndex {
		return nil
	}
	return c.AwaitIndex()
}

// WithOperationID returns a context whose denials print as one in the audit log. It keeps the ID that ctx has.
func WithOperationID(ctx context.Context) context.Context {
	if ctx.Value(operationIDKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, operationIDKey{}, strconv.FormatUint(rand.Uint64(), 10))
}

// withMinIndex returns a context whose writes are refused by a controller of an earlier cluster epoch than that of Index.
func (c *Client) withMinIndex(ctx context.Context) context.Context {
	return context.WithValue(ctx, minIndexKey{}, c.Index())
}

// indexed is a response that reports a log index.
type indexed[Response any] interface {
	*Response
	GetIndex() uint64
}

// callIndexed is callWithFailover, and raises the client's index to that of the answer.
func callIndexed[Response any, Pointer indexed[Response]](ctx context.Context, c *Client, policy retryPolicy, attempt attemptFunc[Response]) (*Response, error) {
	if err := c.checkReadable(policy); err != nil {
		return nil, err
	}
	ctx = WithOperationID(ctx)
	if policy.hasEffect {
		ctx = c.withMinIndex(ctx)
	}
	response, err := callWithFailover(ctx, c.pool, policy, attempt)
	if isDenial(err) && (policy == readPolicy || policy == loginPolicy) && getOutcomeIndex(err) != 0 && len(c.pool.listEndpoints()) > 1 {
		// The controller may be behind the grant.
		if responses, _ := gatherIndexed[Response, Pointer](ctx, c, policy, attempt); len(responses) > 0 && Pointer(responses[0]).GetIndex() > getOutcomeIndex(err) {
			response, err = responses[0], nil
		}
	}
	c.ObserveIndex(max(Pointer(response).GetIndex(), getOutcomeIndex(err)))
	return response, err
}

func isDenial(err error) bool {
	return errors.Is(err, apierror.PermissionDenied) || errors.Is(err, apierror.Unauthenticated)
}

// gatherIndexed is gatherResponses with the greatest index first. An error from a still greater index, such as NOT_FOUND, overrides them all.
func gatherIndexed[Response any, Pointer indexed[Response]](ctx context.Context, c *Client, policy retryPolicy, attempt attemptFunc[Response]) ([]*Response, error) {
	if err := c.checkReadable(policy); err != nil {
		return nil, err
	}
	responses, failures := gatherOutcomes(ctx, c.pool, policy, attempt)
	slices.SortStableFunc(responses, func(a, b *Response) int { return cmp.Compare(Pointer(b).GetIndex(), Pointer(a).GetIndex()) })
	if len(failures) > 0 {
		if err := selectFailure(failures); len(responses) == 0 || getOutcomeIndex(err) > Pointer(responses[0]).GetIndex() {
			c.ObserveIndex(getOutcomeIndex(err))
			return nil, err
		}
	}
	return responses, nil
}
