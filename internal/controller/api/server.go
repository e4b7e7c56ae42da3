// Package api implements the controller's HTTPS API.
package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// Request size limits, in bytes. Callers of the two larger ones are
// authenticated before their body is read.
const (
	maxRequestSize      = 64 << 10
	maxShareRequestSize = 4 << 20
	maxApplyRequestSize = apicodec.MaxApplyRequestSize
)

// minCompressedSize keeps compression off the path of small replies.
const minCompressedSize = 256 << 10

// Server holds the dependencies of the handlers. All are required.
type Server struct {
	// ReadCredentials returns the controller's current credentials.
	ReadCredentials func() *pki.Credentials
	Store           *store.Store
	Node            *consensus.Node
	Gateway         *gateway.Gateway
	Blocks          *block.Manager
	Audit           *audit.Log
	History         *console.History
	// ObserveRequest is called after each unary request.
	ObserveRequest func(procedure string, err error, duration time.Duration)

	admission admission
}

// NewHandler returns the routes of the TLS listener. Each request's context
// must derive from WithCaller.
func (s *Server) NewHandler() *http.ServeMux {
	mux := http.NewServeMux()
	options := s.buildOptions(maxRequestSize)
	mountService := func(path string, handler http.Handler) {
		mux.Handle(path, s.limitConcurrency(limitBody(handler, maxRequestSize)))
	}
	mountService(apiv1connect.NewConfigServiceHandler(s, options))
	mountService(apiv1connect.NewRuntimeServiceHandler(s, options))
	mountService(apiv1connect.NewDeviceServiceHandler(s, options))
	mountService(apiv1connect.NewClusterServiceHandler(s, options))
	mountService(apiv1connect.NewConsoleServiceHandler(s, options))
	mountService(console.Path, s.newConsoleHandler())

	_, applyHandler := apiv1connect.NewConfigServiceHandler(s, s.buildOptions(maxApplyRequestSize))
	mux.Handle(apiv1connect.ConfigServiceApplyProcedure, checkBeforeBody(limitBody(applyHandler, maxApplyRequestSize), func(request *http.Request) error {
		_, err := s.authorizeWrite(request.Context())
		return err
	}))
	sharePath, shareHandler := apiv1connect.NewBlockServiceHandler(s, s.buildOptions(maxShareRequestSize))
	mux.Handle(sharePath, checkBeforeBody(limitBody(shareHandler, maxShareRequestSize), s.authorizeController))

	mux.HandleFunc("GET /healthz", s.serveHealth)
	mux.HandleFunc("GET /.well-known/jwks.json", s.serveJWKS)
	return mux
}

// NewLocalHandler returns the routes of the Unix socket.
func (s *Server) NewLocalHandler() http.Handler {
	_, handler := apiv1connect.NewLocalServiceHandler(s, s.buildOptions(maxRequestSize))
	return handler
}

func (s *Server) buildOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxSize),
		connect.WithCompressMinBytes(minCompressedSize),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptUnary)),
	)
}

func (s *Server) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start := time.Now()
		response, err := next(ctx, request)
		s.ObserveRequest(request.Spec().Procedure, err, time.Since(start))
		return response, encodeError(err)
	}
}

func encodeError(err error) error {
	if err == nil {
		return nil
	}
	return apicodec.EncodeError(err)
}

// limitBody refuses a declared length above maxSize unread, and stops reading any
// other body there. Connect's own limit bounds the decompressed message, but
// reads the rest of an oversized body to report its size.
func limitBody(next http.Handler, maxSize int64) http.Handler {
	withCodedError := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// MaxBytesHandler passes a copy of the request.
		request.Body = limitedBody{request.Body}
		next.ServeHTTP(writer, request)
	})
	return checkBeforeBody(http.MaxBytesHandler(withCodedError, maxSize), func(request *http.Request) error {
		return apicodec.CheckRequestSize(request.ContentLength, maxSize)
	})
}

// limitedBody reports the size limit as INVALID_ARGUMENT. Connect would answer 429, which invites a retry.
type limitedBody struct{ io.ReadCloser }

func (b limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if exceeded, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = encodeError(apierror.New(apierror.InvalidArgument, "the request has more than %d bytes", exceeded.Limit))
	}
	return count, err
}

func checkBeforeBody(next http.Handler, check func(*http.Request) error) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			_ = errorWriter.Write(writer, request, encodeError(err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// Caller is the result of pki.Credentials.VerifyPeer for a connection.
type Caller struct {
	Peer pki.Peer
	Err  error
}

type callerKey struct{}

// WithCaller returns the context for the requests of one connection.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

func readPeer(ctx context.Context) (pki.Peer, error) {
	caller, found := ctx.Value(callerKey{}).(Caller)
	if !found {
		caller.Err = pki.ErrNoCertificate
	}
	if caller.Err != nil {
		return pki.Peer{}, apierror.New(apierror.Unauthenticated, "this procedure requires a valid client certificate: %.512v", caller.Err)
	}
	return caller.Peer, nil
}

// jsonCodec spells fields as the .proto files do, and refuses unknown ones. A
// misspelled min_index or dry_run must not be ignored.
type jsonCodec struct{ name string }

var errNotProtobuf = errors.New("value is not a protobuf message")

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, errNotProtobuf
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
}

func (jsonCodec) Unmarshal(content []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return errNotProtobuf
	}
	return protojson.Unmarshal(content, message)
}
