package adminapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// listeners is a set of a controller's HTTP listeners.
type listeners uint8

const (
	onNetwork listeners = 1 << iota
	// onLocalSocket needs no identity and no lease: access to the data directory is the authorization.
	onLocalSocket
	onBoth = onNetwork | onLocalSocket
)

// rule says who may call a procedure. With PermissionNone the handler
// authenticates the device, router or controller itself, or needs nobody.
type rule struct {
	permission store.Permission
	listeners  listeners
}

// rules has every route. One that is absent is not served. The log restricts the
// content of a write with PermissionSupport.
var rules = map[string]rule{
	apiv1connect.ConfigServiceListPagesProcedure:         {store.PermissionRead, onBoth},
	apiv1connect.ConfigServiceListProcedure:              {store.PermissionRead, onBoth},
	apiv1connect.ConfigServiceExplainProcedure:           {store.PermissionRead, onBoth},
	apiv1connect.ConfigServiceApplyProcedure:             {store.PermissionSupport, onNetwork},
	apiv1connect.ConfigServiceResolveRequestProcedure:    {store.PermissionSupport, onNetwork},
	apiv1connect.ConfigServiceCreateEnrollmentProcedure:  {store.PermissionSupport, onBoth},
	apiv1connect.ConfigServiceListPendingBlocksProcedure: {store.PermissionRead, onNetwork},
	apiv1connect.ConfigServiceBlockProcedure:             {store.PermissionSupport, onNetwork},

	apiv1connect.RuntimeServiceListRoutersProcedure:     {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListTerminatorsProcedure: {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListLinksProcedure:       {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListCircuitsProcedure:    {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListDevicesProcedure:     {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServicePredictLossProcedure:     {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListUnrenewedProcedure:   {store.PermissionRead, onBoth},
	apiv1connect.RuntimeServiceListNamesProcedure:       {store.PermissionRead, onBoth},

	apiv1connect.ClusterServiceGetStatusProcedure:        {store.PermissionRead, onBoth},
	apiv1connect.ClusterServiceWatchAuditProcedure:       {store.PermissionRead, onBoth},
	apiv1connect.ClusterServiceReadAuditProcedure:        {store.PermissionRead, onBoth},
	apiv1connect.ClusterServiceBackupProcedure:           {store.PermissionAdminister, onBoth},
	apiv1connect.ClusterServiceTransferLeaderProcedure:   {store.PermissionAdminister, onNetwork},
	apiv1connect.ClusterServiceStepTimeProcedure:         {store.PermissionAdminister, onNetwork},
	apiv1connect.ClusterServiceRotateSigningKeyProcedure: {store.PermissionAdminister, onNetwork},

	console.Path: {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceGetHistoryProcedure:       {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceGetNetworkProcedure:       {store.PermissionRead, onBoth},
	apiv1connect.ConsoleServiceGetLoadProcedure:          {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceListCallersProcedure:      {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceDescribeIdentityProcedure: {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceDescribeServiceProcedure:  {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceDescribeRouterProcedure:   {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceListEventsProcedure:       {store.PermissionRead, onNetwork},
	apiv1connect.ConsoleServiceSearchProcedure:           {store.PermissionRead, onNetwork},

	apiv1connect.EditorServiceFindObjectsProcedure: {store.PermissionRead, onNetwork},
	apiv1connect.EditorServiceGetDocumentProcedure: {store.PermissionRead, onNetwork},
	apiv1connect.EditorServicePreviewEditProcedure: {store.PermissionAdminister, onNetwork},

	apiv1connect.DeviceServiceEnrollProcedure:           {store.PermissionNone, onNetwork},
	apiv1connect.DeviceServiceLoginProcedure:            {store.PermissionNone, onNetwork},
	apiv1connect.DeviceServiceListServicesProcedure:     {store.PermissionNone, onNetwork},
	apiv1connect.DeviceServiceGetDirectoryProcedure:     {store.PermissionNone, onNetwork},
	apiv1connect.DeviceServiceRenewCertificateProcedure: {store.PermissionNone, onNetwork},
	apiv1connect.DeviceServiceGetOidcClientProcedure:    {store.PermissionNone, onNetwork},

	apiv1connect.BlockServiceShareBlocksProcedure: {store.PermissionNone, onNetwork},

	apiv1connect.LocalServiceRecoverProcedure:   {store.PermissionNone, onLocalSocket},
	apiv1connect.LocalServiceTrustDiskProcedure: {store.PermissionNone, onLocalSocket},

	protocol.EpochPath:       {store.PermissionNone, onNetwork},
	"/healthz":               {store.PermissionNone, onBoth},
	"/.well-known/jwks.json": {store.PermissionNone, onNetwork},
}

// access is what the authorization of one request needs besides the caller's certificate.
type access struct {
	required store.Permission
	isLocal  bool
	// idToken is the bearer token of the Authorization header, or empty.
	idToken string
	// operationID is the value of apicodec.OperationHeader, or 0.
	operationID uint64
	header      http.Header
	// sourceAddress is the remote address of the connection.
	sourceAddress string
}

type accessKey struct{}

// readAccess requires an admin of a request that did not pass through applyRules.
func readAccess(ctx context.Context) access {
	current, _ := ctx.Value(accessKey{}).(access)
	if current.required == store.PermissionNone {
		current.required = store.PermissionAdminister
	}
	return current
}

// applyRules serves the routes that rules lists for listener, and passes each one's permission to its handler.
func applyRules(routes *http.ServeMux, listener listeners) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		if strings.HasPrefix(path+"/", console.Path) {
			path = console.Path
		}
		matched := rules[path]
		if matched.listeners&listener == 0 {
			http.NotFound(writer, request)
			return
		}
		current := access{required: matched.permission, isLocal: listener == onLocalSocket, header: request.Header, sourceAddress: request.RemoteAddr}
		current.operationID, _ = strconv.ParseUint(request.Header.Get(apicodec.OperationHeader), 10, 64)
		if scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
			current.idToken = credential
		}
		minIndex, _ := strconv.ParseUint(request.Header.Get(apicodec.MinIndexHeader), 10, 64)
		ctx := consensus.WithMinIndex(request.Context(), minIndex)
		routes.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, accessKey{}, current)))
	})
}
