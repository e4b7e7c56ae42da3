package sdk

import (
	"errors"
	"fmt"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/stream"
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
	// quorum for too long. It alone is first retried, for 2 s.
	ErrLeaseExpired error = apierror.LeaseExpired
	// ErrOutcomeUnknown means that a host may have received the early data of a failed DialEarly.
	ErrOutcomeUnknown error = apierror.OutcomeUnknown
	// ErrReset means that a connection ended before its data was complete.
	ErrReset = stream.ErrReset
	// ErrClosed means that the Client is closed. It also matches net.ErrClosed.
	ErrClosed = fmt.Errorf("holdfast client: %w", net.ErrClosed)
)

// These errors are retried. When a context ends, the error that the call
// returns matches both the context's error and the last of these.
var (
	// ErrNoTerminator means that no host of the service is online.
	ErrNoTerminator error = apierror.NoTerminator
	// ErrNoPath means that no chain of links leads to a host.
	ErrNoPath error = apierror.NoPath
	// ErrRejected means that the host refused the connection.
	ErrRejected error = apierror.Rejected
	// ErrOverloaded means that a router or controller shed the request.
	ErrOverloaded error = apierror.Overloaded
	// ErrUnavailable means that no router or no controller answered.
	ErrUnavailable error = apierror.Unavailable
)

// convertStaleDenial makes err transient if its controller had not yet applied the
// enrollment. A router cannot tell, because it learns each controller's index late.
func (c *Client) convertStaleDenial(err error) error {
	denial, ok := errors.AsType[*apierror.Error](err)
	if !ok || denial.Code != apierror.Unauthenticated || denial.Index == 0 || denial.Index >= c.enrolledIndex {
		return err
	}
	return apierror.New(apierror.Unavailable, "a controller at index=%d, behind the identity file's index=%d, answered %v", denial.Index, c.enrolledIndex, err)
}

// isTransient reports whether repeating the operation can succeed.
func isTransient(err error) bool {
	switch apierror.CodeOf(err) {
	case apierror.PermissionDenied, apierror.Unauthenticated, apierror.NotFound,
		apierror.InvalidArgument, apierror.LeaseExpired:
		return false
	}
	return !errors.Is(err, ErrClosed) && !errors.Is(err, ErrReset)
}
