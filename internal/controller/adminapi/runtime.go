package adminapi

import (
	"context"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// selectItems sorts items by name and applies the request's name and limit.
func selectItems[Item any](items []Item, request *apiv1.ListRuntimeRequest, readName func(Item) string) (selected []Item, truncated bool) {
	if request.Name != "" {
		items = slices.DeleteFunc(items, func(item Item) bool { return readName(item) != request.Name })
	}
	slices.SortFunc(items, func(a, b Item) int { return strings.Compare(readName(a), readName(b)) })
	if limit := int(request.Limit); limit > 0 && len(items) > limit {
		return items[:limit], true
	}
	return items, false
}

// ReadView returns the input of one diagnosis. Its snapshot is at least as recent as any earlier one.
func (s *Server) ReadView() *diagnosis.View {
	return diagnosis.NewView(s.ReadCredentials().Name, s.Gateway.ReadState(), s.Gateway, s.Devices, s.Audit.ReadTimeMs())
}

// authorizeView is authorizeRead for a read of presence.
func (s *Server) authorizeView(ctx context.Context, minIndex uint64, linearizable bool) (*diagnosis.View, error) {
	if _, err := s.authorizeRead(ctx, minIndex, linearizable); err != nil {
		return nil, err
	}
	return s.ReadView(), nil
}

// ListDevices implements RuntimeService.
func (s *Server) ListDevices(ctx context.Context, request *apiv1.ListDevicesRequest) (*apiv1.ListDevicesResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListDevicesResponse{Index: view.Snapshot.Index()}
	if _, exists := view.Snapshot.IdentityByName(request.Name); request.Name != "" && !exists {
		return nil, newNotFound(apiv1.Kind_KIND_IDENTITY, request.Name).WithIndex(response.Index)
	}
	if request.Router != "" && view.Snapshot.RouterByName(request.Router) == nil {
		return nil, newNotFound(apiv1.Kind_KIND_ROUTER, request.Router).WithIndex(response.Index)
	}
	response.Devices, response.Truncated = view.ListDevices(request)
	return response, nil
}

// ListRouters implements RuntimeService.
func (s *Server) ListRouters(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListRoutersResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListRoutersResponse{Index: view.Snapshot.Index()}
	for router := range view.Snapshot.Routers() {
		response.Routers = append(response.Routers, view.DescribeRouter(router))
	}
	response.Routers, response.Truncated = selectItems(response.Routers, request, func(status *apiv1.RouterStatus) string { return status.Router.Name })
	return response, nil
}

// PredictLoss implements RuntimeService.
func (s *Server) PredictLoss(ctx context.Context, request *apiv1.PredictLossRequest) (*apiv1.PredictLossResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	status := s.BuildStatus()
	response, err := view.PredictLoss(request, includeLostVoters(status.Members))
	if err == nil {
		response.PlacementAdvice = status.PlacementAdvice
	}
	return response, err
}

// ListUnrenewed implements RuntimeService.
func (s *Server) ListUnrenewed(ctx context.Context, request *apiv1.ListUnrenewedRequest) (*apiv1.ListUnrenewedResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	return view.ListUnrenewed(s.ReadCredentials().ID, s.ReadSavedRootID()), nil
}

// ListTerminators implements RuntimeService.
func (s *Server) ListTerminators(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListTerminatorsResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListTerminatorsResponse{Index: view.Snapshot.Index()}
	response.Terminators, response.Truncated = selectItems(s.listTerminators(view), request, (*apiv1.TerminatorStatus).GetName)
	return response, nil
}

// listTerminators joins the committed terminators with their presence.
func (s *Server) listTerminators(view *diagnosis.View) []*apiv1.TerminatorStatus {
	snapshot := view.Snapshot
	type key struct {
		service  ids.Service
		host     ids.Identity
		router   ids.Router
		instance string
	}
	var terminators []*apiv1.TerminatorStatus
	byKey := map[key]*apiv1.TerminatorStatus{}
	addTerminator := func(k key) *apiv1.TerminatorStatus {
		settings := snapshot.HostSettings(k.service, k.host)
		byKey[k] = &apiv1.TerminatorStatus{
			Name: store.TerminatorRecordName(k.service, k.host, k.router, k.instance), Instance: k.instance,
			Service: snapshot.FormatServiceName(k.service), Host: snapshot.FormatIdentityName(k.host), Router: snapshot.FormatRouterName(k.router),
			Cost: settings.GetCost(), Precedence: settings.GetPrecedence(), Disabled: settings.GetDisabled(), Weight: max(settings.GetWeight(), 1),
		}
		terminators = append(terminators, byKey[k])
		return byKey[k]
	}
	for hosted := range snapshot.Terminators() {
		status := addTerminator(key{ids.Service(hosted.ServiceId), 0, ids.Router(hosted.RouterId), hosted.Name})
		status.Name, status.Target = hosted.Name, hosted.Target
		status.Cost, status.Precedence, status.Disabled, status.Weight = hosted.Cost, hosted.Precedence, hosted.Disabled, max(hosted.GetWeight(), 1)
	}
	for record := range snapshot.TerminatorRecords() {
		addTerminator(key{ids.Service(record.ServiceId), ids.Identity(record.HostId), ids.Router(record.RouterId), record.Instance})
	}
	for _, presence := range s.Gateway.ListTerminators() {
		k := key{presence.Service, presence.Host, presence.Router, presence.Instance}
		if byKey[k] == nil && presence.Allowed && presence.Host != 0 {
			addTerminator(k).Provisional = true
		}
		if status := byKey[k]; status != nil {
			status.Online = status.Online || view.IsOnline(presence)
			status.CutOff = status.Online && view.Topology().Routers[k.router].GetHealth() == apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED
		}
	}
	return terminators
}

// ListLinks implements RuntimeService.
func (s *Server) ListLinks(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListLinksResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListLinksResponse{Index: view.Snapshot.Index()}
	for _, link := range s.Gateway.ListLinks() {
		response.Links = append(response.Links, view.DescribeLink(link))
	}
	response.Links, response.Truncated = selectItems(response.Links, request, (*apiv1.LinkStatus).GetName)
	return response, nil
}

// ListCircuits implements RuntimeService. A limit selects arbitrary circuits.
func (s *Server) ListCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	snapshot, owner := view.Snapshot, view.Controller()
	response := &apiv1.ListCircuitsResponse{Index: snapshot.Index(), Controller: owner}
	for member := range snapshot.Controllers() {
		response.Members = append(response.Members, member.Name)
	}
	for circuit := range s.Gateway.Circuits() {
		id := circuit.ID.String()
		if request.Name != "" && id != request.Name || uint64(circuit.Epoch) < request.MinEpochs[ids.GetCircuitPrefix(id)] {
			continue
		}
		if response.Truncated = request.Limit > 0 && len(response.Circuits) == int(request.Limit); response.Truncated {
			break
		}
		response.Circuits = append(response.Circuits, &apiv1.CircuitStatus{
			Id: id, Service: snapshot.FormatServiceName(circuit.Service), Owner: owner, Epoch: uint64(circuit.Epoch),
			Path: snapshot.FormatRouterNames(circuit.Path), Identity: snapshot.FormatIdentityName(circuit.Identity), Host: snapshot.FormatIdentityName(circuit.Host),
		})
	}
	for _, ingress := range s.Gateway.ListIngressEpochs() {
		response.Ingresses = append(response.Ingresses, &apiv1.IngressEpoch{
			Id:    ids.GetCircuitPrefix(ids.Circuit{Ingress: ingress.Router, Incarnation: ingress.Incarnation}.String()),
			Epoch: uint64(ingress.Epoch), Online: !ingress.IsPending && view.MayBeRunning(ingress.Router, ingress.Incarnation),
			IsOwned: ingress.IsOwned, CircuitCount: view.Routers[ingress.Router].IngressCircuitCount,
		})
	}
	return response, nil
}

// ListNames implements RuntimeService.
func (s *Server) ListNames(ctx context.Context, request *apiv1.ListNamesRequest) (*apiv1.ListNamesResponse, error) {
	snapshot, err := s.authorizeRead(ctx, 0, false)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListNamesResponse{Names: make([]string, len(request.References))}
	for index, reference := range request.References {
		if kind := reference.Kind; kind != apiv1.Kind_KIND_IDENTITY && kind != apiv1.Kind_KIND_SERVICE && kind != apiv1.Kind_KIND_ROUTER {
			return nil, apierror.New(apierror.InvalidArgument, "references[%d].kind=%s, expected an identity, a service or a router", index, kind)
		}
		response.Names[index] = s.Audit.FindMatchingName(snapshot, reference.Kind, reference.Id, reference.NameHash)
	}
	return response, nil
}
