package api

import "github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"

type pendingHandlers struct {
	apiv1connect.UnimplementedRuntimeServiceHandler
	apiv1connect.UnimplementedClusterServiceHandler
	apiv1connect.UnimplementedConsoleServiceHandler
}
