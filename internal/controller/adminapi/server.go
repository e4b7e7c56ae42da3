// Package adminapi implements the controller's HTTPS API.
package adminapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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
	AdvertiseAddress string
	// ReadCredentials returns the controller's current credentials.
	ReadCredentials func() *pki.Credentials
	// ReadSavedRootID names the root of the chain in the controller's credentials file.
	ReadSavedRootID func() pki.RootID
	// CheckCredentialsFile returns an error if that file can keep no change.
	CheckCredentialsFile func() error
	Store                *store.Store
	Node                 *consensus.Node
	Gateway              *routerapi.Gateway
	Blocks               *block.Manager
	Audit                *audit.Log
	History              *console.History
	Devices              *presence.Table
	Mismatches           *Mismatches
	// ObserveRequest is called after each unary request.
	ObserveRequest func(procedure string, err error, duration time.Duration)

	admission admission
	members   memberHistory
	ties      diagnosis.TieCache
}

// NewHandler returns the routes of the TLS listener. Each request's context
// must derive from WithCaller.
func (s *Server) NewHandler() http.Handler {
	return s.observeCertificates(applyQuorumTimeout(applyRules(s.newRoutes(), onNetwork)))
}

// applyQuorumTimeout passes apicodec.QuorumTimeoutHeader to the consensus node. It ignores a malformed value.
func applyQuorumTimeout(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if timeoutMs, err := strconv.ParseUint(request.Header.Get(apicodec.QuorumTimeoutHeader), 10, 32); err == nil {
			request = request.WithContext(consensus.WithQuorumTimeout(request.Context(), time.Duration(timeoutMs)*time.Millisecond))
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) newRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	options := s.buildOptions(maxRequestSize)
	mountService := func(path string, handler http.Handler) {
		mux.Handle(path, s.limitConcurrency(limitBody(encodeRefusals(handler), maxRequestSize)))
	}
	mountService(apiv1connect.NewConfigServiceHandler(s, options))
	mountService(apiv1connect.NewRuntimeServiceHandler(s, options))
	mountService(apiv1connect.NewDeviceServiceHandler(s, options))
	mountService(apiv1connect.NewClusterServiceHandler(s, options))
	mountService(apiv1connect.NewConsoleServiceHandler(s, options))
	mountService(apiv1connect.NewEditorServiceHandler(s, options))
	mountService(apiv1connect.NewLocalServiceHandler(s, options))
	mux.Handle(console.Path, s.limitConcurrency(limitBody(s.newConsoleHandler(), maxRequestSize)))

	_, applyHandler := apiv1connect.NewConfigServiceHandler(s, s.buildOptions(maxApplyRequestSize))
	mux.Handle(apiv1connect.ConfigServiceApplyProcedure, checkBeforeBody(limitBody(encodeRefusals(applyHandler), maxApplyRequestSize), s.authorizeApplyBody))
	mux.Handle(apiv1connect.EditorServicePreviewEditProcedure, s.newPreviewHandler())
	mux.Handle(apiv1connect.ConsoleServiceSearchProcedure, s.newSearchHandler())
	sharePath, shareHandler := apiv1connect.NewBlockServiceHandler(s, s.buildOptions(maxShareRequestSize))
	mux.Handle(sharePath, checkBeforeBody(limitBody(encodeRefusals(shareHandler), maxShareRequestSize), s.authorizeController))

	mux.Handle("POST "+protocol.EpochPath, s.limitConcurrency(limitBody(http.HandlerFunc(s.receiveEpochs), maxEpochReportSize)))
	mux.HandleFunc("GET /healthz", s.serveHealth)
	mux.HandleFunc("GET /.well-known/jwks.json", s.serveJWKS)
	return mux
}

// NewLocalHandler returns the routes of the Unix socket.
func (s *Server) NewLocalHandler() http.Handler {
	return applyRules(s.newRoutes(), onLocalSocket)
}

func (s *Server) buildOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		buildCodecOptions(maxSize),
		connect.WithCompressMinBytes(minCompressedSize),
		connect.WithInterceptors(dispatchInterceptor{}, connect.UnaryInterceptorFunc(s.interceptUnary)),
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
	return checkBeforeBody(http.MaxBytesHandler(next, maxSize), func(request *http.Request) error {
		return apicodec.CheckRequestSize(request.ContentLength, maxSize)
	})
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
	// Recheck, if set, returns why the roots that are trusted now no longer verify Peer, or nil.
	Recheck func() error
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
	} else if caller.Err == nil && caller.Recheck != nil {
		caller.Err = caller.Recheck()
	}
	if caller.Err != nil {
		return pki.Peer{}, apierror.New(apierror.Unauthenticated, "this procedure requires a valid client certificate: %.512v", caller.Err)
	}
	return caller.Peer, nil
}
