package sdk

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
)

// Match these errors with errors.Is. They end a call at once.
var (
	// ErrPermissionDenied means that no policy allows the operation.
	ErrPermissionDenied error = apierror.PermissionDenied
	// ErrUnauthenticated means that the identity, its key or its ID token is not valid.
	ErrUnauthenticated error = apierror.Unauthenticated
	// ErrNotFound means that a name does not exist.
	ErrNotFound error = apierror.NotFound
	// ErrInvalidArgument means that the request can never succeed as given.
	ErrInvalidArgument error = apierror.InvalidArgument
	// ErrLeaseExpired means that every reachable controller has been without
	// quorum for too long. It is first retried for 0.3 s.
	ErrLeaseExpired error = apierror.LeaseExpired
	// ErrOutcomeUnknown means that a host may have received the early data of a failed DialEarly or DialIdempotent,
	// or, from Conn.Err and Client.Shutdown, that the peer of a closed connection may have received all of its data.
	ErrOutcomeUnknown error = apierror.OutcomeUnknown
	// ErrNoQuorum means that Enroll reached no majority of the controllers. The token is unused.
	ErrNoQuorum error = apierror.NoQuorum
	// ErrReset means that a connection ended before its data was complete.
	ErrReset = stream.ErrReset
	// ErrClosed means that the Client is closed. It also matches net.ErrClosed.
	ErrClosed = client.ErrClosed
)

// These errors are retried. When a context ends, the error that the call
// returns matches both the context's error and the last of these.
var (
	// ErrNoTerminator means that no host of the service is online, or not the one that the dial names.
	// It ends the call after 0.3 s, unless the dial names no host and the service has lost one in the last 10 s.
	ErrNoTerminator error = apierror.NoTerminator
	// ErrNoPath means that no chain of links leads to a host.
	ErrNoPath error = apierror.NoPath
	// ErrRejected means that the host refused the connection.
	ErrRejected error = apierror.Rejected
	// ErrOverloaded means that a router, host or controller shed the request.
	// If a router or every host keeps refusing, it ends a dial within about 2 s.
	ErrOverloaded error = apierror.Overloaded
	// ErrUnavailable means that no router or no controller answered.
	ErrUnavailable error = apierror.Unavailable
)
