package tunnel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	// continueTimeout is how long a server may take to answer Expect: 100-continue before the proxy asks for the body.
	continueTimeout = time.Second
	// maxDiscardedResponseSize bounds what a server may send to a closed client whose upload it has not yet read.
	maxDiscardedResponseSize = 16 << 20
)

// httpExchange relays one request and its response. The two directions are independent, so the
// response may begin or end before the request has. The upload is the watch of the session's requests.
type httpExchange struct {
	session *httpSession
	server  *serverConn
	request *httpRequest
	// ctx ends with the client's failure or with the session, which ends the server's connection.
	ctx    context.Context
	cancel context.CancelCauseFunc

	toServer, toClient *discardingWriter
	// isRequestRead is set once the body has been read to its end, and uploadEnded is closed once it is also written or has failed.
	isRequestRead atomic.Bool
	uploadEnded   chan struct{}
	// isEOFRelayed is set once the server has been sent the client's EOF.
	isEOFRelayed       atomic.Bool
	isResponseComplete atomic.Bool
	hasSentContinue    bool
}

// runExchange sends header and the body of request to session.server. It leaves that set only if the response is complete.
func runExchange(session *httpSession, request *httpRequest, header string) sessionAction {
	x := &httpExchange{
		session: session, server: session.server, request: request, uploadEnded: make(chan struct{}),
		toServer: newDiscardingWriter(session.server.conn, session.touch), toClient: newDiscardingWriter(session.client, session.touch),
	}
	x.ctx, x.cancel = context.WithCancelCause(session.ctx)
	defer x.cancel(nil)
	defer context.AfterFunc(x.ctx, x.breakServerConn)()
	defer session.client.StartMonitor(x.server.conn, func() { x.cancel(net.ErrClosed) })()
	session.requests.startWatch(func() error { return x.relayRequest(header) })

	// The client's complete upload is still delivered after it has closed its socket.
	cancelAfterUpload := sync.OnceFunc(func() {
		watchEnded := session.requests.watchEnded
		go func() {
			<-watchEnded
			x.cancel(net.ErrClosed)
		}()
	})
	x.toClient.onDiscard = func(discardedSize int64) {
		if cancelAfterUpload(); discardedSize > maxDiscardedResponseSize {
			x.cancel(net.ErrClosed)
		}
	}

	response, err := x.awaitFinalResponse()
	switch {
	case err != nil:
		return x.reportMissingResponse(err)
	case response.status == http.StatusSwitchingProtocols && !session.released.awaitUploads():
		x.abort()
		return actionDeliverAndAbort
	case response.status == http.StatusSwitchingProtocols && request.bodySize != 0:
		return x.relayUpgradedStreams(response)
	case response.status == http.StatusSwitchingProtocols:
		return x.switchProtocols(response)
	}
	return x.relayResponse(response)
}

// breakServerConn resets the server's connection, unless the client had ended its output: that data is still delivered.
func (x *httpExchange) breakServerConn() {
	if x.isEOFRelayed.Load() {
		x.server.conn.Close()
	} else {
		relay.Abort(x.server.conn)
	}
}

// abort ends both connections.
func (x *httpExchange) abort() sessionAction {
	x.breakServerConn()
	x.session.server = nil
	return actionAbort
}

// relayRequest returns when the next request begins or the client's input ends. The server learns of that end.
func (x *httpExchange) relayRequest(header string) error {
	source, output := x.session.requests.Reader, bufio.NewWriter(x.toServer)
	_, _ = output.WriteString(header)
	err := copyBody(output, source, x.request.bodySize)
	x.isRequestRead.Store(err == nil)
	if err == nil || relay.IsEOF(err) {
		_ = output.Flush()
	} else {
		x.cancel(err)
	}
	close(x.uploadEnded)
	if err == nil && x.request.isUpgrade() {
		// Line ends may be data of the next protocol.
		_, err = source.Peek(1)
	} else if err == nil {
		err = awaitMessage(source)
	}
	return x.relayInputEnd(err)
}

// relayInputEnd tells the server of err, which has ended the client's input unless it is nil, and returns it.
func (x *httpExchange) relayInputEnd(err error) error {
	switch {
	case relay.IsEOF(err):
		// Only the server can tell whether a half-close abandons the request.
		x.isEOFRelayed.Store(x.server.closeOutput())
	case err != nil && !errors.Is(err, os.ErrDeadlineExceeded) && !x.isResponseComplete.Load():
		x.cancel(err)
	}
	return err
}

// awaitFinalResponse relays the interim responses. The client gets at most one 100 Continue, because a second hangs Java's HttpClient.
func (x *httpExchange) awaitFinalResponse() (*httpResponse, error) {
	responses := &x.server.responses
	if x.request.expectsContinue() {
		select {
		case <-responses.watchEnded:
		case <-time.After(continueTimeout):
			x.relayInterimResponse(&httpResponse{status: http.StatusContinue, reason: "Continue"})
		}
	}
	for err := responses.awaitWatch(); ; err = awaitMessage(responses.Reader) {
		var response *httpResponse
		if err == nil {
			response, err = readResponse(responses.Reader, x.request.method)
		}
		switch {
		case err != nil:
			return nil, err
		case response.status == http.StatusSwitchingProtocols && !x.request.isUpgrade():
			return nil, fmt.Errorf("status=%d answers a request with no Upgrade field", response.status)
		case response.status == http.StatusSwitchingProtocols, response.status >= http.StatusOK:
			return response, nil
		}
		x.relayInterimResponse(response)
	}
}

func (x *httpExchange) relayInterimResponse(response *httpResponse) {
	isContinue := response.status == http.StatusContinue
	if x.request.version == version10 || isContinue && x.hasSentContinue {
		return
	}
	x.hasSentContinue = x.hasSentContinue || isContinue
	_, _ = x.toClient.Write([]byte(response.encode(response.fields.omitHopByHop())))
}

// mayOmitBody reports whether the client's next bytes may be either the body or another request.
func (x *httpExchange) mayOmitBody() bool {
	return x.request.expectsContinue() && !x.hasSentContinue && !x.isRequestRead.Load()
}

// reportMissingResponse never repeats the request, which the server may have executed.
func (x *httpExchange) reportMissingResponse(cause error) sessionAction {
	session, clientError := x.session, context.Cause(x.ctx)
	x.abort()
	if _, isMalformed := errors.AsType[statusError](clientError); isMalformed {
		return session.refuseAndClose(clientError)
	} else if clientError != nil {
		return actionAbort
	}
	if endError := x.server.responses.watchError; endError != nil && x.server.isReused && x.request.isIdempotent() {
		// The server's idle timeout may have crossed the request. A client repeats it by its own rules if its connection ends too.
		if relay.IsEOF(endError) {
			return actionDrainAndClose
		}
		return actionAbort
	}
	isPersistent := x.request.isPersistent() && !x.mayOmitBody()
	refusal := statusError{fmt.Errorf("the server has sent no valid response, and may have received the request: %w", cause), http.StatusBadGateway}
	if session.writeRefusal(x.request, refusal, isPersistent) != nil {
		return actionAbort
	}
	if !isPersistent {
		return actionDrainAndClose
	}
	if <-x.uploadEnded; !x.isRequestRead.Load() {
		return actionDrainAndClose
	}
	return actionContinue
}

// relayUpgradedStreams is switchProtocols for a request with a body. A pipe can take over only while neither direction
// is blocked, and the upload may depend on the download. So the exchange itself relays both until their EOF.
func (x *httpExchange) relayUpgradedStreams(response *httpResponse) sessionAction {
	requests := &x.session.requests
	requestEnded := requests.watchEnded
	requests.startWatch(func() error {
		if <-requestEnded; requests.watchError != nil {
			return requests.watchError
		}
		return x.relayInputEnd(copyBody(bufio.NewWriter(x.toServer), requests.Reader, sizeUntilEOF))
	})
	output := bufio.NewWriter(x.toClient)
	_, _ = output.WriteString(response.encode(response.fields))
	err := copyBody(output, x.server.responses.Reader, sizeUntilEOF)
	_ = output.Flush()
	return x.finishExchange(err, requests.watchEnded, true)
}

// switchProtocols joins the connections of a request with no body.
func (x *httpExchange) switchProtocols(response *httpResponse) sessionAction {
	client := x.session.client
	_, _ = x.toClient.Write(append([]byte(response.encode(response.fields)), peekBuffered(x.server.responses.Reader)...))
	<-x.uploadEnded
	_ = client.SetReadDeadline(time.Now())
	_ = x.session.requests.awaitWatch()
	_ = client.SetReadDeadline(time.Time{})
	if x.ctx.Err() != nil {
		return x.abort()
	}
	return x.session.joinConnections("")
}

func (x *httpExchange) relayResponse(response *httpResponse) sessionAction {
	keepsServer := x.request.isPersistent() && response.isPersistent() && response.bodySize != sizeUntilEOF
	// A client that has sent a body must learn how the server closes.
	outlivesServer := x.request.isPersistent() && response.bodySize != sizeUntilEOF && x.request.bodySize == 0
	keepsClient := (keepsServer || outlivesServer) && !x.mayOmitBody() && !x.mustDecode(response)
	x.server.hasUnconfirmedBody = x.request.bodySize != 0
	err := x.copyResponse(response, keepsClient)
	switch action := x.finishExchange(err, x.uploadEnded, relay.IsEOF(err)); {
	case action != actionContinue:
		return action
	case !keepsClient || !x.isRequestRead.Load():
		return actionClose
	case !keepsServer:
		x.session.releaseServer()
	}
	x.server.isReused = true
	return actionContinue
}

// finishExchange follows the download, whose copyBody has returned downloadError. The other parameters are those of awaitUpload.
func (x *httpExchange) finishExchange(downloadError error, uploadEnded <-chan struct{}, hasServerEnded bool) sessionAction {
	if downloadError != nil && !relay.IsEOF(downloadError) {
		return x.abort()
	}
	if isClosed(x.toClient.failed) {
		<-x.ctx.Done()
		return x.abort()
	}
	x.server.responses.watchForMessage()
	hasServerEnded, err := x.awaitUpload(uploadEnded, hasServerEnded)
	switch {
	case x.ctx.Err() != nil:
		return x.abort()
	case err != nil:
		// The response is complete, and the request is not.
		x.abort()
		return actionDeliverAndAbort
	case hasServerEnded:
		return actionClose
	}
	return actionContinue
}

// mustDecode reports whether the client does not know the response's chunked coding. Only an EOF can then end the body.
func (x *httpExchange) mustDecode(response *httpResponse) bool {
	return x.request.version == version10 && response.bodySize == sizeChunked
}

// copyResponse has the result of copyBody.
func (x *httpExchange) copyResponse(response *httpResponse, keepsClient bool) (err error) {
	source, output := x.server.responses.Reader, bufio.NewWriter(x.toClient)
	fields := response.fields.omitHopByHop().appendConnection(x.request.version, keepsClient)
	if x.mustDecode(response) {
		_, _ = output.WriteString(response.encode(fields.omitNames("transfer-encoding", "trailer")))
		err = decodeChunks(output, source)
	} else {
		_, _ = output.WriteString(response.encode(fields))
		err = copyBody(output, source, response.bodySize)
	}
	x.isResponseComplete.Store(err == nil)
	_ = output.Flush()
	return err
}

// errUploadInterrupted says that the server has stopped receiving before the end of the request.
var errUploadInterrupted = errors.New("the server's connection ended during the upload")

// awaitUpload follows the response, which hasServerEnded says ends with an EOF. Until uploadEnded is closed,
// the end of the server's output passes to the client. It returns whether an EOF has.
func (x *httpExchange) awaitUpload(uploadEnded <-chan struct{}, hasServerEnded bool) (isClientHalfClosed bool, err error) {
	responses := &x.server.responses
	serverEnded := responses.watchEnded
	for {
		if hasServerEnded {
			if !x.session.released.awaitUploads() {
				return false, errUploadInterrupted
			}
			_ = x.session.client.CloseWrite()
			serverEnded = nil
		}
		if x.isRequestRead.Load() {
			// Only the last write remains, which reports a failure itself.
			serverEnded = nil
		}
		select {
		case <-uploadEnded:
			if !isClosed(x.toServer.failed) {
				return hasServerEnded, nil
			}
		case <-x.toServer.failed:
		case <-serverEnded:
			if hasServerEnded = relay.IsEOF(responses.watchError); hasServerEnded {
				continue
			} else if responses.watchError == nil {
				// No request has asked for this data.
				serverEnded = nil
				continue
			}
		case <-x.ctx.Done():
		}
		return hasServerEnded, errUploadInterrupted
	}
}
