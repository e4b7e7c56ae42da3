// Package console implements the web console: its page, and the
// history, network summary and search behind it. Its callers authorize requests.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// Path is where the handler of NewHandler must be mounted.
const Path = "/console/"

// Trusted Types with no policy make the browser refuse every assignment of a
// string to an HTML sink, so that a name cannot become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var staticFiles embed.FS

// NewHandler serves the page and its data. Each data route takes its request
// message as JSON in the query parameter "request". No route has an effect.
func NewHandler(service apiv1connect.ConsoleServiceHandler,
	getStatus func(context.Context, *apiv1.GetStatusRequest) (*apiv1.ClusterStatus, error),
	predictLoss func(context.Context, *apiv1.PredictLossRequest) (*apiv1.PredictLossResponse, error),
) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+Path+"data/status", newDataHandler(getStatus))
	mux.Handle("GET "+Path+"data/history", newDataHandler(service.GetHistory))
	mux.Handle("GET "+Path+"data/network", newDataHandler(service.GetNetwork))
	mux.Handle("GET "+Path+"data/search", newDataHandler(service.Search))
	mux.Handle("GET "+Path+"data/identity", newDataHandler(service.DescribeIdentity))
	mux.Handle("GET "+Path+"data/service", newDataHandler(service.DescribeService))
	mux.Handle("GET "+Path+"data/router", newDataHandler(service.DescribeRouter))
	mux.Handle("GET "+Path+"data/events", newDataHandler(eventLister(service.ListEvents).listWithLaterEvents))
	mux.Handle("GET "+Path+"data/callers", newDataHandler(service.ListCallers))
	mux.Handle("GET "+Path+"data/load", newDataHandler(service.GetLoad))
	mux.Handle("GET "+Path+"data/what-if", newDataHandler(predictLoss))
	mux.HandleFunc("GET "+Path+"{$}", serveFile)
	mux.HandleFunc("GET "+Path+"{file}", serveFile)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

// Blocker changes whether an identity is blocked. *apiclient.Client is one.
type Blocker interface {
	Block(ctx context.Context, identity string) (*apiv1.BlockResponse, error)
	Unblock(ctx context.Context, identity string) (*apiv1.ApplyResponse, error)
}

// AddActions adds the routes that have an effect to next. They take a BlockRequest as the data routes
// take theirs, by POST only, and refuse a request that a page of another origin has caused.
func AddActions(next http.Handler, blocker Blocker) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("POST "+Path+"data/block", newDataHandler(func(ctx context.Context, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
		return blocker.Block(ctx, request.Identity)
	}))
	mux.Handle("POST "+Path+"data/unblock", newDataHandler(func(ctx context.Context, request *apiv1.BlockRequest) (*apiv1.ApplyResponse, error) {
		return blocker.Unblock(ctx, request.Identity)
	}))
	return http.NewCrossOriginProtection().Handler(mux)
}

func serveFile(writer http.ResponseWriter, request *http.Request) {
	http.ServeFileFS(writer, request, staticFiles, path.Join("static", path.Clean("/"+request.PathValue("file"))))
}

type messagePointer[Message any] interface {
	*Message
	proto.Message
}

func newDataHandler[Request any, Pointer messagePointer[Request], Response proto.Message](call func(context.Context, Pointer) (Response, error)) http.HandlerFunc {
	answer := func(request *http.Request) ([]byte, error) {
		message := Pointer(new(Request))
		if err := request.ParseForm(); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "the parameters are invalid: %.256v", err)
		}
		if encoded := request.Form.Get("request"); encoded != "" {
			if err := protojson.Unmarshal([]byte(encoded), message); err != nil {
				return nil, apierror.New(apierror.InvalidArgument, "parameter request is invalid: %.256v", err)
			}
		}
		response, err := call(request.Context(), message)
		if err != nil {
			return nil, err
		}
		return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response)
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		content, err := answer(request)
		if err != nil {
			code := apierror.CodeOf(err)
			writer.WriteHeader(selectHTTPStatus(code))
			content, _ = json.Marshal(map[string]string{"code": code.Error(), "message": apierror.ToProto(err).Message})
		}
		_, _ = writer.Write(content)
	}
}

func selectHTTPStatus(code apierror.Code) int {
	switch code {
	case apierror.InvalidArgument:
		return http.StatusBadRequest
	case apierror.Unauthenticated:
		return http.StatusUnauthorized
	case apierror.PermissionDenied:
		return http.StatusForbidden
	case apierror.NotFound:
		return http.StatusNotFound
	default:
		return http.StatusServiceUnavailable
	}
}
