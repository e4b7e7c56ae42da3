package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxNamedRouters bounds GetDirectoryRequest.router_ids.
const maxNamedRouters = 64

// decideWithCatchUp runs decide. A controller behind minIndex may grant, but
// repeats a denial at minIndex or answers STALE_REPLICA.
func decideWithCatchUp[Response any](ctx context.Context, s *Server, minIndex uint64, decide func(pki.Peer) (*Response, error)) (*Response, error) {
	peer, err := readPeer(ctx)
	if err != nil {
		return nil, err
	}
	isBehind := s.Store.Current().Index() < minIndex
	response, err := decide(peer)
	if !isBehind || !isDenial(err) {
		return response, err
	}
	if err := s.Gateway.WaitForIndex(ctx, minIndex); err != nil {
		return nil, err
	}
	return decide(peer)
}

// Login implements DeviceService.
func (s *Server) Login(ctx context.Context, request *apiv1.LoginRequest) (*apiv1.LoginResponse, error) {
	reply, err := decideWithCatchUp(ctx, s, request.MinIndex, func(peer pki.Peer) (*wirev1.LoginReply, error) {
		return s.Gateway.Login(ctx, peer, cmp.Or(request.IdToken, readAccess(ctx).idToken))
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.LoginResponse{Token: reply.Token, LifetimeMs: reply.LifetimeMs, Index: reply.Index, RenewCertificate: reply.RenewCertificate}, nil
}

// ListServices implements DeviceService.
func (s *Server) ListServices(ctx context.Context, request *apiv1.ListServicesRequest) (*apiv1.ListServicesResponse, error) {
	if err := s.prepareRead(ctx, request.MinIndex, request.Linearizable); err != nil {
		return nil, err
	}
	peer, _ := readPeer(ctx)
	reply, err := s.Gateway.Lookup(ctx, peer, request.MinIndex)
	if err != nil {
		return nil, err
	}
	current := s.readState()
	identity, _ := current.snapshot.Identity(ids.Identity(peer.ID))
	if err := current.snapshot.CheckStaffLogin(&identity, cmp.Or(request.IdToken, readAccess(ctx).idToken), current.status.ClusterTime); err != nil {
		return nil, s.recordDenial(ctx, err)
	}
	view := &wirev1.ServiceView{}
	if err := view.UnmarshalVT(reply.View); err != nil {
		return nil, err
	}
	response := &apiv1.ListServicesResponse{Index: reply.Index, Services: make([]*apiv1.DialableService, len(view.Services))}
	for index, entry := range view.Services {
		response.Services[index] = &apiv1.DialableService{Name: entry.Name, Attributes: entry.Attributes, Addresses: entry.Addresses, Ports: entry.Ports, Addressable: entry.Addressable}
	}
	return response, nil
}

// GetDirectory implements DeviceService.
func (s *Server) GetDirectory(ctx context.Context, request *apiv1.GetDirectoryRequest) (*apiv1.Directory, error) {
	return decideWithCatchUp(ctx, s, request.MinIndex, func(peer pki.Peer) (*apiv1.Directory, error) {
		current := s.readState()
		if err := current.checkLease(lease.LocalRead); err != nil {
			return nil, err
		}
		if peer.Role != pki.RoleRouter {
			if _, err := s.Gateway.Authenticate(peer); err != nil {
				return nil, err
			}
		} else if !bytes.Equal(current.snapshot.Router(ids.Router(peer.ID)).GetPublicKey(), peer.PublicKey) {
			return nil, apierror.New(apierror.Unauthenticated, "the key is not the enrolled key of router %q", peer.Name)
		}
		if len(request.RouterIds) > maxNamedRouters {
			return nil, apierror.New(apierror.InvalidArgument, "router_ids has %d entries, expected at most %d", len(request.RouterIds), maxNamedRouters)
		}
		directory := s.buildDirectory(ctx, peer.Role, peer.ID, request.Routers)
		directory.RouterNames = map[uint32]string{}
		for _, id := range request.RouterIds {
			if peer.Role == pki.RoleIdentity && s.Gateway.MayBeOnPath(ids.Identity(peer.ID), ids.Router(id)) {
				directory.RouterNames[id] = current.snapshot.FormatRouterName(ids.Router(id))
			}
		}
		return directory, nil
	})
}

// RenewCertificate implements DeviceService.
func (s *Server) RenewCertificate(ctx context.Context, request *apiv1.RenewCertificateRequest) (*apiv1.RenewCertificateResponse, error) {
	return decideWithCatchUp(ctx, s, request.MinIndex, func(peer pki.Peer) (*apiv1.RenewCertificateResponse, error) {
		reply, err := s.Gateway.Renew(ctx, peer, readAccess(ctx).idToken)
		if err != nil {
			return nil, err
		}
		return &apiv1.RenewCertificateResponse{Chain: reply.Chain, Directory: s.buildDirectory(ctx, peer.Role, peer.ID, nil)}, nil
	})
}

func listControllerAddresses(snapshot *store.Snapshot) []string {
	var addresses []string
	for controller := range snapshot.Controllers() {
		addresses = append(addresses, controller.Address)
	}
	return addresses
}

func (s *Server) buildDirectory(ctx context.Context, role pki.Role, id uint32, requestedRouters []string) *apiv1.Directory {
	if role != pki.RoleIdentity {
		id = 0
	}
	current := s.Gateway.ReadState()
	directory := s.Gateway.BuildDirectory(&current, routerapi.DirectoryRequest{Identity: ids.Identity(id), Routers: requestedRouters, SourceAddress: readAccess(ctx).sourceAddress})
	// After a move or a restore, the committed address is an old one until this member has replaced it.
	if current.Snapshot.Controller(ids.Controller(s.ReadCredentials().ID)) != nil && !slices.Contains(directory.Controllers, s.AdvertiseAddress) {
		directory.Controllers = append(directory.Controllers, s.AdvertiseAddress)
	}
	return directory
}
