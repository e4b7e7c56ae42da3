package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// Connect answers a request that it cannot read before any interceptor runs, and
// has no hook for that answer. encodeRefusals replaces it with a coded error.

type refusalWriterKey struct{}

// refusalWriter holds back the response until the request is dispatched.
type refusalWriter struct {
	http.ResponseWriter
	// isDispatched is set by dispatchInterceptor, in the request's goroutine.
	isDispatched bool
	statusCode   int
	body         bytes.Buffer
}

func (w *refusalWriter) WriteHeader(statusCode int) {
	if w.isDispatched {
		w.ResponseWriter.WriteHeader(statusCode)
	}
	w.statusCode = statusCode
}

func (w *refusalWriter) Write(content []byte) (int, error) {
	if w.isDispatched {
		return w.ResponseWriter.Write(content)
	}
	return w.body.Write(content)
}

func (w *refusalWriter) Flush() {
	if w.isDispatched {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *refusalWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// parseRefusal reads the held response in any of the three protocols. It returns nil for a plain HTTP error.
func (w *refusalWriter) parseRefusal() *connect.Error {
	var refusal struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
	}
	if json.Unmarshal(w.body.Bytes(), &refusal) == nil {
		return connect.NewError(refusal.Code, errors.New(refusal.Message))
	}
	getField := func(name string) string {
		return cmp.Or(w.Header().Get(name), w.Header().Get(http.TrailerPrefix+name))
	}
	code, _ := strconv.ParseUint(getField("Grpc-Status"), 10, 32)
	if code == 0 {
		return nil
	}
	message, _ := url.PathUnescape(getField("Grpc-Message"))
	return connect.NewError(connect.Code(code), errors.New(message))
}

// encodeRefusals wraps a Connect handler that has dispatchInterceptor.
func encodeRefusals(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		held := &refusalWriter{ResponseWriter: writer, statusCode: http.StatusOK}
		next.ServeHTTP(held, request.WithContext(context.WithValue(request.Context(), refusalWriterKey{}, held)))
		if held.isDispatched {
			return
		}
		if refusal := held.parseRefusal(); refusal != nil {
			maps.DeleteFunc(writer.Header(), func(string, []string) bool { return true })
			_ = errorWriter.Write(writer, request, encodeRefusal(refusal))
			return
		}
		if held.statusCode == http.StatusNotFound {
			writer.Header().Set(apicodec.ErrorCodeHeader, apierror.NotFound.Error())
		} else if held.statusCode >= http.StatusBadRequest {
			writer.Header().Set(apicodec.ErrorCodeHeader, apierror.InvalidArgument.Error())
		}
		writer.WriteHeader(held.statusCode)
		_, _ = held.body.WriteTo(writer)
	})
}

// encodeRefusal invites a retry only if the transfer failed. Connect's 429 for an oversized request would too.
func encodeRefusal(refusal *connect.Error) error {
	code := apierror.InvalidArgument
	if cause := refusal.Code(); cause == connect.CodeCanceled || cause == connect.CodeDeadlineExceeded || cause == connect.CodeUnknown {
		code = apierror.Unavailable
	}
	return encodeError(apierror.New(code, "%s", refusal.Message()))
}

// dispatchInterceptor tells encodeRefusals that a procedure's handler answers the request.
type dispatchInterceptor struct{}

func markDispatched(ctx context.Context) {
	if held, found := ctx.Value(refusalWriterKey{}).(*refusalWriter); found {
		held.isDispatched = true
	}
}

func (dispatchInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		markDispatched(ctx)
		return next(ctx, request)
	}
}

func (dispatchInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler runs before the request is read, so it sees Connect's refusal.
func (dispatchInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		markDispatched(ctx)
		err := next(ctx, conn)
		if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Meta().Get(apicodec.ErrorCodeHeader) == "" {
			return encodeRefusal(refusal)
		}
		return err
	}
}
