package traffic

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// reply is the outcome of one request.
type reply struct {
	// conn is open if err is nil.
	conn *sdk.Conn
	// seed determines the bodies and pushed messages that follow the request.
	seed uint64
	// arrival is the offset of the first reply byte, or of the failure.
	arrival time.Duration
	err     error
	// repeatCount counts the repeats of the request after an unknown outcome.
	repeatCount uint32
	// deadHostRepeatCount counts those that followed an attempt during which a host of the service was down.
	deadHostRepeatCount uint32
}

func (r *reply) isWrong() bool { return errors.Is(r.err, errWrongReply) }

// repeatDelay precedes the repeat of a request whose outcome is unknown.
const repeatDelay = 5 * time.Millisecond

// errWrongReply is a plain error, so that no error of the product matches it.
var errWrongReply = errors.New("the reply failed verification")

// classifyError returns the code that the history records for err.
func classifyError(err error) apierror.Code {
	code := apierror.CodeOf(err)
	if code == apierror.Internal && !errors.Is(err, apierror.Internal) && !errors.Is(err, errWrongReply) {
		// A timeout or reset carries no code.
		return apierror.Unavailable
	}
	return code
}

// dialWithRequest returns a stream to service on which request has been sent.
func dialWithRequest(ctx context.Context, client *sdk.Client, mode scenario.DialMode, service *plan.Service, request []byte) (conn *sdk.Conn, err error) {
	switch {
	case service.HostName != "":
		conn, err = client.DialHost(ctx, service.Name, service.HostName)
	case mode == scenario.DialEarly:
		return client.DialEarly(ctx, service.Name, request)
	case mode == scenario.DialIdempotent:
		return client.DialIdempotent(ctx, service.Name, request)
	default:
		conn, err = client.Dial(ctx, service.Name)
	}
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	_ = conn.SetWriteDeadline(deadline)
	if _, err := conn.Write(request); err != nil {
		_ = conn.Abort()
		return nil, err
	}
	_ = conn.SetWriteDeadline(time.Time{})
	return conn, nil
}

// isRepeatable reports whether a dial has failed only because its early data could not go to a second host.
func isRepeatable(err error) bool {
	finalErrors := []error{sdk.ErrPermissionDenied, sdk.ErrUnauthenticated, sdk.ErrNotFound, sdk.ErrLeaseExpired, sdk.ErrOverloaded}
	return errors.Is(err, sdk.ErrOutcomeUnknown) && !slices.Contains(finalErrors, error(apierror.CodeOf(err)))
}

// sendRequest sends a random request to service, and verifies the reply.
// The caller carries out the bodies of a requestTransfer. ctx must have a deadline.
func (d *device) sendRequest(ctx context.Context, client *sdk.Client, mode scenario.DialMode, service *plan.Service, header requestHeader) (result reply) {
	buffers := d.owner.exchanges.get()
	defer d.owner.exchanges.put(buffers)
	fillPattern(buffers.request, rand.Uint64(), uint64(d.Identity))
	header.encode(buffers.request)
	result.seed = buffers.computeSeed()
	child, attemptStart := d.owner.child, d.owner.child.Now()
	conn, err := dialWithRequest(ctx, client, mode, service, buffers.request)
	// The SDK never repeats early data that a host may have got. This request is
	// idempotent, so the device does, within the same deadline.
	for isRepeatable(err) && process.Sleep(ctx, repeatDelay) {
		result.repeatCount++
		if slices.ContainsFunc(service.Hosts, func(host plan.NodeID) bool { return !child.Truth.IsRunningThroughout(host, attemptStart, child.Now()) }) {
			result.deadHostRepeatCount++
		}
		attemptStart = child.Now()
		conn, err = dialWithRequest(ctx, client, mode, service, buffers.request)
	}
	if err != nil {
		result.arrival = d.owner.child.Now()
		result.err = err
		return result
	}
	deadline, _ := ctx.Deadline()
	_ = conn.SetReadDeadline(deadline)
	count, err := conn.Read(buffers.reply)
	result.arrival = d.owner.child.Now()
	if err == nil {
		_, err = io.ReadFull(conn, buffers.reply[count:])
	}
	if err == nil && !buffers.verifyReply(service.HostName+service.Name, d.credentials.Name) {
		err = errWrongReply
	}
	if err == nil && header.kind == requestOnce {
		// A large reply takes as long as its share of a line dictates, so it fails only if it stalls.
		err = receiveBody(conn, result.seed, header.downloadBytes, func(int) {
			_ = conn.SetReadDeadline(time.Now().Add(d.owner.traffic.ConnectTimeout))
		})
	}
	_ = conn.SetReadDeadline(time.Time{})
	if err != nil {
		_ = conn.Abort()
	}
	result.conn = conn
	result.err = err
	return result
}
