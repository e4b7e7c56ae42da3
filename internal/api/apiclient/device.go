package apiclient

import (
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Login returns a session token. idToken is empty except for a staff identity.
func (c *Client) Login(ctx context.Context, idToken string) (*apiv1.LoginResponse, error) {
	request := &apiv1.LoginRequest{IdToken: idToken, MinIndex: c.Index()}
	return callIndexed(ctx, c, loginPolicy, func(ctx context.Context, e *endpoint) (*apiv1.LoginResponse, error) {
		response, err := e.device.Login(ctx, request)
		if response.GetRenewCertificate() {
			e.isRenewalRequested.Store(true)
		}
		return response, err
	})
}

// ListServices returns the services that the identity may dial.
func (c *Client) ListServices(ctx context.Context, request *apiv1.ListServicesRequest) (*apiv1.ListServicesResponse, error) {
	request = &apiv1.ListServicesRequest{MinIndex: max(request.MinIndex, c.Index()), Linearizable: request.Linearizable, IdToken: request.IdToken}
	return callIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListServicesResponse, error) {
		return e.device.ListServices(ctx, request)
	})
}

// RefreshDirectory returns a copy of the credentials with current addresses and
// roots, and saves it if the client has an identity file. The addresses include
// each of routers that the identity may use. It works without quorum. It fails
// with UNAVAILABLE if none of routers has an address, although one is permitted.
func (c *Client) RefreshDirectory(ctx context.Context, routers ...string) (*pki.Credentials, error) {
	directory, err := c.getDirectory(ctx, &apiv1.GetDirectoryRequest{Routers: routers})
	if err != nil {
		return nil, err
	}
	updated := applyDirectory(c.Credentials(), directory, c.Index())
	isRequested := func(name string) bool { return slices.Contains(routers, name) }
	hasAddress := slices.ContainsFunc(updated.Routers, func(router pki.RouterAddress) bool { return isRequested(router.Name) })
	if !hasAddress && slices.ContainsFunc(directory.UnknownRouters, isRequested) {
		return nil, apierror.New(apierror.Unavailable, "the controller has heard from none of the routers %q", routers)
	}
	return c.saveCredentials(updated)
}

// RefreshControllers is RefreshDirectory, but rewrites the identity file only if
// the controllers' addresses have changed.
func (c *Client) RefreshControllers(ctx context.Context) error {
	directory, err := c.getDirectory(ctx, &apiv1.GetDirectoryRequest{})
	if err != nil || c.identityFile == "" {
		return err
	}
	// A renewal or an enrollment may have replaced the file since Open.
	stored, err := pki.LoadCredentials(c.identityFile)
	if err != nil || stored.ClusterID != c.Credentials().ClusterID {
		return err
	}
	updated := applyDirectory(stored, directory, c.Index())
	if slices.Equal(slices.Sorted(slices.Values(updated.Controllers)), slices.Sorted(slices.Values(stored.Controllers))) {
		return nil
	}
	_, err = c.saveCredentials(updated)
	return err
}

// ResolveRouterNames returns the names of at most 64 routers. It omits those that no circuit of the caller can pass.
func (c *Client) ResolveRouterNames(ctx context.Context, routerIDs []uint32) (map[uint32]string, error) {
	directory, err := c.getDirectory(ctx, &apiv1.GetDirectoryRequest{RouterIds: routerIDs})
	return directory.GetRouterNames(), err
}

func (c *Client) getDirectory(ctx context.Context, request *apiv1.GetDirectoryRequest) (*apiv1.Directory, error) {
	request.MinIndex = c.Index()
	return callWithFailover(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.Directory, error) {
		return e.device.GetDirectory(ctx, request)
	})
}

// saveCredentials returns credentials even if it cannot save them. It keeps a file that an enrollment has given another key since Open.
func (c *Client) saveCredentials(credentials *pki.Credentials) (*pki.Credentials, error) {
	if c.identityFile == "" {
		return credentials, nil
	}
	if stored, err := pki.LoadCredentials(c.identityFile); err == nil && !stored.Key.Equal(credentials.Key) {
		return credentials, nil
	}
	return credentials, credentials.Save(c.identityFile)
}

// applyDirectory only adds roots, so that the current certificate stays valid. It keeps the controllers'
// addresses if directory is older than they are, or than minIndex.
func applyDirectory(credentials *pki.Credentials, directory *apiv1.Directory, minIndex uint64) *pki.Credentials {
	result := *credentials
	result.AddRoots(directory.GetIndex(), directory.GetRoots())
	result.UpdateRevokedIssuers(ids.GetClusterEpoch(directory.GetIndex()), directory.GetRevokedIssuers())
	if len(directory.GetControllers()) > 0 && directory.Index >= max(minIndex, credentials.ControllersIndex) {
		result.Controllers, result.ControllersIndex = directory.Controllers, directory.Index
	}
	if len(directory.GetRouters()) > 0 {
		result.Routers = make([]pki.RouterAddress, len(directory.Routers))
		for index, router := range directory.Routers {
			result.Routers[index] = pki.RouterAddress{Name: router.Name, Address: router.Address}
		}
		for _, held := range credentials.Routers {
			if slices.Contains(directory.UnknownRouters, held.Name) {
				result.Routers = append(result.Routers, held)
			}
		}
	}
	return &result
}
